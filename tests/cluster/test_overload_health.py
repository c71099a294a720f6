import time
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.alarms import CELL_UNAVAILABLE_KEY, STARVATION_KEY
from runctl.model.identifiers import NodeKind
from runctl.sim.faults import list_process_targets
from tests.support.cli import run_cli_json
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until


def test_slot_that_storage_cannot_keep_up_with_is_at_risk_and_then_degraded_before_the_first_loss(start_cluster):
    overrides = {"simulation.traffic_classes.busy.raw_bytes_per_s": 60_000_000, "dump.pretrigger_s": 0.1}
    cluster = start_cluster("small", overrides)
    client, statuses, headroom_bounds_s = cluster.client, [], []
    client.start_run(is_raw=True)
    wait_for_capture(cluster, 2)
    # The earliest monotonic time at which the headroom can reach 0.
    overrun_time = time.monotonic() + wait_until(lambda: client.get_status().min_ring_headroom_s)
    is_controller_starved = False

    def is_overrun_near():
        """A status without a headroom is judged by the lowest headroom that is possible.

        A starved controller can report none until after the first loss, so its overrun warning also ends the wait.
        """
        nonlocal overrun_time, is_controller_starved
        request_time = time.monotonic()
        statuses.append(status := client.get_status())
        if (headroom_s := status.min_ring_headroom_s) is None:
            headroom_bounds_s.append(overrun_time - time.monotonic())
            is_controller_starved |= any(
                item.key in (STARVATION_KEY, CELL_UNAVAILABLE_KEY) for item in status.conditions
            )
            is_overrunning = any("have overrun their ring" in item.cause for item in status.conditions)
            return is_controller_starved and is_overrunning and headroom_bounds_s[-1] < 0.5
        overrun_time, is_controller_starved = request_time + headroom_s, False
        headroom_bounds_s.append(headroom_s)
        return headroom_s < 0.5

    targets = list_process_targets(cluster.spec, NodeKind.STORAGE)
    # Health is `at_risk` for about 1 s. The injection can take longer, so the polling does not await it.
    with ThreadPoolExecutor(1) as executor:
        injection = executor.submit(cluster.inject_fault, "slow-disk", *targets, delay_s=1)
        wait_until(is_overrun_near, 120)
    injection.result()
    assert statuses[-1].health == "degraded" and client.list_runs()[0].lost_ticks == 0
    with pytest.raises(CommandRefusedError, match="degraded"):
        client.next_run()
    assert [health for health, _ in groupby(status.health for status in statuses)][-2:] == ["at_risk", "degraded"]
    assert "healthy" not in {
        status.health for status, bound_s in zip(statuses, headroom_bounds_s, strict=True) if bound_s < 6
    }


def test_overload_benchmark_finishes_with_an_announced_and_correctly_recorded_loss(tmp_path):
    options = ["--profile", "small", "--roofline", 60_000_000, "--trials", 1, "--seed", 1, "--directory", tmp_path]
    [trial] = run_cli_json(None, "bench", "overload", *options, "--set", "dump.duration_s=4", timeout_s=300)["trials"]
    assert int(trial["lost_ticks"]) > 0 and trial["degraded_before_loss_s"] > 0
    assert (trial["audit_ok"], trial["healthy_moves"]) == (True, 0)
    assert 0 < trial["saved_bytes_per_s"] < trial["roofline_bytes_per_s"] == 60e6
    assert max(trial["peak_readout_memory_bytes"], trial["peak_storage_memory_bytes"]) < 300e6
