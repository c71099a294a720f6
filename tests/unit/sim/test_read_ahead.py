import random

from runctl.model.identifiers import Stream
from runctl.sim.frontend.generator import CHUNK_BYTES, StreamGenerator
from runctl.sim.frontend.read_ahead import ReadAheadGenerator
from runctl.sim.frontend.settings import StreamTraffic

GRID_TICKS = 1_250_000


def test_read_ahead_never_changes_a_result():
    traffic = StreamTraffic(seed=1, slot=0, stream=Stream.RAW, bytes_per_s=100e6, grid_ticks=GRID_TICKS)
    plain, read_ahead = StreamGenerator(traffic), ReadAheadGenerator(traffic)
    generator = random.Random(1)
    start_tick = 0
    for _ in range(200):
        end_tick = (start_tick // GRID_TICKS + generator.randint(1, 3)) * GRID_TICKS
        arguments = start_tick, end_tick, generator.choice([1, 2, 2, 2, 3]) * CHUNK_BYTES
        actual, expected = (
            [(chunk.start_tick, chunk.end_tick, chunk.checksum) for chunk in source.build_chunks(*arguments)]
            for source in (read_ahead, plain)
        )
        assert actual == expected
        if generator.random() < 0.9:
            start_tick = expected[-1][1]
