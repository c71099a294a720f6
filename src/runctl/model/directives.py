"""Standing instructions of operators that are not part of the configuration file."""

from msgspec import Struct


class Directives(Struct, frozen=True, kw_only=True):
    # Servers that must give up their work.
    draining_servers: tuple[str, ...] = ()
    # Servers whose drain starts as soon as it is safe and no dump is in progress.
    pending_drains: tuple[str, ...] = ()
    # Storage nodes whose data will not return.
    lost_nodes: tuple[str, ...] = ()
