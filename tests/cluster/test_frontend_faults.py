"""Front-ends that behave like real hardware: TAI, readout latency, dropped packets and a wrong clock."""

from datetime import UTC, datetime

import pytest

from runctl.model.ticks import to_seconds
from runctl.sim.bench.promises import finish_captures, list_losses
from runctl.sim.frontend.clock import open_clock
from tests.support.cli import run_cli_json
from tests.support.progress import start_capturing
from tests.support.promises import check_promises
from tests.support.waiting import wait_until

OVERRIDES = {
    "utc_offset_s": 37,
    "dump.pretrigger_s": 1,
    "dump.duration_s": 6,
    "simulation.readout_latency_s": 0.3,
    "simulation.max_fragment_bytes": 4096,
}


def test_dump_covers_a_utc_trigger_on_a_tai_detector_with_one_wrong_clock(start_cluster, tmp_path):
    cluster = start_cluster("small", OVERRIDES)
    client, clock = cluster.client, open_clock(cluster.frontends_directory)
    start_capturing(cluster)
    initial_slots = client.list_slots()
    busy_slot = max(cluster.spec.slots, key=lambda slot: slot.raw_bytes_per_s)
    frontend = next(slot.frontend for slot in cluster.spec.slots if slot.module == "m2")

    cluster.inject_fault("frontend-clock", "module/m2", offset_s=30)
    wait_until(lambda: any(f"clock of front-end {frontend}" in alarm.cause for alarm in client.list_alarms()))
    alert_tick, alert_time = clock.get_present_tick(), datetime.now(UTC)
    client.send_alert(trigger_time=alert_time)
    cluster.restore("module/m2")
    cluster.inject_fault("frontend-link-down", "all", slots=[busy_slot.slot], duration_s=0.001)
    finish_captures(cluster)

    (dump,) = client.list_dumps()
    assert to_seconds(alert_tick - dump.start_tick) == pytest.approx(1, abs=0.1)
    assert 6 - 0.1 < to_seconds(dump.stop_tick - alert_tick) < 30
    assert (alert_time - dump.start_time).total_seconds() == pytest.approx(1, abs=0.1)
    assert 0 < dump.lost_ticks < cluster.spec.grid_ticks
    assert {gap.slot for gap in list_losses(cluster)} == {busy_slot.slot}
    assert run_cli_json(cluster, "verify", "--dump", dump.number)["violations"] == []
    assert run_cli_json(cluster, "export", "--dump", dump.number, "--to", alert_time.isoformat(), "--output", tmp_path)[
        "files"
    ]
    check_promises(cluster, initial_slots, loss_reasons=["frontend_down"])
