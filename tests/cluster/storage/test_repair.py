"""Lost, outdated and damaged copies are restored. The audit counts the intact copies on the disks."""

import pytest

from runctl.storage.offline import iterate_stored_chunks
from tests.support.progress import wait_for_capture
from tests.support.promises import check_promises
from tests.support.storage_cluster import (
    build_unarchived_config,
    get_condition_keys,
    wait_for_repair,
)
from tests.support.waiting import wait_until


def test_flipped_byte_then_owner_death_truncates_nothing_and_is_repaired(start_cluster):
    cluster = start_cluster(build_unarchived_config())
    cluster.client.start_run()
    wait_for_capture(cluster, 1)
    server = cluster.client.list_slots()[0].storage_servers[0]
    directory = cluster.get_node_directory(f"storage-{server}")

    cluster.inject_fault("corrupt-disk", f"process/storage-{server}")
    stored_before = list(iterate_stored_chunks(directory))
    [damaged] = [stored for stored in stored_before if not stored.is_intact]
    cluster.inject_fault("kill", f"process/{cluster.client.list_slots()[damaged.log_id[0]].process}")
    wait_for_repair(cluster)

    stored_after = list(iterate_stored_chunks(directory))
    assert stored_after[: len(stored_before)] == stored_before
    assert any(stored.is_intact and stored.chunk.checksum == damaged.chunk.checksum for stored in stored_after)
    check_promises(cluster)


def test_scrub_repairs_an_uncommitted_extent_without_moving_its_slot(start_cluster):
    cluster = start_cluster(build_unarchived_config())
    cluster.client.start_run()
    wait_for_capture(cluster, 1)
    slots = cluster.client.list_slots()
    cluster.inject_fault("corrupt-disk", f"process/storage-{slots[0].storage_servers[0]}")
    wait_for_repair(cluster)
    assert [slot.epoch for slot in cluster.client.list_slots()] == [slot.epoch for slot in slots]
    check_promises(cluster)


@pytest.mark.parametrize("fault", ["wipe-disk", "rollback-disk"])
def test_wiped_or_rolled_back_disk_is_refilled(start_cluster, fault):
    cluster = start_cluster(build_unarchived_config())
    cluster.client.start_run()
    wait_for_capture(cluster, 1)
    server = cluster.client.list_slots()[0].storage_servers[0]
    target = f"process/storage-{server}"
    cluster.inject_fault("snapshot-disk", target)
    wait_for_capture(cluster, 1)
    # Writers avoid a node that was late, and a rollback then has nothing to remove.
    wait_until(lambda: any(server in slot.storage_servers for slot in cluster.client.list_slots()))
    cluster.inject_fault(fault, target)
    wait_for_repair(cluster)
    check_promises(cluster)


def test_health_is_at_risk_until_two_missing_copies_of_three_are_repaired(start_cluster):
    """No storage server has a writer, so the partition stops only repair, which could otherwise precede the status."""
    config = build_unarchived_config({"replica_count": 3})
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            server["slot_capacity"] = 0 if "storage" in server["roles"] else 12
    cluster = start_cluster(config)
    cluster.client.start_run()
    wait_for_capture(cluster, 1)
    first, second, third = cluster.client.list_slots()[0].storage_servers
    servers = [
        f"server/{disk.server}" for disk in cluster.client.list_storage() if disk.server not in (first, second, third)
    ]

    cluster.inject_fault("network-partition", *servers, peers=["role/storage"])
    cluster.inject_fault("pause", f"process/storage-{first}", f"process/storage-{second}")
    wait_until(lambda: "storage_copy_missing" in get_condition_keys(cluster))
    wait_for_capture(cluster, 1)
    status = cluster.client.get_status()
    assert status.health == "at_risk" and "storage_copy_missing" in {condition.key for condition in status.conditions}

    cluster.restore(*servers)
    wait_for_repair(cluster)
    check_promises(cluster)


def test_three_replicas_survive_two_lost_disks_and_then_the_third(start_cluster):
    cluster = start_cluster(build_unarchived_config({"replica_count": 3}))
    cluster.client.start_run()
    wait_for_capture(cluster, 1)
    slots = cluster.client.list_slots()
    assert all(len({cluster.spec.servers_by_name[name].rack for name in slot.storage_servers}) == 3 for slot in slots)
    first, second, third = (f"process/storage-{server}" for server in slots[0].storage_servers)

    cluster.inject_fault("pause", first, second)
    wait_for_repair(cluster)
    cluster.inject_fault("pause", third)
    wait_for_capture(cluster, 1)

    check_promises(cluster)
