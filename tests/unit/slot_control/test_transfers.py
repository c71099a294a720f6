"""The transfer scheduler, with storage nodes that copy at fixed rates on virtual time."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

from runctl.model.blocks import LogRange
from runctl.model.identifiers import Stream
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, clip_ranges, count_ticks, merge_ranges, to_seconds, to_ticks
from runctl.protocol.storage import CopyProgress
from runctl.reconciliation.work_queue import WorkQueue
from runctl.slot_control.storage.replication import StorageSnapshot
from runctl.slot_control.storage.transfers import Route, TransferScheduler
from runctl.transport.errors import UnreachableError
from tests.simulation.virtual_loop import VirtualLoop
from tests.unit.slot_control.test_replication import build_node

LOG = (0, Stream.RAW)
LOG_BYTES_PER_S = 10e6
GRID_TICKS = to_ticks(0.05)


def run_on_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(coroutine)


async def copy_log(ranges, disk_rates, sources=("a1x",), failed_source=None, trimmed_tick=0):
    """Return the ranges that each target has copied, and the time until the last copy.

    A target with a rate of 0 fails at once. The `ranges` are divided among `sources`. The log is trimmed
    to `trimmed_tick` during the first request.
    """
    loop, copied, finished = asyncio.get_running_loop(), defaultdict(list), asyncio.Event()
    requests, copy_times = [], []

    def record_copy(_log, replica, held):
        copied[replica.node] += held
        copy_times.append(loop.time())

    async def call_member(target, request, _timeout_s):
        requests.append(request)
        if not disk_rates[target]:
            raise UnreachableError("the node is down")
        is_source_down = failed_source and request.sources == [build_node(failed_source).address]
        first_tick = MAX_TICK if is_source_down else trimmed_tick
        requested = [log_range[2:] for log_range in request.ranges]
        tick_count = count_ticks(clip_ranges(requested, first_tick, MAX_TICK))
        await asyncio.sleep(to_seconds(tick_count) * LOG_BYTES_PER_S / disk_rates[target])
        return CopyProgress(1, tick_count, [LogRange(*LOG, *ticks) for ticks in clip_ranges(requested, 0, first_tick)])

    nodes = [build_node(name) for name in (*sources, *disk_rates)]
    members = {
        node.name: SimpleNamespace(node=SimpleNamespace(server=SimpleNamespace(name=node.name, rack=node.rack)))
        for node in nodes
    }
    slot = SlotSpec(slot=0, module="module", frontend=("frontend", 7300), raw_bytes_per_s=LOG_BYTES_PER_S)
    spec = SimpleNamespace(grid_ticks=GRID_TICKS, slots_by_id={0: slot})
    work = WorkQueue(loop.time)
    scheduler = TransferScheduler(
        SimpleNamespace(control=SimpleNamespace(is_dump_in_progress=False)),
        SimpleNamespace(spec=spec, members=members, call_member=call_member),
        SimpleNamespace(
            snapshot=StorageSnapshot(nodes, 2),
            record_copy=record_copy,
            get_trimmed_tick=lambda _: trimmed_tick if requests else 0,
        ),
        work,
        lambda _: finished.set(),
    )
    start_time, task = loop.time(), asyncio.create_task(work.run())
    for index, source in enumerate(sources):
        scheduler.add_ranges(Route(1, (source,), tuple(disk_rates)), LOG, ranges[index :: len(sources)])
    await finished.wait()
    task.cancel()
    return copied, copy_times[-1] - start_time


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


def test_ranges_that_are_trimmed_while_queued_do_not_delay_the_only_target():
    copied, duration_s = run_on_virtual_time(copy_log([(0, to_ticks(100))], {"b1x": 100e6}, trimmed_tick=to_ticks(90)))
    assert merge_ranges(copied["b1x"]) == [(to_ticks(90), to_ticks(100))]
    assert duration_s < 1.05 * 10 * LOG_BYTES_PER_S / 100e6


def test_source_that_fails_does_not_delay_the_copies_from_another():
    ranges = [(0, to_ticks(20)), (to_ticks(20), to_ticks(30))]
    copied, duration_s = run_on_virtual_time(copy_log(ranges, {"b1x": 100e6}, ("a1x", "c1x"), failed_source="a1x"))
    assert merge_ranges(copied["b1x"]) == ranges[1:]
    assert duration_s < 1.05 * 10 * LOG_BYTES_PER_S / 100e6
