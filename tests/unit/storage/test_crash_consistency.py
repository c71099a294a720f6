"""Random operations with power loss at any suspension point, checked against what the node acknowledged."""

import asyncio
import random

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.protocol.storage import AppendResult, GetInventory
from runctl.transport.errors import RefusedError
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import SEGMENT_ID, build_chunk, build_fragments, start_storage

TOTAL_BYTES = 4 * 2**20
FRAGMENT_BYTES = 9000


class SlotModel:
    """The acknowledged state of one slot."""

    def __init__(self, node, slot, generator):
        self._node = node
        self._random = generator
        self._segment_id = replace(SEGMENT_ID, slot=slot)
        self._ranges = {self._segment_id: (0, 0)}
        self._fenced_epoch = 0
        self._trimmed_tick = 0
        # A fence that was not answered may have been stored, so it is repeated.
        self._is_fence_pending = False

    async def run_operations(self):
        while True:
            self._is_fence_pending |= self._random.random() < 0.15
            await (self._fence_slot() if self._is_fence_pending else self._append_chunk())

    async def _append_chunk(self):
        start_tick, end_tick = self._ranges[self._segment_id]
        chunk = build_chunk(end_tick, end_tick + 2, FRAGMENT_BYTES)
        result = await self._node.append_chunks(chunk, segment_id=self._segment_id, start_tick=start_tick)
        assert result in (AppendResult.SYNCED, AppendResult.NO_SPACE)
        if result is AppendResult.SYNCED:
            self._ranges[self._segment_id] = (start_tick, chunk.end_tick)

    async def _fence_slot(self):
        _, end_tick = self._ranges[self._segment_id]
        try:
            result = await self._node.fence_segment(self._segment_id.epoch + 1, self._segment_id)
        except RefusedError as error:
            assert error.code == AppendResult.NO_SPACE
            return
        assert result.end_tick >= end_tick or self._ranges[self._segment_id] == (end_tick, end_tick)
        self._fenced_epoch, self._is_fence_pending = result.epoch, False
        self._segment_id = replace(self._segment_id, epoch=result.epoch)
        self._ranges[self._segment_id] = (end_tick, end_tick)

    async def trim_log(self):
        self._trimmed_tick = self._random.randint(self._trimmed_tick, self._ranges[self._segment_id][1])
        await self._node.trim_log(self._trimmed_tick, self._segment_id)

    async def check_node(self):
        inventory = await self._node.service.get_inventory(GetInventory())
        assert inventory.epochs.get(self._segment_id.slot, 0) >= self._fenced_epoch
        for segment_id, (start_tick, end_tick) in self._ranges.items():
            start_tick = max(start_tick, self._trimmed_tick)
            fragments = await self._node.read_fragments(start_tick, end_tick, segment_id)
            assert fragments == build_fragments(start_tick, end_tick, FRAGMENT_BYTES)


async def run_maintenance(node, slots, generator):
    while True:
        node.disk.total_bytes = node.disk.used_bytes + 5000 if generator.random() < 0.05 else TOTAL_BYTES
        await generator.choice(slots).trim_log()
        await run_loop_iterations(generator.randint(1, 30))


async def run_loop_iterations(iteration_count):
    for _ in range(iteration_count):
        await asyncio.sleep(0)


async def run_scenario(seed, iteration_counts):
    generator = random.Random(seed)
    node = await start_storage(MemoryDisk(TOTAL_BYTES))
    slots = [SlotModel(node, slot, generator) for slot in range(3)]
    for iteration_count in iteration_counts:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(slot.run_operations()) for slot in slots]
            tasks.append(group.create_task(run_maintenance(node, slots, generator)))
            await run_loop_iterations(iteration_count)
            for task in tasks:
                task.cancel()
            await node.stop()
        if generator.random() < 0.8:
            node.disk.lose_power(generator)
        await node.restart()
        for slot in slots:
            await slot.check_node()
        await node.scrub_files()
        assert not node.service.log.index.damaged_ranges


@settings(max_examples=150, deadline=None)
@given(st.integers(0, 2**32), st.lists(st.integers(0, 300), min_size=1, max_size=6))
def test_acknowledged_appends_and_fences_survive(seed, iteration_counts):
    asyncio.run(run_scenario(seed, iteration_counts))
