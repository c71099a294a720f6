"""The event log's record: who did what, or what the controller decided and why."""

from msgspec import Struct

from runctl.model.identifiers import SlotId


class Event(Struct, frozen=True, kw_only=True, omit_defaults=True):
    # Seconds since the Unix epoch on the writer's wall clock; for display only.
    time: float
    kind: str
    actor: str
    message: str
    slots: tuple[SlotId, ...] = ()
    servers: tuple[str, ...] = ()
    run_number: int | None = None
    dump_number: int | None = None
    # The lowest ring headroom of `slots` during a change of their owners.
    min_ring_headroom_s: float | None = None
