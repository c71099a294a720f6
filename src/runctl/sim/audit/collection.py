"""Collects the evidence of an audit, in an order that is valid while capture, archiving and trimming go on."""

import asyncio
import contextlib
from pathlib import Path

from runctl.etcd.client import connect_store
from runctl.etcd.store import StoreUnavailableError
from runctl.model.extents import clip_extents
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MIN_TICK, to_ticks
from runctl.node.cell_client import CellClient
from runctl.node.credentials import CLUSTER_KEY_FILE, read_keys
from runctl.sim.acknowledgements import read_acknowledged_alerts
from runctl.sim.audit.digest import MachineDigest, digest_nodes, find_node_directories
from runctl.sim.audit.merge import merge_digests
from runctl.sim.audit.report import AuditError, AuditReport
from runctl.sim.audit.state import ClusterState, read_cluster_state
from runctl.sim.audit.traces import read_traces
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.layout import ClusterLayout
from runctl.transport.peers import PeerPool
from runctl.transport.tcp import TcpNetwork

MAX_ATTEMPT_COUNT = 3


async def fetch_cluster_state(spec: ClusterSpec, credentials_directory: Path) -> ClusterState:
    network = TcpNetwork(read_keys(credentials_directory / CLUSTER_KEY_FILE))
    try:
        async with connect_store(spec, credentials_directory) as store:
            with contextlib.closing(PeerPool(network)) as peers:
                return await read_cluster_state(store, CellClient(peers, spec))
    except StoreUnavailableError as error:
        raise AuditError(f"cannot read the logs from etcd ({error}); restore its quorum first") from error


def audit_directory(layout: ClusterLayout) -> AuditReport:
    """Audit a cluster whose directories are all on this machine. The caller must be on the cluster's network."""
    spec = layout.read_spec()
    server_directories = list(layout.servers_directory.iterdir())
    acknowledged_alerts = read_acknowledged_alerts(layout)
    for _ in range(MAX_ATTEMPT_COUNT):
        traces = read_traces(layout.logs_directory)
        state = asyncio.run(fetch_cluster_state(spec, layout.credentials_directory))
        state.acknowledged_alerts = acknowledged_alerts
        traffic = [stream for ledger in read_ledgers(layout.frontends_directory) for stream in ledger.plan.streams]
        storage = digest_nodes(find_node_directories(server_directories, NodeKind.STORAGE), traffic)
        storage.traces = traces
        # Whatever was deleted from storage before it was read is below these trimmed ticks, and in the archive.
        later_state = asyncio.run(fetch_cluster_state(spec, layout.credentials_directory))
        state.trimmed_ticks, state.catalogue = later_state.trimmed_ticks, later_state.catalogue
        archive = digest_nodes(find_node_directories(server_directories, NodeKind.ARCHIVER), traffic)
        present_tick = open_clock(layout.frontends_directory).get_present_tick()
        report = merge_digests(state, [storage, archive], read_ledgers(layout.frontends_directory), present_tick)
        # A former replica may delete its copy, so a failure is conclusive only if no extent moved during the scan.
        if report.ok or not _has_extent_moved(state, later_state):
            break
    return report


def audit_machine_digests(spec: ClusterSpec, credentials_directory: Path, digests: list[MachineDigest]) -> AuditReport:
    """Audit digests that were made earlier, so the cluster must have saved nothing since."""
    state = asyncio.run(fetch_cluster_state(spec, credentials_directory))
    if state.control.list_records():
        raise AuditError("a run or dump is open or has pending ticks; let it finish, and make the digests again")
    stop_ticks = [run.capture_end_tick for run in state.runs] + [dump.stop_tick for dump in state.dumps]
    scan_tick = min(digest.scan_tick for digest in digests) + to_ticks(spec.utc_offset_s)
    if scan_tick < max(filter(None, stop_ticks), default=MIN_TICK):
        raise AuditError("a digest is older than the end of the latest run or dump; make the digests again")
    ledgers = [ledger for digest in digests for ledger in digest.ledgers]
    sessions = [session for ledger in ledgers for session in ledger.sessions]
    return merge_digests(
        state, digests, ledgers, max((session.produced_tick for session in sessions), default=MIN_TICK)
    )


def _has_extent_moved(state: ClusterState, later_state: ClusterState) -> bool:
    reported = [(log_id, layout.extents) for log_id, layout in state.layouts.items()]
    return any(
        later_extent.replicas != extent.replicas
        for log_id, extents in [*state.extents.items(), *reported]
        for extent in extents
        for later_extent in clip_extents(later_state.extents.get(log_id, []), extent.start_tick, extent.end_tick)
    )
