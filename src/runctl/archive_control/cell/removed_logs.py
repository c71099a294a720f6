"""Restores the logs of which only the archive knows after a loss of etcd.

Those belong to removed slots, whose storage nodes may be gone, and to slots that no recent run or dump has captured.
"""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import astuple, replace

from runctl.etcd.keys import TRIMS
from runctl.etcd.store import ABSENT_REVISION, Outcome
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.leases import SKIPPED_EPOCH_COUNT, LogState
from runctl.model.ticks import Tick
from runctl.protocol.archive import RestoredLogs, RestoreRemovedLogs
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError


@dataclass(eq=False)
class RemovedLogRestorer:
    _store: TermStore
    _membership: Membership
    _table: SlotTable

    async def restore_logs(self, _: Connection, request: RestoreRemovedLogs) -> RestoredLogs:
        table, trims = self._table, defaultdict[SlotId, dict[Stream, Tick]](dict)
        for slot, stream, tick in map(astuple, request.trims):
            if self._is_forgotten(slot, stream, tick):
                trims[slot][stream] = tick
        # The slot may be declared again. Its epochs are unknown, but the recovery has raised those of the others.
        epoch = Epoch(max([SKIPPED_EPOCH_COUNT, *(record.last_epoch for record in table.records.values())]))
        commits = []
        for slot, ticks in trims.items():
            if not table.is_busy(slot):
                record = table.get_record(slot)
                # The archive does not show whether a stream without files existed. The recovery assumes so too.
                logs = record.logs.copy() or dict.fromkeys(Stream, LogState(final_epoch=epoch))
                for stream, tick in ticks.items():
                    state = logs.get(stream, LogState(final_epoch=epoch))
                    logs[stream] = replace(state, final_tick=max(state.final_tick, tick))
                record = replace(record, last_epoch=record.last_epoch or epoch, logs=logs)
                commits.append(table.commit_change(record, trimmed_ticks=ticks))
        # A cancelled request must not cancel a commit.
        outcomes = await asyncio.shield(asyncio.gather(*commits))
        if outcomes.count(Outcome.APPLIED) < len(trims):
            raise RefusedError("etcd has not confirmed the logs of the removed slots; try again", "unavailable")
        return RestoredLogs(max(self._store.mirror.get_view(TRIMS).revisions.values(), default=ABSENT_REVISION))

    def _is_forgotten(self, slot: SlotId, stream: Stream, tick: Tick) -> bool:
        """The trim deletes nothing, because no extent precedes `tick`, and the rebuild has found all stored data."""
        record = self._table.get_record(slot)
        if slot in self._membership.cluster_spec.slots_by_id:
            # Only final ticks are archived, so a log that ends before its files was rebuilt without their runs.
            if record.is_rebuilding or stream not in record.logs or record.logs[stream].final_tick >= tick:
                return False
        elif record.leases:
            return False
        trimmed_tick, extents = (
            self._table.get_trimmed_tick(slot, stream),
            self._table.extents.list_values(slot, stream),
        )
        has_data = any(extent.start_tick < tick and extent.end_tick > trimmed_tick for extent in extents)
        return trimmed_tick < tick and not has_data
