"""The state of each storage disk, and the conditions about disks. One cause gives one condition."""

from collections.abc import Iterator

from runctl.model.directives import Directives
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.protocol.maintenance import DiskState, DiskStatus
from runctl.protocol.membership import StorageReport
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.servers.storage_nodes import (
    SPARE_NODE_COUNT,
    can_receive_copies,
    compute_required_reserve,
    count_writable_domains,
    list_storage_nodes,
)

# A disk is filling when the node has used this fraction of the space that runs can get,
FILLING_USED_FRACTION = 0.75
# or when other programs have left less than this fraction of the capacity, or when a dump would leave runs no space.
FILLING_FREE_FRACTION = 0.02
SPACE_REMEDY = "restore archiving or add disk space; see `runctl get storage`"
DISK_CONDITIONS = {
    DiskState.FAILED: (
        Health.AT_RISK,
        "are out of service after a failed write or sync",
        "repair each disk and restart its storage process, or replace it once no copy is missing",
    ),
    DiskState.UNREACHABLE: (
        Health.AT_RISK,
        "are cut off from the data network",
        "check the cables and switches behind their data_host",
    ),
    DiskState.FULL: (Health.AT_RISK, "are full, and take neither runs nor dumps", SPACE_REMEDY),
    DiskState.RESERVE: (Health.AT_RISK, "are using their dump reserve, and take no run data", SPACE_REMEDY),
    DiskState.FILLING: (Health.HEALTHY, "are filling up", SPACE_REMEDY),
    DiskState.SLOW: (Health.HEALTHY, "sync slowly", "check each disk and what else writes to it, or `runctl drain` it"),
}


def classify_silent_disk(membership: Membership, member: Member) -> DiskState:
    return DiskState.DOWN if membership.is_state_known(member) else DiskState.UNKNOWN


def classify_disk(membership: Membership, directives: Directives, member: Member) -> DiskState:
    report = member.storage_report
    if member.node.name in directives.lost_nodes:
        return DiskState.LOST
    if not member.is_alive or report is None:
        return classify_silent_disk(membership, member)
    if report.is_disk_failed:
        return DiskState.FAILED
    if report.is_data_link_down:
        return DiskState.UNREACHABLE
    if member.node.server.name in directives.draining_servers:
        return DiskState.DRAINING
    if report.min_priority is not Priority.RUN:
        return DiskState.RESERVE if report.min_priority is Priority.DUMP else DiskState.FULL
    available_bytes = report.free_bytes - report.dump_reserve_bytes
    if (
        report.used_bytes > FILLING_USED_FRACTION * (report.used_bytes + available_bytes)
        or available_bytes < FILLING_FREE_FRACTION * report.capacity_bytes
        or not report.has_room_for_dump
    ):
        return DiskState.FILLING
    return DiskState.SLOW if report.sync_latency_s > membership.timing.flush_interval_s else DiskState.READY


def describe_disk(membership: Membership, directives: Directives, member: Member) -> DiskStatus:
    server, report = member.node.server, member.storage_report or StorageReport(min_priority=Priority.RUN)
    return DiskStatus(
        server=server.name,
        site=server.site,
        rack=server.rack,
        kind=NodeKind.STORAGE,
        path=member.node.disk.path,
        state=classify_disk(membership, directives, member),
        capacity_bytes=report.capacity_bytes,
        used_bytes=report.used_bytes,
        free_bytes=report.free_bytes,
        dump_reserve_bytes=report.dump_reserve_bytes,
        backlog_bytes=report.backlog_bytes,
        write_bytes_per_s=report.write_bytes_per_s if member.is_alive else None,
        sync_latency_s=report.sync_latency_s if member.is_alive else None,
    )


def list_disks(membership: Membership, directives: Directives) -> list[DiskStatus]:
    return [describe_disk(membership, directives, member) for member in membership.list_members(NodeKind.STORAGE)]


def _can_dump_stop_runs(membership: Membership, directives: Directives) -> bool:
    """Return whether a dump and a rack's loss could leave a nodeset without a copyset for runs.

    Only a controller changes a nodeset, so the space of a rack's other disks does not count.
    """
    nodes = list(filter(can_receive_copies, list_storage_nodes(membership, directives)))
    reports = [(node.rack, membership.members[node.name].storage_report) for node in nodes]
    filling_racks = {rack for rack, report in reports if report and not report.has_room_for_dump}
    spare_count = min(SPARE_NODE_COUNT, count_writable_domains(nodes) - membership.spec.replica_count)
    return len(filling_racks) >= max(1, spare_count)


def list_disk_conditions(membership: Membership, directives: Directives) -> Iterator[Condition]:
    spec, members = membership.home_spec, membership.list_home_members(NodeKind.STORAGE)
    domain_count = count_writable_domains(list_storage_nodes(membership, directives))
    if spec.slots and domain_count < spec.replica_count:
        yield Condition(
            key="storage_insufficient",
            health=Health.DEGRADED,
            cause=f"storage takes run data in {format_count(domain_count, 'rack')}, "
            f"and replica_count is {spec.replica_count}",
            remedy=f"restore or undrain storage servers; if they are full, {SPACE_REMEDY}",
        )
    states = {member.node.disk_name: classify_disk(membership, directives, member) for member in members}
    for state, (health, description, remedy) in DISK_CONDITIONS.items():
        if servers := [server for server in states if states[server] is state]:
            cause = f"the storage disks of servers {format_names(servers)} {description}"
            if state is DiskState.FILLING and _can_dump_stop_runs(membership, directives):
                health, cause = Health.AT_RISK, f"{cause}; a dump during a rack's failure may leave no space for runs"
            yield Condition(key=f"storage_{state}", health=health, cause=cause, remedy=remedy, subjects=tuple(servers))
    min_capacity_bytes = 2 * compute_required_reserve(spec, directives)
    undersized_servers = [
        member.node.disk_name
        for member in members
        if member.storage_report and 0 < member.storage_report.capacity_bytes < min_capacity_bytes
    ]
    if undersized_servers:
        yield Condition(
            key="storage_undersized",
            health=Health.HEALTHY,
            cause=f"the storage disks of servers {format_names(undersized_servers)} cannot reserve room for two dumps",
            remedy=f"give each at least {format_bytes(min_capacity_bytes)}, or add storage servers",
            subjects=tuple(undersized_servers),
        )
