"""Random operations with power loss at any suspension point, checked against what the node acknowledged."""

import asyncio
import random

from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, clip_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import AppendResult
from tests.support.memory_disk import MemoryDisk
from tests.support.storage_node import build_chunk, build_fragments, start_storage

TOTAL_BYTES = 4 * 2**20
FRAGMENT_BYTES = 9000


class SlotModel:
    """The acknowledged state of one slot."""

    def __init__(self, node, slot, generator):
        self._node = node
        self._random = generator
        self._log_id = (slot, Stream.RAW)
        # The ticks that an append's reply or a fence's answer has reported.
        self._ranges = []
        self._end_tick = self._trimmed_tick = self._stored_epoch = 0
        self._epoch = 1

    async def run_operations(self):
        while True:
            await (self._fence_slot() if self._random.random() < 0.15 else self._append_chunk())

    async def _append_chunk(self):
        start_tick = max(self._trimmed_tick, self._end_tick + self._random.choice([0, 0, 0, 3, -1, -5]))
        chunk = build_chunk(start_tick, start_tick + 2, FRAGMENT_BYTES, self._epoch)
        result = await self._node.append_chunks(chunk, log_id=self._log_id, epoch=self._epoch)
        assert result in (AppendResult.SYNCED, AppendResult.NO_SPACE)
        if result is AppendResult.SYNCED:
            self._ranges.append((start_tick, chunk.end_tick))
            self._end_tick = max(self._end_tick, chunk.end_tick)

    async def _fence_slot(self):
        self._epoch += 1
        inventory = await self._node.fence_log((0, self._epoch), log_id=self._log_id)
        ranges = [(held.start_tick, held.end_tick) for held in inventory.held]
        assert subtract_ranges(self._list_untrimmed_ranges(), ranges) == []
        self._ranges += ranges
        self._stored_epoch = max([self._stored_epoch, *(held.epoch for held in inventory.held)])

    def _list_untrimmed_ranges(self):
        return clip_ranges(merge_ranges(self._ranges), self._trimmed_tick, MAX_TICK)

    async def trim_log(self):
        self._trimmed_tick = self._random.randint(self._trimmed_tick, self._end_tick)
        await self._node.trim_log(self._trimmed_tick, self._log_id)

    async def check_node(self):
        assert (await self._node.get_epochs()).get(self._log_id[0], 0) >= self._stored_epoch
        for start_tick, end_tick in self._list_untrimmed_ranges():
            fragments = await self._node.read_fragments(start_tick, end_tick, self._log_id)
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


@settings(max_examples=150)
@given(st.integers(0, 2**32), st.lists(st.integers(0, 300), min_size=1, max_size=6))
def test_acknowledged_appends_and_fence_answers_survive(seed, iteration_counts):
    asyncio.run(run_scenario(seed, iteration_counts))
