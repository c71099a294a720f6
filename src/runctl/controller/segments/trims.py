"""Delivers trims to the storage nodes, and deletes the keys of trimmed segments.

Trimming is the only way in which a node frees data. A segment that no chain lists is kept, because etcd may be older
than the disks.
"""

import asyncio

from runctl.controller.context import ActiveContext
from runctl.etcd.keys import SEGMENTS, TRIMS, build_segment_key, parse_log_key
from runctl.etcd.store import Outcome, Transaction
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.storage import GetStorageSettings, StorageSettings, Trim
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

SCAN_INTERVAL_S = 1.0
LOGS_PER_BATCH = 100


class TrimReconciler:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        trims = context.mirror.get_view(TRIMS)
        self._trimmed_ticks = {parse_log_key(TRIMS, key): tick for key, tick in trims.values.items()}
        self._unchecked_logs = set(self._trimmed_ticks)
        trims.listeners.append(self._record_trim)
        context.segments.view.listeners.append(lambda key, *_: self._unchecked_logs.add(parse_log_key(SEGMENTS, key)))
        context.router.add(GetStorageSettings, self._get_settings)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            logs, self._unchecked_logs = sorted(self._unchecked_logs), set()
            for index in range(0, len(logs), LOGS_PER_BATCH):
                await asyncio.gather(*(self._delete_segment_keys(*log) for log in logs[index : index + LOGS_PER_BATCH]))

    def _record_trim(self, key: str, _old: Tick | None, tick: Tick | None) -> None:
        log = parse_log_key(TRIMS, key)
        self._trimmed_ticks[log] = tick or MIN_TICK
        self._unchecked_logs.add(log)

    def _get_settings(self, _: Connection, request: GetStorageSettings) -> StorageSettings:
        context = self._context
        node = context.spec.nodes_by_name.get(request.node)
        if node is None:
            raise RefusedError(f"node={request.node} is not in the configuration")
        trims = [Trim(*log, tick) for log in request.logs if (tick := self._trimmed_ticks.get(log))]
        return StorageSettings(trims, context.spec.dump_reserve_bytes, node.server.disk_capacity_bytes)

    async def _delete_segment_keys(self, slot: SlotId, stream: Stream) -> None:
        context = self._context
        for segment in context.segments.list_values(slot, stream):
            key = build_segment_key(segment)
            revision = context.segments.view.revisions.get(key)
            if revision and segment.end_tick <= context.get_trimmed_tick(slot, stream):
                outcome = await context.batches.submit(Transaction({key: revision}, deletes=[key]))
                if outcome is not Outcome.APPLIED:
                    self._unchecked_logs.add((slot, stream))
                    return
