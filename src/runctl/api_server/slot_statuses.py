"""The state of slots, from the controllers of their cells. A cell without one hides only its own slots' state."""

from operator import attrgetter

from runctl.api_server.context import ApiContext
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import LIST_TIMEOUT_S
from runctl.model.identifiers import SlotId
from runctl.model.leases import LogState, SlotRecord
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.node.controller_client import DEFAULT_CALL_TIMEOUT_S
from runctl.protocol.queries import GetSlots, SlotStatus
from runctl.transport.errors import UnreachableError

# The timeout for a controller that is busy, or new and waiting for reports, but answers probes. It is below the default
# scrape timeout of Prometheus, because /metrics has the slots too.
BUSY_CONTROLLER_TIMEOUT_S = 8.0


async def fetch_slot_statuses(context: ApiContext, slot: SlotId | None = None) -> list[SlotStatus]:
    """Return the status of `slot`, or of all slots. Raise UnreachableError if no cell answers."""
    spec = context.spec
    replies = await context.controller.cells.call_available_cells(
        spec.cell_ids, GetSlots(slot), max_timeout_s=BUSY_CONTROLLER_TIMEOUT_S
    )
    if not replies:
        raise UnreachableError(f"no active controller answered GetSlots within {DEFAULT_CALL_TIMEOUT_S:.3g} s")
    statuses = [status for reply in replies.values() for status in reply.slots]
    selected_slots = [entry for entry in spec.slots if slot in (None, entry.slot)]
    if unknown_slots := [entry for entry in selected_slots if spec.cells_by_slot[entry.slot] not in replies]:
        records = await read_slot_records(context)
        for entry in unknown_slots:
            statuses.append(_build_unknown_status(spec, entry, records.get(entry.slot, SlotRecord(entry.slot))))
    return sorted(statuses, key=attrgetter("slot"))


async def read_slot_records(context: ApiContext) -> dict[SlotId, SlotRecord]:
    entries, _ = await context.store.get_range(SLOTS.prefix, SLOTS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    records = [SLOTS.decode(value) for _, value, _ in entries if value]
    return {record.slot: record for record in records}


def _build_unknown_status(spec: ClusterSpec, slot: SlotSpec, record: SlotRecord) -> SlotStatus:
    """Return what etcd proves: the owner's lease, and that each log is decided up to its final tick."""
    owner = spec.nodes_by_name.get(record.owner.node) if record.owner else None
    final_ticks = {stream: record.logs.get(stream, LogState()).final_tick for stream in slot.streams}
    return SlotStatus(
        slot=slot.slot,
        module=slot.module,
        epoch=record.epoch,
        state=None,
        server=owner.server.name if owner else None,
        process=owner.name if owner else None,
        pid=None,
        standby_server=None,
        move_count=record.move_count,
        storage_servers=[],
        saved_ticks=final_ticks,
        final_ticks=final_ticks,
        bytes_per_s={},
        unsaved_age_s=None,
        ring_headroom_s=None,
    )
