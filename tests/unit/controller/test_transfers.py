"""The transfer scheduler, with storage nodes that copy at fixed rates on virtual time."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

from runctl.controller.storage.replication import StorageSnapshot
from runctl.controller.storage.transfers import Route, TransferScheduler
from runctl.controller.work_queue import WorkQueue
from runctl.model.identifiers import Stream
from runctl.model.ticks import count_ticks, merge_ranges, to_seconds, to_ticks
from runctl.protocol.storage import CopyProgress
from runctl.transport.errors import UnreachableError
from tests.simulation.virtual_loop import VirtualLoop
from tests.unit.controller.test_replication import build_node

LOG = (0, Stream.RAW)
LOG_BYTES_PER_S = 10e6
GRID_TICKS = to_ticks(0.05)


def run_on_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(coroutine)


async def copy_log(ranges, disk_rates):
    """Return the ranges that each target has copied, and the duration. A target with a rate of 0 fails at once."""
    loop, copied, finished = asyncio.get_running_loop(), defaultdict(list), asyncio.Event()

    async def call_member(target, request, _timeout_s):
        if not disk_rates[target]:
            raise UnreachableError("the node is down")
        tick_count = count_ticks(log_range[2:] for log_range in request.ranges)
        await asyncio.sleep(to_seconds(tick_count) * LOG_BYTES_PER_S / disk_rates[target])
        return CopyProgress(1, tick_count, [])

    nodes = [build_node(name) for name in ("a1x", *disk_rates)]
    members = {
        node.name: SimpleNamespace(node=SimpleNamespace(server=SimpleNamespace(name=node.name, rack=node.rack)))
        for node in nodes
    }
    spec = SimpleNamespace(grid_ticks=GRID_TICKS, slots_by_id={0: SimpleNamespace(raw_bytes_per_s=LOG_BYTES_PER_S)})
    work = WorkQueue(loop.time)
    scheduler = TransferScheduler(
        SimpleNamespace(control=SimpleNamespace(is_dump_in_progress=False)),
        SimpleNamespace(spec=spec, members=members, call_member=call_member),
        SimpleNamespace(
            snapshot=StorageSnapshot(nodes, 2), record_copy=lambda _, replica, held: copied[replica.node].extend(held)
        ),
        work,
        lambda _: finished.set(),
    )
    start_time, task = loop.time(), asyncio.create_task(work.run())
    scheduler.add_ranges(Route(1, ("a1x",), tuple(disk_rates)), LOG, ranges)
    await finished.wait()
    task.cancel()
    return copied, loop.time() - start_time


def test_one_long_extent_is_divided_among_the_targets_by_their_rates():
    ranges = [(0, to_ticks(1000))]
    copied, duration_s = run_on_virtual_time(copy_log(ranges, {"b1x": 100e6, "c1x": 300e6}))
    parts = [*copied["b1x"], *copied["c1x"]]
    assert merge_ranges(parts) == ranges and count_ticks(parts) == count_ticks(ranges)
    assert len(parts) < 60 and all(start_tick % GRID_TICKS == 0 for start_tick, _ in parts)
    assert duration_s < 1.05 * 1000 * LOG_BYTES_PER_S / 400e6


def test_target_that_fails_at_once_does_not_take_every_batch():
    ranges = [(0, to_ticks(10))]
    copied, _ = run_on_virtual_time(copy_log(ranges, {"b1x": 0, "c1x": 100e6}))
    assert count_ticks(copied["c1x"]) > 0.8 * count_ticks(ranges)
