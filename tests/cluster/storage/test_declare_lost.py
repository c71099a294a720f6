"""A slot loses its owner and both replicas at once, so its retired lease cannot be fenced."""

import pytest

from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MIN_TICK, clip_ranges, subtract_ranges, to_ticks
from runctl.storage.offline import iterate_stored_chunks
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import get_present_tick, wait_for_capture
from tests.support.promises import check_promises
from tests.support.storage_cluster import build_unarchived_config, get_condition_keys
from tests.support.waiting import wait_until


def list_exclusive_ranges(cluster, slot):
    """Return the ticks of the slot's run that are only on the disks of its `storage_servers`."""
    held, held_elsewhere = [], []
    for node in cluster.spec.list_nodes(NodeKind.STORAGE):
        ranges = held if node.server.name in slot.storage_servers else held_elsewhere
        for stored in iterate_stored_chunks(cluster.get_node_directory(node.name)):
            if stored.log_id == (slot.slot, Stream.REDUCED):
                ranges.append((stored.chunk.start_tick, stored.chunk.end_tick))
    return subtract_ranges(held, held_elsewhere)


@pytest.fixture
def unfenced_slot(start_cluster):
    """Return the cluster, the run, and slot 0 as it was before the fault."""
    cluster = start_cluster(build_unarchived_config({"ring_depth_s": 6, "dump.pretrigger_s": 1}))
    run = cluster.client.start_run()
    wait_for_capture(cluster, 6)

    def find_slot_with_irreplaceable_ticks():
        """The new owner would read ticks in the ring again, and a writer may have changed its copyset meanwhile."""
        slot = cluster.client.list_slots()[0]
        ring_tick = get_present_tick(cluster) - to_ticks(cluster.spec.ring_depth_s)
        return slot if clip_ranges(list_exclusive_ranges(cluster, slot), MIN_TICK, ring_tick) else None

    slot = wait_until(find_slot_with_irreplaceable_ticks, 60)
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
    assert set(list_gap_reasons(cluster, run)) == {"storage_lost"}
    gaps = [(gap.start_tick, gap.end_tick) for gap in cluster.client.list_gaps(run_number=run.number) if gap.slot == 0]
    assert gaps == list_exclusive_ranges(cluster, slot)
    wait_until(
        lambda: {"data_lost/storage", "data_lost/run/1"} <= {alarm.key for alarm in cluster.client.list_alarms()}
    )

    cluster.restore(*list_replica_targets(slot))
    wait_until(lambda: all(disk.state not in ("lost", "down") for disk in cluster.client.list_storage()))
