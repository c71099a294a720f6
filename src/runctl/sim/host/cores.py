"""Which cores a simulated machine may use."""

from collections.abc import Set

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec

CONTROL_ROLES = frozenset({NodeKind.CONTROLLER, NodeKind.ETCD, NodeKind.API})
MAX_SERVERS_PER_SHARED_CORE = 8
CONTROL_CORE_FRACTION = 0.2


def select_cores(server: ServerSpec | None, server_count: int, available_cores: Set[int]) -> set[int]:
    """In a large cluster, keep some of `available_cores` free for the servers that have a control role.

    A real controller has its own machine. Here it would share its core with the hundreds of processes that its own
    messages wake. `server` is None for a front-end.
    """
    has_control_role = server is not None and not CONTROL_ROLES.isdisjoint(server.roles)
    if has_control_role or server_count <= MAX_SERVERS_PER_SHARED_CORE * len(available_cores):
        return set(available_cores)
    return set(sorted(available_cores)[int(CONTROL_CORE_FRACTION * len(available_cores)) :])
