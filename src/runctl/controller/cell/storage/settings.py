"""What the storage nodes poll for. A trim is the only way in which a node frees data, duplicates included (F8)."""

from runctl.controller.cell.slots.table import SlotTable
from runctl.controller.servers.membership import Member
from runctl.controller.servers.storage_nodes import compute_required_reserve
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.protocol.membership import DataLinkPeers
from runctl.protocol.storage import GetStorageSettings, StorageSettings, Trim
from runctl.transport.errors import RefusedError


def build_storage_settings(
    spec: ClusterSpec, directives: Directives, slots: SlotTable, request: GetStorageSettings
) -> StorageSettings:
    node = spec.nodes_by_name.get(request.node)
    if node is None:
        raise RefusedError(f"node={request.node} is not in the configuration")
    trims = [Trim(*log, tick) for log in request.logs if (tick := slots.get_trimmed_tick(*log))]
    return StorageSettings(trims, compute_required_reserve(spec, directives), node.disk_capacity_bytes)


def send_data_link_peers(spec: ClusterSpec, member: Member) -> None:
    is_own_storage = member.node.kind is NodeKind.STORAGE and member.node.name in spec.nodes_by_name
    if member.connection and is_own_storage and member.node.server.data_host:
        member.connection.send(DataLinkPeers(spec.data_link_peers[member.node.server.rack]))
