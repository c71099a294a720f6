"""Which cores a simulated machine may use."""

from collections.abc import Set

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec

CONTROL_ROLES = frozenset({NodeKind.CONTROLLER, NodeKind.ETCD, NodeKind.API})
MAX_SERVERS_PER_SHARED_CORE = 3
# Up to this many servers per core, the other cores have idle time, and the control plane may use them too.
MAX_SERVERS_PER_IDLE_CORE = 8
CONTROL_CORE_FRACTION = 0.2
MIN_CONTROL_CORE_COUNT = 4
# One for the active controller, and one for the standbys and the other daemons of their servers.
CONTROLLER_CORE_COUNT = 2


def has_control_role(server: ServerSpec | None) -> bool:
    """`server` is None for a front-end."""
    return server is not None and not CONTROL_ROLES.isdisjoint(server.roles)


def select_cores(is_control_plane: bool, server_count: int, available_cores: Set[int]) -> set[int]:
    """In a large cluster, divide `available_cores` between the control plane and all other machines.

    A real controller has its own machine. Here it would share its core with the hundreds of processes that its own
    messages wake.
    """
    cores = sorted(available_cores)
    is_pinned = server_count > MAX_SERVERS_PER_IDLE_CORE * len(cores)
    control_core_count = int(CONTROL_CORE_FRACTION * len(cores))
    if control_core_count < MIN_CONTROL_CORE_COUNT or server_count <= MAX_SERVERS_PER_SHARED_CORE * len(cores):
        return set(cores)
    if is_control_plane and not is_pinned:
        return set(cores)
    return set(cores[:control_core_count] if is_control_plane else cores[control_core_count:])


def separate_controllers(
    cores: set[int], server: ServerSpec | None, spec: ClusterSpec, available_cores: Set[int]
) -> set[int]:
    """Narrow `cores`, so that the controllers of a pinned control plane have their own.

    Otherwise the kernel leaves the active controller waiting behind etcd's threads while other cores are idle.
    """
    control_cores = sorted(select_cores(True, len(spec.servers), available_cores))
    if len(control_cores) == len(available_cores):
        return cores
    controller_cores = set(control_cores[:CONTROLLER_CORE_COUNT])
    return controller_cores if server and NodeKind.CONTROLLER in server.roles else cores - controller_cores
