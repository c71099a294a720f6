"""What the storage nodes poll for. A trim is the only way in which a node frees data, duplicates included (F8)."""

from runctl.controller.slots.table import SlotTable
from runctl.model.spec import ClusterSpec
from runctl.protocol.storage import GetStorageSettings, StorageSettings, Trim
from runctl.transport.errors import RefusedError


def build_storage_settings(spec: ClusterSpec, slots: SlotTable, request: GetStorageSettings) -> StorageSettings:
    node = spec.nodes_by_name.get(request.node)
    if node is None:
        raise RefusedError(f"node={request.node} is not in the configuration")
    trims = [Trim(*log, tick) for log in request.logs if (tick := slots.get_trimmed_tick(*log))]
    return StorageSettings(trims, spec.dump_reserve_bytes, node.server.disk_capacity_bytes)
