import os
import signal
from contextlib import ExitStack
from types import SimpleNamespace

from runctl.sim.bench.chaos.resources import ResourceSampler
from tests.unit.sim.test_descriptors import start_holder


def test_memory_of_a_paused_process_is_measured_again(monkeypatch):
    with ExitStack() as stack:
        holder = start_holder(stack, "holder", [])
        sampler = ResourceSampler(SimpleNamespace(list_processes=lambda: [holder]))
        for _ in range(2):
            sampler.sample_processes()
        os.kill(holder.pid, signal.SIGSTOP)
        stack.callback(os.kill, holder.pid, signal.SIGCONT)
        os.waitpid(holder.pid, os.WUNTRACED)
        monkeypatch.setattr("psutil.Process.memory_info", lambda _: SimpleNamespace(rss=2**40))
        sampler.sample_processes()

    assert sampler.samples[holder][-1].resident_bytes == 2**40
