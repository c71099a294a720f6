"""What the storage nodes poll for. A trim is the only way in which a node frees data, duplicates included (F8)."""

from runctl.etcd.keys import LOANS
from runctl.frontend.clock import DetectorClock
from runctl.model.identifiers import NodeKind
from runctl.model.loans import Loans
from runctl.model.spec import ClusterSpec
from runctl.protocol.membership import DataLinkPeers
from runctl.protocol.storage import GetStorageSettings, StorageSettings, Trim
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.servers.storage_nodes import compute_required_reserve
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.repair import RepairReconciler
from runctl.transport.errors import RefusedError


def _compute_borrowers_reserve(spec: ClusterSpec, loans: Loans, node: str) -> int:
    """Return the share of the lent `node` in its borrowers' dump reserves. It is sized as one of their own nodes."""
    reserve_bytes = 0
    for cell, borrower in loans.items():
        if node in borrower.storage_nodes:
            cell_spec, lent_nodes = (
                spec.select_cell(cell),
                filter(None, map(spec.nodes_by_name.get, borrower.storage_nodes)),
            )
            reserve_bytes += cell_spec.compute_dump_reserve([*cell_spec.list_nodes(NodeKind.STORAGE), *lent_nodes])
    return reserve_bytes


def build_storage_settings(
    membership: Membership,
    store: TermStore,
    slots: SlotTable,
    clock: DetectorClock,
    repair: RepairReconciler,
    request: GetStorageSettings,
) -> StorageSettings:
    spec, loans = membership.home_spec, store.mirror.get_view(LOANS).get() or {}
    node = spec.nodes_by_name.get(request.node)
    if node is None:
        raise RefusedError(f"node={request.node} is not in the configuration")
    trims = [Trim(*log, tick) for log in request.logs if (tick := slots.get_trimmed_tick(*log))]
    reserve_bytes = compute_required_reserve(spec, store.directives)
    reserve_bytes += _compute_borrowers_reserve(membership.cluster_spec, loans, node.name)
    # Any cell may borrow the node.
    is_dump_size_unknown = membership.cluster_spec.is_dump_size_unknown
    return StorageSettings(
        trims,
        reserve_bytes,
        node.disk_capacity_bytes,
        clock.get_time(),
        is_dump_size_unknown,
        is_repair_pending=repair.is_earlier_boot_listed(request.node, request.boot_id),
        is_store_reachable=store.is_reachable,
    )


def send_data_link_peers(spec: ClusterSpec, member: Member) -> None:
    is_own_storage = member.node.kind is NodeKind.STORAGE and member.node.name in spec.nodes_by_name
    if member.connection and is_own_storage and member.node.server.data_host:
        member.connection.send(DataLinkPeers(spec.data_link_peers[member.node.server.rack]))
