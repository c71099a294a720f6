"""Reads that wait for unreachable archivers do not delay a read that needs no archiver."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from runctl.api.errors import UnavailableError
from runctl.api_server.follower_reads import FollowerReads
from runctl.api_server.read_queues import ReadQueues
from runctl.api_server.routes.data import DataService, read_log
from runctl.archive.source import DataSource
from runctl.model.archive import ArchiveFile, FileRange
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, Stream
from runctl.protocol.archive import CopyLocation, FileLocation, LocateArchivedTick, TickLocation
from runctl.protocol.queries import LogLayout, LogLayoutList
from runctl.transport.peers import PeerPool
from tests.simulation.network import Fabric, SimulatedNetwork
from tests.simulation.virtual_cluster import GRID_TICKS, build_spec
from tests.simulation.virtual_loop import Process, run_on_virtual_time

SLOT, TRIMMED_TICK, SAVED_TICK = 1, GRID_TICKS, 2 * GRID_TICKS
# The log's newest record. It is a gap, so that its read needs no storage node either.
NEW_GAP = Gap(TRIMMED_TICK, SAVED_TICK, GapReason.FRONTEND_DOWN)
COPIES = [CopyLocation(server, Address(server, 7400), "", False) for server in ("a0", "a1")]
SHARED_PERMITS = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the follower waited for the reads of the archive"),
    reason="a read holds one of the 16 permits of `log_reads` while it waits for an archiver",
)


async def call_controller(request, _timeout_s):
    if isinstance(request, LocateArchivedTick):
        ranges = (FileRange(0, TRIMMED_TICK, ((SLOT, SLOT),)),)
        fields = {"start_tick": 0, "stop_tick": TRIMMED_TICK, "size_bytes": 1, "sha256": "a"}
        file = ArchiveFile(name="first.hdf5", stream=Stream.REDUCED, ranges=ranges, **fields)
        return TickLocation(FileLocation(file, COPIES), request.tick)
    ticks = {"trimmed_tick": TRIMMED_TICK, "saved_tick": SAVED_TICK}
    return LogLayoutList([LogLayout(slot=SLOT, stream=Stream.REDUCED, extents=[], losses=[NEW_GAP], **ticks)], {}, [])


def build_context_without_archivers():
    fabric = Fabric(Random(0))
    fabric.cut_counts.update(("api", copy.server) for copy in COPIES)
    peers = PeerPool(SimulatedNetwork(fabric, Process("api", "api")))
    source = DataSource(SimpleNamespace(call=call_controller), peers)
    services = {
        ReadQueues: ReadQueues(None),
        DataService: SimpleNamespace(source=source),
        FollowerReads: SimpleNamespace(saved=source),
    }
    return SimpleNamespace(spec=build_spec(2, 10.0), get_service=services.__getitem__)


@pytest.mark.parametrize("archive_reader_count", [8, pytest.param(120, marks=SHARED_PERMITS)])
def test_follower_gets_a_new_record_while_reads_of_the_archive_stall(archive_reader_count):
    async def measure_follower_delay():
        loop, context = asyncio.get_running_loop(), build_context_without_archivers()
        archive_reads = [asyncio.create_task(read_log(context, None, SLOT, 0)) for _ in range(archive_reader_count)]
        await asyncio.sleep(0.1)
        start_time = loop.time()
        [block] = (await read_log(context, None, SLOT, TRIMMED_TICK)).blocks
        delay_s = loop.time() - start_time
        assert (block.start_tick, block.end_tick) == (TRIMMED_TICK, SAVED_TICK)
        assert set(map(type, await asyncio.gather(*archive_reads, return_exceptions=True))) == {UnavailableError}
        return delay_s

    assert run_on_virtual_time(measure_follower_delay()) < 1, "the follower waited for the reads of the archive"
