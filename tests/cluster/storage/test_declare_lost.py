"""A slot loses its owner and both replicas at once, so its retired lease cannot be fenced."""

import pytest

from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.storage_cluster import build_unarchived_config, get_condition_keys
from tests.support.waiting import wait_until


@pytest.fixture
def unfenced_slot(start_cluster):
    """Return the cluster, the run, and slot 0 as it was before the fault."""
    cluster = start_cluster(build_unarchived_config({"ring_depth_s": 6, "dump.pretrigger_s": 1}))
    run = cluster.client.start_run()
    # The start of the run must have left the ring, or the new owner would simply read it again.
    wait_for_capture(cluster, 6)
    slot = cluster.client.list_slots()[0]
    assert "runctl drain" in run_cli(cluster, "declare-lost", slot.storage_servers[0], expected_code=1).stderr
    cluster.inject_fault("pause", f"process/{slot.process}", *list_replica_targets(slot))
    wait_until(lambda: {"slots_unfenced", "storage_unreadable"} <= get_condition_keys(cluster))
    wait_for_capture(cluster)
    wait_until(lambda: cluster.client.get_status().health == "at_risk")
    return cluster, run, slot


def list_replica_targets(slot):
    return [f"process/storage-{server}" for server in slot.storage_servers]


def list_gap_reasons(cluster, run):
    return [gap.reason for gap in cluster.client.list_gaps(run_number=run.number) if gap.slot == 0]


def test_nothing_is_lost_when_the_replicas_return(unfenced_slot):
    cluster, _, slot = unfenced_slot
    cluster.restore(*list_replica_targets(slot))
    wait_for_capture(cluster, 1)
    check_promises(cluster)


def test_declare_lost_records_the_loss_once_both_replicas_are_declared(unfenced_slot):
    cluster, run, slot = unfenced_slot
    for server in slot.storage_servers:
        assert "storage_unreadable" in get_condition_keys(cluster)
        assert set(list_gap_reasons(cluster, run)) <= {"pending"}
        assert 0 in run_cli_json(cluster, "declare-lost", server, "--reason", "flooded")["affected_slots"]
    wait_for_capture(cluster, 1)
    wait_until(
        lambda: not {"slots_unfenced", "storage_unreadable", "storage_copy_missing"} & get_condition_keys(cluster)
    )

    assert sum("flooded" in event.message for event in cluster.client.list_events()) == 2
    audit = check_promises(cluster, loss_reasons={"storage_lost"})
    assert audit.lost_ticks == sum(
        gap.end_tick - gap.start_tick for gap in cluster.client.list_gaps(run_number=run.number)
    )
    assert list_gap_reasons(cluster, run) == ["storage_lost"]
    wait_until(
        lambda: {"data_lost/storage", "data_lost/run/1"} <= {alarm.key for alarm in cluster.client.list_alarms()}
    )

    cluster.restore(*list_replica_targets(slot))
    wait_until(lambda: all(disk.state not in ("lost", "down") for disk in cluster.client.list_storage()))
