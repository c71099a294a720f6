from types import SimpleNamespace

import pytest

from runctl.sim.bench import failover


def test_slow_scan_does_not_inflate_the_measured_cores(monkeypatch):
    clock = SimpleNamespace(time=0.0, read_duration_s=0.0)

    def read_cpu_times():
        clock.time += clock.read_duration_s
        return clock.time / 2, 0.0

    monkeypatch.setattr(failover, "time", SimpleNamespace(monotonic=lambda: clock.time))
    monkeypatch.setattr(failover.psutil, "Process", lambda _: SimpleNamespace(cpu_times=read_cpu_times))
    measure_cores = failover.start_cpu_meter(range(4))
    clock.time, clock.read_duration_s = 2.0, 5.0
    assert measure_cores() == pytest.approx(2)
