"""Every fault kind against each role that it applies to, in a run and in a dump.

The cases form fixed groups. A case reuses the cluster of the previous one in its group only if that ended healthy and
with all promises kept.
"""

import hashlib
import itertools
import math
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import pytest

from runctl.model.identifiers import NodeKind
from runctl.sim.faults import select_servers
from runctl.sim.frontend.clock import open_clock
from tests.support.controllers import (
    colocate_active_controllers,
    format_targets,
)
from tests.support.progress import start_capturing, wait_for_capture
from tests.support.promises import check_promises, list_owned_slots
from tests.support.waiting import wait_until

# Longer than every detection timeout of the `small` profile.
FAULT_DURATION_S = 2.5
DUMP_DURATION_S = 4
# The audit reads all that a cluster has stored, so an old cluster costs more than a new one.
MAX_CASES_PER_CLUSTER = 6

PROCESS_ROLES = ("readout", "storage", "controller", "etcd", "api", "archiver", "agent", "declared", "frontend", "rack")
MACHINE_ROLES = ("readout", "storage", "controller", "etcd", "api", "archiver", "frontend", "rack")
DISK_ROLES = ("storage", "etcd", "archiver", "agent")


class Case(NamedTuple):
    kind: str
    role: str
    options: dict

    def __str__(self):
        return "-".join([self.kind, *map(str, self.options.values()), self.role])


CASES = [
    Case(kind, role, options)
    for kind, options, roles in [
        ("kill", {}, PROCESS_ROLES),
        ("pause", {}, PROCESS_ROLES),
        ("power-loss", {}, MACHINE_ROLES),
        ("network-partition", {}, MACHINE_ROLES),
        ("network-partition", {"direction": "inbound"}, ("readout", "storage", "controller", "etcd", "rack")),
        ("network-partition", {"direction": "outbound"}, ("readout", "storage", "controller", "etcd", "rack")),
        ("packet-loss", {}, MACHINE_ROLES),
        ("clock-step", {}, MACHINE_ROLES),
        ("slow-disk", {}, DISK_ROLES),
        ("failing-disk", {}, DISK_ROLES),
        ("full-disk", {}, DISK_ROLES),
        ("wipe-disk", {}, DISK_ROLES),
        ("rollback-disk", {}, DISK_ROLES),
        ("corrupt-disk", {}, ("storage", "etcd", "archiver")),
        ("frontend-down", {}, ("frontend",)),
    ]
    for role in roles
]
# The groups are interleaved, so that each has several kinds of fault.
GROUP_COUNT = math.ceil(2 * len(CASES) / MAX_CASES_PER_CLUSTER)
PARAMETERS = [
    pytest.param(case, phase, id=f"{case}-{phase}", marks=pytest.mark.xdist_group(f"faults-{group_index}"))
    for group_index in range(GROUP_COUNT)
    for case, phase in list(itertools.product(CASES, ["run", "dump"]))[group_index::GROUP_COUNT]
]


@pytest.fixture(scope="module")
def reusable_clusters():
    return []


@pytest.fixture
def matrix_cluster(start_module_cluster, reusable_clusters):
    if reusable_clusters:
        cluster = reusable_clusters.pop()
        cluster.client.rebalance_slots()
        cluster.wait_until_healthy()
    else:
        cluster = start_module_cluster("small", {"dump.duration_s": DUMP_DURATION_S})
    yield cluster
    if cluster not in reusable_clusters:
        cluster.stop()


def are_servers_ready(cluster):
    return all(server.state == "ready" for server in cluster.client.list_servers())


def is_cluster_reusable(cluster):
    """Another fault would triple a server's probation, and a new cluster boots in seconds."""
    return are_servers_ready(cluster) and len(cluster.client.list_runs()) < MAX_CASES_PER_CLUSTER


def are_archive_copies_intact(cluster):
    """Return whether there are files, and the targeted archiver has a copy of each with the catalogue's SHA-256."""
    server, files = cluster.spec.list_nodes(NodeKind.ARCHIVER)[0].server.name, cluster.client.list_files()
    paths = {file.name: Path(copy.path) for file in files for copy in file.copies if copy.server == server}
    try:
        digests = {name: hashlib.sha256(path.read_bytes()).hexdigest() for name, path in paths.items()}
    except FileNotFoundError:
        return False
    return bool(files) and digests == {file.name: file.sha256 for file in files}


def choose_targets(cluster, case, slots):
    """Return the busiest or the leading holder of the role, and the servers whose readout the targets include."""
    status = cluster.client.get_status()
    if case.role == "frontend":
        return ["module/m1"], []
    if case.role == "rack":
        target = f"rack/{cluster.spec.servers_by_name[status.active_controller].rack}"
        return [target], select_servers(cluster.spec, target)
    if case.role == "declared":
        return [next(f"process/{entry.name}" for entry in cluster.list_processes() if entry.kind == "declared")], []
    busiest_slot = max(slots, key=lambda slot: cluster.spec.slots_by_id[slot.slot].dump_bytes_per_s)
    server = {
        "readout": busiest_slot.server,
        "agent": busiest_slot.server,
        "storage": Counter(name for slot in slots for name in slot.storage_servers).most_common(1)[0][0],
        "controller": status.active_controller,
        "etcd": status.store_leader,
        "api": status.api_server,
        "archiver": cluster.spec.list_nodes(NodeKind.ARCHIVER)[0].server.name,
    }[case.role]
    if case.kind in ("kill", "pause") or case.kind.endswith("-disk"):
        nodes = [node for node in cluster.spec.list_nodes(NodeKind(case.role)) if node.server.name == server]
        return format_targets(nodes), [server] if case.role == "readout" else []
    return [f"server/{server}"], [server]


@pytest.mark.parametrize(("case", "phase"), PARAMETERS)
def test_fault_breaks_no_promise(matrix_cluster, reusable_clusters, case, phase):
    cluster = matrix_cluster
    corrupts_archive = (case.kind, case.role) == ("corrupt-disk", "archiver")
    if corrupts_archive:
        start_capturing(cluster)
        cluster.client.stop_run()
        wait_until(lambda: are_archive_copies_intact(cluster), timeout_s=60, interval_s=1)
    if case.role in ("controller", "rack"):
        colocate_active_controllers(cluster)
    initial_slots = start_capturing(cluster)
    targets, servers = choose_targets(cluster, case, initial_slots)
    if case.kind == "rollback-disk":
        cluster.inject_fault("snapshot-disk", *targets)
        cluster.client.next_run()
        wait_for_capture(cluster)
    dump = cluster.client.send_alert() if phase == "dump" else None

    fault_time = cluster.inject_fault(case.kind, *targets, **case.options)
    assert dump is None or fault_time < open_clock(cluster.frontends_directory).to_monotonic_time(dump.stop_tick)
    if case.kind == "corrupt-disk":
        # A restart makes the daemon read its files again.
        cluster.inject_fault("kill", *targets)
    # Capture must resume while the fault lasts. Only a front-end has no substitute.
    unreadable_slots = {slot.slot for slot in initial_slots if f"module/{slot.module}" in targets}
    readable_slots = cluster.spec.slots_by_id.keys() - unreadable_slots
    wait_for_capture(cluster, FAULT_DURATION_S, readable_slots)

    # For a clock, this is the step backward.
    cluster.restore(*targets)
    if (case.kind, case.role) == ("failing-disk", "storage"):
        # The disk stays out of service until the operator restarts the node.
        cluster.inject_fault("kill", *targets)
    wait_for_capture(cluster, 0)
    if corrupts_archive:
        # Health cannot show damage that the scrub has not reached, and the scrub reads earlier cases' dumps at 20 MB/s.
        wait_until(lambda: are_archive_copies_intact(cluster), timeout_s=60, interval_s=1)
    cluster.wait_until_healthy()
    wait_until(lambda: {server.state for server in cluster.client.list_servers()} <= {"ready", "probation"})

    stops_owner = case.kind in ("kill", "pause", "power-loss", "network-partition")
    erases_ring = case.role == "frontend" and case.kind in ("kill", "power-loss", "frontend-down")
    check_promises(
        cluster,
        initial_slots,
        movable_slots=list_owned_slots(initial_slots, servers) if stops_owner else (),
        loss_reasons={"frontend_down"} if erases_ring else (),
    )
    if erases_ring:
        assert {gap.slot for gap in cluster.client.list_gaps() if gap.reason.is_loss} == unreadable_slots
    elif is_cluster_reusable(cluster):
        reusable_clusters.append(cluster)
    wait_until(lambda: are_servers_ready(cluster), timeout_s=120)
