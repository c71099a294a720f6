"""Which cores a simulated machine may use."""

from collections.abc import Set

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec

CONTROL_ROLES = frozenset({NodeKind.CONTROLLER, NodeKind.ETCD, NodeKind.API})
MAX_SERVERS_PER_SHARED_CORE = 3
# Up to this many servers per core, the other cores have idle time, and the control plane may use them too.
MAX_SERVERS_PER_IDLE_CORE = 8
CONTROL_CORE_FRACTION = 0.2
# A cluster of that size has several cells, each with its own controllers.
PINNED_CONTROL_CORE_FRACTION = 0.3
MIN_CONTROL_CORE_COUNT = 4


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
    control_core_count = int((PINNED_CONTROL_CORE_FRACTION if is_pinned else CONTROL_CORE_FRACTION) * len(cores))
    if control_core_count < MIN_CONTROL_CORE_COUNT or server_count <= MAX_SERVERS_PER_SHARED_CORE * len(cores):
        return set(cores)
    if is_control_plane and not is_pinned:
        return set(cores)
    return set(cores[:control_core_count] if is_control_plane else cores[control_core_count:])
