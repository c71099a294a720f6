"""Stores the last reported progress of slots that have left the configuration.

Such a slot has no owner to seal its open segments or to report them to a later controller.
"""

import asyncio

from msgspec.structs import replace

from runctl.controller.context import ActiveContext
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import Transaction
from runctl.model.gaps import merge_gaps
from runctl.model.identifiers import SlotId

SCAN_INTERVAL_S = 0.25


class RemovedSlotRecorder:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context

    async def run(self) -> None:
        context = self._context
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            removed_slots = context.slot_records.keys() - context.spec.slots_by_id.keys()
            await asyncio.gather(*map(self._record_progress, sorted(removed_slots & context.progress.reports.keys())))

    async def _record_progress(self, slot: SlotId) -> None:
        context, record = self._context, self._context.slot_records[slot]
        chains = {
            stream: replace(
                chain,
                saved_tick=context.progress.get_saved_tick(slot, stream),
                skipped=tuple(merge_gaps(context.progress.list_skipped(slot, stream))),
            )
            for stream, chain in record.chains.items()
        }
        if record.owner is None and chains != record.chains:
            key, value = SLOTS.build_key(slot), SLOTS.encode(replace(record, chains=chains))
            await context.batches.submit(Transaction({key: context.slots.get_revision(slot)}, {key: value}))
