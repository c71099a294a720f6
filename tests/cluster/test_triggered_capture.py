"""Triggered data on real processes, in a cluster that gets its `trigger_types` after its first run."""

from runctl.model.ticks import to_ticks
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.profiles import build_profile
from tests.support.progress import get_present_tick, wait_until_saved
from tests.support.waiting import wait_until

TRIGGER_TYPES = [{"name": "beam", "before_s": 0.001, "after_s": 0.002}]
SLOT = 3


def test_records_are_complete_through_a_power_loss_and_after_the_stop(start_cluster):
    cluster = start_cluster(build_profile("small", {"simulation.max_fragment_s": 0.001}))
    client = cluster.client
    wait_until_saved(cluster, client.start_run().start_tick + to_ticks(0.5))
    first_run = client.stop_run()
    wait_until(lambda: client.get_run_record(first_run.number).is_settled)
    cluster.apply_config(cluster.read_config() | {"trigger_types": TRIGGER_TYPES})
    run = client.start_run()
    wait_until_saved(cluster, run.start_tick + to_ticks(0.5))

    def send_triggers():
        tick = get_present_tick(cluster)
        results = client.send_triggers([{"type": "beam", "tick": tick - index * 50_000} for index in range(10)])
        assert {result.disposition for result in results} == {"accepted"}
        return [result.id for result in results]

    target = f"server/{client.describe_slot(SLOT).server}"
    ids = send_triggers()
    cluster.inject_fault("power-loss", target)
    ids += send_triggers() + send_triggers()
    client.stop_run()
    cluster.restore(target)
    wait_until(lambda: client.get_run_record(run.number).is_settled, timeout_s=60)
    wait_until(lambda: client.get_trigger_totals(run.number).is_final, timeout_s=60)
    records = client.list_triggers(run.number)
    assert sorted(record.id for record in records) == sorted(ids)
    assert {(record.state, record.slots) for record in records} == {("complete", "0-23")}
    cluster.wait_until_healthy()
    report = audit_cluster(cluster)
    assert (report.violations, report.lost_ticks, report.pending_ticks) == ([], 0, 0)
