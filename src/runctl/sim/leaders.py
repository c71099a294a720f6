"""Finds the processes that hold a term, which are the targets of many faults."""

from runctl.api.schemas.status import ClusterStatus
from runctl.model.spec import ClusterSpec, NodeSpec


def list_active_controllers(spec: ClusterSpec, status: ClusterStatus) -> list[NodeSpec]:
    """Return the active run controller and then the active controller of each cell, as far as `status` has them."""
    servers = zip([None, *spec.cell_ids], [status.active_controller, *status.cell_controllers], strict=False)
    return [node for cell, name in servers for node in spec.list_controllers(cell) if node.server.name == name]
