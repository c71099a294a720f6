"""Overlays each slot's backfill log on the `not_requested` records of its dump stream.

Invariant: such a tick is `pending` until the backfill log has saved it, and until any loss that the backfill log has
there is in the dump stream's loss index. The backfill log's other losses concern no reader.
"""

import asyncio

from runctl.controller.context import ActiveContext
from runctl.etcd.keys import LOSSES, SKIPPED, parse_log_key
from runctl.etcd.store import Transaction
from runctl.model.blocks import LogId
from runctl.model.gaps import Gap, GapReason, intersect_gaps, list_skipped_ranges, merge_gaps, subtract_gaps
from runctl.model.identifiers import SlotId, Stream
from runctl.model.schedule import compute_max_lookback_s
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, clip_ranges, merge_ranges, to_ticks
from runctl.node.signals import Signal
from runctl.runs.coverage import list_overruns

RETRY_INTERVAL_S = 0.5


def list_pending_ranges(context: ActiveContext, slot: SlotId, stream: Stream) -> list[TickRange]:
    """Return the ranges before the saved tick of `stream` that await the backfill log."""
    overlaid = _list_overlaid_ranges(context, slot, stream)
    if not overlaid:
        return []
    pending = [(gap.start_tick, gap.end_tick) for gap in _list_uncopied_losses(context, slot, stream, overlaid)]
    # A removed slot has no owner, so its backfill log ends at the reported tick.
    is_reported = slot in context.progress.reports or context.slot_records[slot].chains[stream].saved_tick > MIN_TICK
    if slot in context.spec.slots_by_id or not is_reported:
        pending += clip_ranges(overlaid, context.progress.get_saved_tick(slot, Stream.BACKFILL), MAX_TICK)
    return merge_ranges(pending)


def list_unindexed_gaps(context: ActiveContext, slot: SlotId, stream: Stream) -> list[Gap]:
    """Return the gaps before the saved tick that the loss index may lack. Of two that overlap, the first applies."""
    overlaid = _list_overlaid_ranges(context, slot, stream)
    if overlaid:
        pending = [Gap(*item, GapReason.PENDING) for item in list_pending_ranges(context, slot, stream)]
        skipped = intersect_gaps(_list_skipped(context, slot, Stream.BACKFILL), overlaid)
    else:
        pending, skipped = [], context.progress.list_skipped(slot, stream)
    gaps = [*skipped, *context.losses.list_losses(slot, stream)]
    return [*pending, *list_overruns(context.control.list_records(), context.spec, (slot, stream), gaps), *skipped]


def persist_skipped(context: ActiveContext, log: LogId, next_trimmed_tick: Tick, present_tick: Tick) -> bool:
    """Submit the `not_requested` records that owners may forget, and return whether all were stored already.

    A new owner does not find trimmed records, which a late alert may still overlap. No owner reports old records,
    which are needed until they are trimmed, to attribute a loss of the backfill log's replicas.
    """
    slot, stream = log
    if stream not in (Stream.BACKFILL, context.slot_records[slot].dump_stream):
        return True
    alert_tick = present_tick - to_ticks(compute_max_lookback_s(context.spec))
    dump_ticks = [dump.start_tick for dump in context.control.dumps.values()]
    needed_tick = min(context.get_trimmed_tick(*log), alert_tick, *dump_ticks)
    needed = [gap for gap in _list_skipped(context, *log) if gap.end_tick > needed_tick]
    view = context.mirror.get_view(SKIPPED)
    unstored = subtract_gaps(needed, view.get(*log) or ())
    if not any(gap.start_tick < next_trimmed_tick or gap.end_tick < alert_tick for gap in unstored):
        return True
    key = SKIPPED.build_key(*log)
    context.batches.submit(Transaction({key: view.get_revision(*log)}, {key: SKIPPED.encode(merge_gaps(needed))}))
    return False


def _list_skipped(context: ActiveContext, slot: SlotId, stream: Stream) -> list[Gap]:
    return [*(context.mirror.get_view(SKIPPED).get(slot, stream) or ()), *context.progress.list_skipped(slot, stream)]


def _list_overlaid_ranges(context: ActiveContext, slot: SlotId, stream: Stream) -> list[TickRange]:
    record = context.slot_records.get(slot)
    is_dump_stream = record is not None and stream is record.dump_stream and stream in record.chains
    return list_skipped_ranges(_list_skipped(context, slot, stream)) if is_dump_stream else []


def _list_uncopied_losses(context: ActiveContext, slot: SlotId, stream: Stream, overlaid: list[TickRange]) -> list[Gap]:
    losses = intersect_gaps(context.losses.list_losses(slot, Stream.BACKFILL), overlaid)
    return losses and subtract_gaps(losses, context.losses.list_losses(slot, stream))


class BackfillLossCopier:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._unchecked_slots: set[SlotId] = set()
        self._changed = Signal()
        context.losses.view.listeners.append(self._observe_loss)
        for key in context.losses.view.values:
            self._observe_loss(key)

    async def run(self) -> None:
        while True:
            await self._changed.wait(RETRY_INTERVAL_S if self._unchecked_slots else None)
            slots, self._unchecked_slots = sorted(self._unchecked_slots & self._context.slot_records.keys()), set()
            await asyncio.gather(*map(self._copy_losses, slots))

    def _observe_loss(self, key: str, *_: object) -> None:
        slot, stream = parse_log_key(LOSSES, key)
        if stream is Stream.BACKFILL:
            self._unchecked_slots.add(slot)
            self._changed.notify()

    async def _copy_losses(self, slot: SlotId) -> None:
        context = self._context
        stream = context.slot_records[slot].dump_stream
        losses = _list_uncopied_losses(context, slot, stream, _list_overlaid_ranges(context, slot, stream))
        # Whether the dump stream skips a tick is known only when it has saved that tick.
        if losses or context.losses.list_losses(slot, Stream.BACKFILL, context.progress.get_saved_tick(slot, stream)):
            self._unchecked_slots.add(slot)
        if losses:
            await context.batches.submit(context.losses.build_insertion(slot, stream, losses))
