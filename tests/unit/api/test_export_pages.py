"""Exports through a real API server, from a scripted controller and archiver."""

from collections import Counter

import psutil
import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.data import DataSelection, PlannedLog, ReadPlan
from runctl.client import export, export_workers
from runctl.model.archive import ArchiveFile, FileRange
from runctl.model.blocks import BLOCK_HEADER, Block, LogRange, build_gap_block, compute_blocks_checksum
from runctl.model.chunks import Blob
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.archive import (
    ArchivedBlocks,
    CopyLocation,
    FileLocation,
    LocateArchivedTick,
    ReadArchivedBlocks,
    TickLocation,
)
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.transport.errors import RefusedError
from tests.support.api_server import AGENT_ADDRESS
from tests.support.archive import FRAGMENT_TICKS, build_block, build_payload, read_records
from tests.support.waiting import wait_until

END_TICK = 1_250_000
FINAL_GAP = Gap(60, END_TICK, GapReason.FRONTEND_DOWN)
# A page has at most two non-empty fragments.
MAX_FRAGMENT_BYTES = 5 * 2**20


class ScriptedArchive:
    def __init__(self, router):
        self.query_counts = Counter()
        self.file_name = "first.hdf5"
        self.losses = []
        router.add(GetLogLayouts, self._list_layouts)
        router.add(LocateArchivedTick, self._locate_tick)
        router.add(ReadArchivedBlocks, self._read_blocks)

    def build_block(self, slot, tick):
        if tick == FINAL_GAP.start_tick:
            return build_gap_block(slot, Stream.RAW, FINAL_GAP)
        return build_block(tick, tick + FRAGMENT_TICKS, slot, max_size=MAX_FRAGMENT_BYTES)

    def _list_layouts(self, _, request):
        self.query_counts["layouts"] += 1
        fields = {"stream": Stream.RAW, "trimmed_tick": END_TICK, "saved_tick": END_TICK, "losses": self.losses}
        return LogLayoutList([LogLayout(slot=slot, extents=[], **fields) for slot in request.slots], {}, [])

    def _locate_tick(self, _, request):
        self.query_counts["locations"] += 1
        fields = {"start_tick": 0, "stop_tick": END_TICK, "size_bytes": 1, "sha256": "a"}
        file = ArchiveFile(
            name=self.file_name, stream=Stream.RAW, ranges=(FileRange(0, END_TICK, ((0, 1),)),), **fields
        )
        return TickLocation(FileLocation(file, [CopyLocation("s1", AGENT_ADDRESS, "", True)]), request.tick)

    def _read_blocks(self, _, request):
        if request.name != self.file_name:
            raise RefusedError(f"this archiver has no intact copy of {request.name}")
        blocks = [self.build_block(request.range.slot, request.range.start_tick)]
        return ArchivedBlocks(blocks, compute_blocks_checksum(blocks))


@pytest.fixture
def archive(api):
    return ScriptedArchive(api.router)


@pytest.fixture
def read_page(api, monkeypatch):
    monkeypatch.setattr("runctl.api_server.read_cache.LIFETIME_S", 600)
    return lambda start_tick: api.client.read_logs([LogRange(0, Stream.RAW, start_tick, END_TICK)])


def test_later_pages_need_no_query_until_the_file_is_replaced(archive, read_page):
    start_tick = read_page(read_page(0)[-1].end_tick)[-1].end_tick
    assert archive.query_counts == {"layouts": 1, "locations": 1}
    archive.file_name = "second.hdf5"
    assert read_page(start_tick)[0] == archive.build_block(0, start_tick)
    assert archive.query_counts["locations"] == 2


def test_reason_of_a_gap_is_never_cached(archive, read_page):
    archive.build_block = lambda slot, tick: build_gap_block(
        slot, Stream.RAW, Gap(0, END_TICK, GapReason.NOT_REQUESTED)
    )
    assert [block.gap_reason for block in read_page(0)] == [GapReason.NOT_REQUESTED]
    archive.losses = [Gap(0, END_TICK, GapReason.RING_OVERRUN)]
    assert [block.gap_reason for block in read_page(0)] == [GapReason.RING_OVERRUN]


def test_page_that_ends_near_a_write_boundary_is_complete(archive, read_page):
    for page_bytes in (2**19 - 1, 2**19, 2**19 + 1):
        block = Block(0, Stream.RAW, 0, END_TICK, None, Blob(b""), Blob(b"x" * (page_bytes - BLOCK_HEADER.size)))
        archive.build_block = lambda *_, block=block: block
        assert read_page(0) == [block]


def build_plan():
    logs = [PlannedLog(slot=slot, module=f"m{slot}", stream="raw", masked_gaps=[]) for slot in range(2)]
    return ReadPlan(kind="dump", number=1, record={}, start_tick=0, stop_tick=END_TICK, is_final=True, logs=logs)


def test_workers_export_large_pages_while_an_api_server_is_down(api, archive, tmp_path, monkeypatch):
    monkeypatch.setattr(export, "MIN_PARALLEL_TICKS", 0)
    stopped_endpoint = api.start_server("second")
    api.stop_server(stopped_endpoint)
    settings = api.create_client(endpoints=[stopped_endpoint, api.endpoint]).settings
    report = export.Export(build_plan(), settings, None, None).write_files(DataSelection(dump=1), tmp_path / "output")
    ticks = range(0, FINAL_GAP.start_tick, FRAGMENT_TICKS)
    expected = [(tick, tick + FRAGMENT_TICKS, build_payload(tick, MAX_FRAGMENT_BYTES)) for tick in ticks]
    expected.append((FINAL_GAP.start_tick, END_TICK, FINAL_GAP.reason.value))
    assert read_records(report.files) == {(0, "raw"): expected, (1, "raw"): expected}


@pytest.mark.parametrize("killed_index", [0, 1], ids=["worker", "fetchers"])
def test_killed_process_fails_the_export_and_leaves_no_file_or_process(
    api, archive, tmp_path, monkeypatch, killed_index
):
    monkeypatch.setattr(export, "MIN_PARALLEL_TICKS", 0)
    processes, build_intact_block = [], archive.build_block

    def kill_at_first_read(slot, tick):
        if not processes:
            [worker] = [child for child in psutil.Process().children() if export_workers.__name__ in child.cmdline()]
            groups = [worker], worker.children()
            processes.extend([*groups[0], *groups[1]])
            for process in groups[killed_index]:
                process.kill()
        return build_intact_block(slot, tick)

    archive.build_block, plan = kill_at_first_read, build_plan()
    plan.logs.pop()
    with pytest.raises(CommandRefusedError, match="ended"):
        export.Export(plan, api.client.settings, None, None).write_files(DataSelection(dump=1), tmp_path / "output")
    assert list((tmp_path / "output").iterdir()) == []
    wait_until(lambda: not any(map(is_process_alive, processes)), 10)


def is_process_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
