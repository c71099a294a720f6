"""A loaded dump during a run whose `triggered` stream is steady and large."""

import asyncio
import gc
import multiprocessing
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.model.ticks import merge_ranges, subtract_ranges, to_seconds
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.model.trigger_types import TriggerTypeSpec
from runctl.sim.frontend import server
from tests.simulation import loaded_dump
from tests.simulation.commands import Operator
from tests.simulation.loaded_dump import RING_DEPTH_S, LoadedWorld, build_loaded_spec
from tests.simulation.scenario import wait_until, wait_until_capturing
from tests.simulation.virtual_loop import VirtualLoop


class StreamMetrics(NamedTuple):
    # By stream: the lost slot-seconds, and the least ring headroom of a save.
    lost_s: Counter
    min_ring_headroom_s: dict


def add_trigger_types(spec):
    trigger_type = TriggerTypeSpec(name="beam", before_s=0.001, after_s=0.002)
    return assign_trigger_streams(replace(spec, trigger_types=(trigger_type,)))


class TriggeredWorld(LoadedWorld):
    def __init__(self, load, triggered_fraction, ledger_directory):
        def build_spec(*arguments):
            return add_trigger_types(build_loaded_spec(*arguments))

        patch.object(loaded_dump, "build_loaded_spec", build_spec).start()
        # The generators then serve the trigger streams.
        patch.object(server, "TRIGGER_STREAMS", ()).start()
        super().__init__(load, ledger_directory)
        rates = dict(zip(TRIGGER_STREAMS, (triggered_fraction, 0), strict=True))
        streams = [
            replace(traffic, stream=stream, bytes_per_s=fraction * traffic.bytes_per_s)
            for traffic in self._plan.streams
            for stream, fraction in rates.items()
            if traffic.stream is Stream.RAW
        ]
        self._rings.add_streams(replace(self._plan, streams=tuple(streams)))
        self._saved_ranges, self._min_headroom_s = defaultdict(list), {}

    async def measure_streams(self):
        operator = Operator(self)
        await self.boot()
        await wait_until_capturing(self, operator)
        await operator.start_run()
        await asyncio.sleep(2)
        await operator.send_alert()
        await operator.stop_run()
        await wait_until(lambda: not self.read_control().list_records(), timeout_s=loaded_dump.MAX_SETTLE_S)
        assert not self.errors
        lost_s = Counter()
        for key, loss in self.read_table(LOSSES).items():
            lost_s[parse_log_key(LOSSES, key)[1]] += to_seconds(loss.end_tick - loss.start_tick)
        return StreamMetrics(lost_s, {stream: self._min_headroom_s[stream.code] for stream in Stream})

    def _record_save(self, slot, stream_code, _epoch, start_tick, end_tick):
        if new_ranges := subtract_ranges([(start_tick, end_tick)], self._saved_ranges[slot, stream_code]):
            self._saved_ranges[slot, stream_code] = merge_ranges(self._saved_ranges[slot, stream_code] + new_ranges)
            headroom_s = RING_DEPTH_S - to_seconds(self.get_present_tick() - new_ranges[0][0])
            self._min_headroom_s[stream_code] = min(headroom_s, self._min_headroom_s.get(stream_code, RING_DEPTH_S))


def _run_dump(load, triggered_fraction):
    async def measure_streams():
        with TemporaryDirectory() as directory:
            return await TriggeredWorld(load, triggered_fraction, Path(directory)).measure_streams()

    gc.disable()
    return VirtualLoop().run_until_complete(measure_streams())


def simulate_triggered_dump(load, triggered_fraction):
    """`triggered_fraction` is of each slot's raw rate. Run in a forked process, because it patches modules."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(_run_dump, load, triggered_fraction).result()
