"""An archive in memory. It reads each log up to its final tick, and then trims it."""

import asyncio
import contextlib
from collections import defaultdict

from runctl.etcd.keys import TRIMS
from runctl.etcd.store import Transaction
from runctl.log.reader import LogReader, UnreadableRangeError
from runctl.model.chunks import iterate_fragments
from runctl.protocol.queries import GetLogLayouts
from runctl.transport.errors import TransportError
from tests.simulation.virtual_cluster import build_payload


async def read_fragments(reader, layouts, layout, position, end_tick):
    """Return the epoch of each fragment, by its tick range."""
    epochs = {}
    while position < end_tick:
        for chunk in await reader.read_chunks(layouts, layout, position, end_tick, 2**20):
            assert chunk.start_tick == position, f"P4: {chunk} does not start at {position}"
            position = chunk.end_tick
            for fragment in iterate_fragments(chunk):
                assert fragment.payload == build_payload(layout.slot, layout.stream, fragment.start_tick)
                epochs[fragment.start_tick, fragment.end_tick] = chunk.epoch
    return epochs


class SimulatedArchive:
    def __init__(self, cluster):
        self._cluster = cluster
        # Both are keyed by log.
        self.end_ticks, self.fragments = defaultdict(int), defaultdict(dict)

    async def archive_logs(self, operator):
        reader = LogReader(operator.peers)
        while True:
            await asyncio.sleep(self._cluster.spec.archive.file_duration_s)
            # As for real files, the controller's final ticks apply. Beyond them, its layouts have provisional epochs.
            terms = filter(None, map(self._cluster.get_active_term, self._cluster.spec.cell_ids))
            records = {slot: record for term in terms for slot, record in term.slots.records.items()}
            with contextlib.suppress(TransportError, UnreadableRangeError):
                layouts = await operator.controller.call(GetLogLayouts())
                for layout in layouts.layouts:
                    if layout.slot in records:
                        await self._archive_log(reader, layouts, layout, records[layout.slot])

    async def _archive_log(self, reader, layouts, layout, record):
        log = layout.slot, layout.stream
        final_tick = min(record.logs[layout.stream].final_tick, layout.find_readable_end(self.end_ticks[log]))
        if final_tick > self.end_ticks[log]:
            self.fragments[log] |= await read_fragments(reader, layouts, layout, self.end_ticks[log], final_tick)
            self.end_ticks[log] = final_tick
            puts = {TRIMS.build_key(*log): TRIMS.encode(final_tick)}
            self._cluster.store.apply_transaction(Transaction({}, puts))
