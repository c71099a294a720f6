"""Waits for the recovery that `healthy` does not cover: lease changes, servers on probation, and repairs."""

import time

from runctl.etcd.keys import SLOTS
from runctl.model.leases import WriterRole
from runctl.reconciliation.servers.detector import MAX_BACKOFF_S
from runctl.slot_control.placement.leases import SPREAD_DELAY_S
from tests.support.live_keys import read_live_table
from tests.support.waiting import wait_until

# The standbys are reviewed SPREAD_DELAY_S after a server changes, and the auxiliary writers that long after a standby.
STABLE_DURATION_S = 2 * SPREAD_DELAY_S
TIMEOUT_S = 60
WRITER_ROLES = (WriterRole.OWNER, WriterRole.STANDBY, WriterRole.AUXILIARY)
SETTLED_SERVER_STATES = ("ready", "drained", "off")
REPAIR_CONDITION_KEYS = (
    "archive_copy_missing",
    "archive_copy_unreachable",
    "storage_copy_missing",
    "storage_unreadable",
    "store_members_missing",
)


def list_expected_roles(spec, slot):
    """Each of a slot's writers needs another rack, with a server that is cabled to the slot and is in its cell."""
    racks = {
        server.rack
        for server in spec.servers
        if server.slot_capacity
        and spec.is_cabled(slot, server.name)
        and spec.cells_by_server.get(server.name) == spec.cells_by_slot[slot]
    }
    return WRITER_ROLES[: len(racks)]


def list_lease_problems(spec, leases_by_slot):
    problems = []
    for slot in spec.slots_by_id:
        roles = [lease.role for lease in leases_by_slot.get(slot, ())]
        if WriterRole.OUTGOING in roles or not set(roles).issuperset(list_expected_roles(spec, slot)):
            problems.append(f"slot {slot} has the leases {', '.join(roles) or 'of no writer'}")
    return problems


def read_valid_leases(cluster):
    """The API omits the outgoing leases, whose writers can still save."""
    return {record.slot: record.list_valid_leases() for record in read_live_table(cluster, SLOTS).values()}


def list_recovery_problems(cluster):
    servers, conditions = cluster.client.list_servers(), cluster.client.get_status().conditions
    return [
        *(f"server {item.name} is {item.state}" for item in servers if item.state not in SETTLED_SERVER_STATES),
        *(condition.cause for condition in conditions if condition.key in REPAIR_CONDITION_KEYS),
    ]


def list_settling_problems(cluster):
    """An empty result takes STABLE_DURATION_S."""
    if problems := list_recovery_problems(cluster):
        return problems
    initial_leases = read_valid_leases(cluster)
    if problems := list_lease_problems(cluster.spec, initial_leases):
        return problems
    time.sleep(STABLE_DURATION_S)
    leases = read_valid_leases(cluster)
    changed_slots = [slot for slot in cluster.spec.slots_by_id if leases[slot] != initial_leases[slot]]
    return [f"the leases of slots {changed_slots} have changed"] if changed_slots else list_recovery_problems(cluster)


def wait_until_settled(cluster):
    """Wait until each slot has exactly its final leases, every server is back, and no repair is in progress.

    Health may have any value, because a test can leave a failing process or a failed disk on purpose.
    """
    problems = []

    def is_settled():
        problems[:] = list_settling_problems(cluster)
        return not problems

    # Each repeated fault triples a server's probation, up to MAX_BACKOFF_S.
    wait_until(
        lambda: all(server.state != "probation" for server in cluster.client.list_servers()), MAX_BACKOFF_S + TIMEOUT_S
    )
    wait_until(is_settled, TIMEOUT_S, description=("a settled cluster", problems))
