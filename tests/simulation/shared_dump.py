"""A loaded dump with a scripted fault, which records when each range was saved, by which writer and on which nodes."""

import gc
import multiprocessing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

from runctl.log.writer import LogWriter
from runctl.model.ticks import count_ticks, merge_ranges, subtract_ranges, to_seconds
from tests.simulation.bandwidth import LimitedConnection
from tests.simulation.commands import Operator
from tests.simulation.loaded_dump import DumpMetrics, LoadedWorld
from tests.simulation.network import RETRANSMISSION_S
from tests.simulation.virtual_loop import VirtualLoop

# As on loopback.
PACKET_BYTES = 2**16


class Save(NamedTuple):
    # From the alert.
    time_s: float
    slot: int
    writer: str
    nodes: tuple
    tick_count: int
    # The ticks that no earlier save had, and how long the oldest of them had been requested.
    new_tick_count: int
    age_s: float
    # How long before `time_s` the writer began to read the ticks.
    claim_s: float


class DumpRecord(NamedTuple):
    metrics: DumpMetrics
    saves: list
    script_result: object

    def find_peak_age(self, start_s=0.0, slots=None):
        return max(save.age_s for save in self.saves if save.time_s >= start_s and (not slots or save.slot in slots))

    def compute_duplicate_fraction(self):
        return sum(save.tick_count for save in self.saves) / sum(save.new_tick_count for save in self.saves) - 1

    def count_peak_slots(self):
        """Return the most slots that one writer saved in the same half second."""
        slots = defaultdict(set)
        for save in self.saves:
            slots[save.writer, int(2 * save.time_s)].add(save.slot)
        return max(map(len, slots.values()))

    def count_peak_concurrent_slots(self):
        """Return the most slots that one writer had begun to read, and had yet to save, at one instant.

        Ticks that another writer saved first do not count, because an append that has been sent cannot be recalled.
        """
        saves_by_writer = defaultdict(list)
        for save in self.saves:
            if save.new_tick_count:
                saves_by_writer[save.writer].append(save)
        return max(
            len({other.slot for other in saves if other.time_s - other.claim_s < save.time_s - 1e-6 < other.time_s})
            for saves in saves_by_writer.values()
            for save in saves
        )


def drop_packets(world, hosts, other_hosts, loss_rate):
    """Each lost packet stops its connection for a retransmission timeout, which doubles if it is lost again."""
    draw_delay, finish_segment = world.fabric.draw_delay, LimitedConnection._finish_segment

    def is_lost(source, target):
        is_on_path = (source in hosts and target in other_hosts) or (target in hosts and source in other_hosts)
        return is_on_path and source != target and world.random.random() < loss_rate

    def delay_segment(connection, *arguments):
        delay_s = 0.0
        for _ in range(connection._segments[0][0] // PACKET_BYTES):
            timeout_s = RETRANSMISSION_S
            while is_lost(connection.process.host, connection.peer.process.host):
                delay_s, timeout_s = delay_s + timeout_s, 2 * timeout_s
        world.loop.call_later(delay_s, finish_segment, connection, *arguments, context=connection.peer.process.context)

    world.fabric.draw_delay = lambda source, target: None if is_lost(source, target) else draw_delay(source, target)
    patch.object(LimitedConnection, "_finish_segment", delay_segment).start()


async def _record_dump(load, script, ledger_directory):
    world, saves, saved_ranges = LoadedWorld(load, ledger_directory), [], defaultdict(list)
    send_alert, record_save = Operator.send_alert, LogWriter.record_save
    alert_time, script_task = 0.0, None

    async def start_script(operator):
        nonlocal alert_time, script_task
        alert_time, script_task = world.loop.time(), world.loop.create_task(script(world))
        await send_alert(operator)

    def observe_save(writer, batch, part, copyset):
        new_ranges = subtract_ranges([batch.tick_range], saved_ranges[writer.slot])
        saved_ranges[writer.slot] = merge_ranges(saved_ranges[writer.slot] + new_ranges)
        time_s, nodes = world.loop.time() - alert_time, tuple(replica.node for replica in copyset)
        age_s = min(time_s, to_seconds(world.get_present_tick() - new_ranges[0][0])) if new_ranges else 0.0
        tick_counts = count_ticks([batch.tick_range]), count_ticks(new_ranges)
        claim_s = world.loop.time() - batch.claim_time
        saves.append(Save(time_s, writer.slot, part.lease.writer.node, nodes, *tick_counts, age_s, claim_s))
        return record_save(writer, batch, part, copyset)

    patch.object(Operator, "send_alert", start_script).start()
    patch.object(LogWriter, "record_save", observe_save).start()
    return DumpRecord(await world.measure_dump(), saves, await script_task)


def _run_dump(load, script):
    gc.disable()
    with TemporaryDirectory() as ledger_directory:
        return VirtualLoop().run_until_complete(_record_dump(load, script, Path(ledger_directory)))


async def inject_no_fault(_world):
    pass


def record_dump(load, script=inject_no_fault):
    """`script` gets the world at the alert. The dump runs in a forked process, because it patches modules."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(_run_dump, load, script).result()
