"""Checks that a change of the configuration keeps a working controller and API server.

Agents get a configuration only from a controller, and a rollback needs an API server, so neither loss can be undone.
"""

from collections.abc import Iterator

from runctl.api_server.context import ApiContext
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.protocol.maintenance import GetWorkingDaemons


async def list_unsafe_removals(context: ApiContext, old: ClusterSpec, new: ClusterSpec) -> list[str]:
    if not (groups := list(_list_retained_nodes(old, new))):
        return []
    working_names = set((await context.controller.call(GetWorkingDaemons())).names)
    return [
        f"no working {nodes[0].kind} would keep its server and address; "
        f"restore {format_names([node.name for node in nodes])} first, or keep another one"
        for nodes in groups
        if working_names.isdisjoint(node.name for node in nodes)
    ]


def _list_retained_nodes(old: ClusterSpec, new: ClusterSpec) -> Iterator[list[NodeSpec]]:
    """Yield what remains of each group of redundant daemons of which `new` removes or moves some, but not all."""
    cells = [None, *(cell for cell in old.cell_ids if cell in new.cell_ids)]
    for nodes in (old.list_nodes(NodeKind.API), *map(old.list_controllers, cells)):
        retained = [
            node for node in nodes if (kept := new.nodes_by_name.get(node.name)) and kept.address == node.address
        ]
        if 0 < len(retained) < len(nodes):
            yield retained
