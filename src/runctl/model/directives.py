"""Standing instructions of operators that are not part of the configuration file."""

from collections.abc import Collection, Container
from typing import Self

from msgspec import Struct
from msgspec.structs import replace


class Directives(Struct, frozen=True, kw_only=True):
    # Servers that must give up their work.
    draining_servers: tuple[str, ...] = ()
    # Servers whose drain starts as soon as it is safe and no dump is in progress.
    pending_drains: tuple[str, ...] = ()
    # Storage nodes whose data will not return.
    lost_nodes: tuple[str, ...] = ()
    # Those of `lost_nodes` that have worked since their declaration. Only what they report to lack is lost.
    returned_nodes: tuple[str, ...] = ()

    @property
    def absent_nodes(self) -> tuple[str, ...]:
        """The declared nodes whose silence may be taken to mean that they hold nothing."""
        return tuple(node for node in self.lost_nodes if node not in self.returned_nodes)

    def declare_lost(self, nodes: Collection[str]) -> Self:
        return replace(
            self,
            lost_nodes=tuple(sorted({*self.lost_nodes, *nodes})),
            returned_nodes=tuple(node for node in self.returned_nodes if node not in nodes),
        )

    def remove_drains(self, servers: Container[str]) -> Self:
        return replace(
            self,
            draining_servers=tuple(name for name in self.draining_servers if name not in servers),
            pending_drains=tuple(name for name in self.pending_drains if name not in servers),
        )
