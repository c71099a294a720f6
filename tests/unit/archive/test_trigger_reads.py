"""What an archiver answers about its files of the trigger streams."""

from types import SimpleNamespace

from runctl.archive.disk import RateLimiter
from runctl.archive.file_server import FileServer
from runctl.archive.scrub import Scrubber
from runctl.archive.tables import get_fragment_table, list_entries
from runctl.archive.transfers import Transfer
from runctl.model.archive import FileRange
from runctl.model.blocks import BlockForm, LogRange
from runctl.model.decisions import decode_cut
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.protocol.archive import CopyState, FindTriggerTicks, ReadArchivedBlocks, TriggerTicks, WriteTask
from runctl.protocol.queries import LogLayout
from tests.support.trigger_logs import FILE_TICKS, START_TICK, TriggerLogs, build_decision
from tests.unit.archive.test_transfers import open_repository, run_in_loop

TICKS = START_TICK, START_TICK + FILE_TICKS
RANGES = (FileRange(*TICKS, ((0, 0),)),)
DECISION = build_decision(1, "0")


async def serve_trigger_files(directory):
    logs, repository = TriggerLogs([0], [0]), open_repository(directory)
    logs.append_trigger(DECISION, payload_bytes=8000)
    for stream in TRIGGER_STREAMS:

        async def read_blocks(start_tick, end_tick, stream=stream):
            return logs.read_blocks(0, stream, start_tick, end_tick)

        async def open_logs(_, stream=stream, read_blocks=read_blocks):
            layout = LogLayout(slot=0, stream=stream, trimmed_tick=0, saved_tick=TICKS[1], extents=[], losses=[])
            return {
                (0, stream): SimpleNamespace(
                    layout=layout, has_available_replica=lambda _: True, read_blocks=read_blocks
                )
            }

        task = WriteTask(
            name=f"{stream}.hdf5", stream=stream, ranges=RANGES, run_numbers=(1,), dump_numbers=(), max_bytes=2**20
        )
        await Transfer(repository, SimpleNamespace(open_logs=open_logs), RateLimiter(1e12)).stage_file(task, 2**30)
        await repository.change_state(task.name, CopyState.STAGED, CopyState.PUBLISHED)
    return repository, FileServer(repository, Scrubber(repository))


@run_in_loop
async def test_search_lists_only_the_ranges_whose_index_it_has_read(tmp_path):
    repository, server = await serve_trigger_files(tmp_path)

    async def find_ticks(trigger_id, ticks=TICKS):
        return await server.dispatch_message(None, FindTriggerTicks(trigger_id, *ticks, timeout_s=600))

    assert await find_ticks(DECISION.id) == TriggerTicks([DECISION.tick], list(RANGES))
    assert await find_ticks("other") == TriggerTicks([], list(RANGES))
    assert await find_ticks(DECISION.id, (0, START_TICK)) == TriggerTicks([], [])
    repository.get_path("decisions.hdf5").write_bytes(b"damaged")
    assert await find_ticks(DECISION.id) == TriggerTicks([], [])


@run_in_loop
async def test_reduced_forms_omit_empty_fragments_and_then_payloads(tmp_path):
    _, server = await serve_trigger_files(tmp_path)
    blocks = {}
    for form in BlockForm:
        request = ReadArchivedBlocks("triggered.hdf5", LogRange(0, Stream.TRIGGERED, *TICKS), 2**20, form=form)
        [blocks[form]] = (await server.dispatch_message(None, request)).blocks
        assert (blocks[form].start_tick, blocks[form].end_tick) == TICKS
    full, entries, headers = blocks.values()
    assert list_entries(entries) == list_entries(full) and len(get_fragment_table(entries)) == 1
    assert len(headers.payload) < 150 and decode_cut(headers.payload.view, is_header_only=True).decision == DECISION
