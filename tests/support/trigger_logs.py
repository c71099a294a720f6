"""The trigger streams of a run as archive files, and a scripted controller and archiver that serve them."""

from collections import Counter, defaultdict

import numpy as np
from crc32c import crc32c

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import FRAGMENT_DTYPE, build_data_block, reduce_block
from runctl.archive.trigger_search import search_trigger_files
from runctl.etcd.store import Transaction
from runctl.model.archive import ArchiveFile, FileRange
from runctl.model.blocks import build_gap_block, compute_blocks_checksum
from runctl.model.chunks import Fragment
from runctl.model.control import RunRecord, RunSettings, RunState, SlotGroup
from runctl.model.decisions import Cut, Decision, encode_cut, encode_decision
from runctl.model.gaps import clip_gaps, list_gap_ranges
from runctl.model.health import format_slots
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.model.ticks import MAX_TICK, ceil_to_grid, subtract_ranges, to_ticks
from runctl.protocol.archive import (
    ArchivedBlocks,
    CopyLocation,
    FileLocation,
    FindTriggerTicks,
    LocateArchivedTick,
    ReadArchivedBlocks,
    TickLocation,
)
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.runs.tables import RUNS
from tests.support.api_server import AGENT_ADDRESS, CONFIG_TEXT

START_TICK = to_ticks(1_700_000_000)
GRID_TICKS, FRAGMENT_TICKS = to_ticks(0.02), to_ticks(0.001)
LIFETIME_TICKS, FILE_TICKS = to_ticks(10), to_ticks(60)
SLOTS, RECORDER_SLOTS = range(16), (0, 4)
ARCHIVER_CONFIG_TEXT = CONFIG_TEXT.replace("api, storage]", "api, storage, archiver]")


def build_decision(time_s, slots="1-2", trigger_id=None, run_number=1):
    """The window has 3 ms, and is not aligned to the fragments."""
    tick = START_TICK + to_ticks(time_s) + 11
    window = to_ticks(0.001), to_ticks(0.002)
    return Decision(trigger_id or f"t{time_s}", "beam", tick, *window, LIFETIME_TICKS, slots, run_number)


def list_raw_fragments(decision, slot, payload_bytes=32):
    ticks = range(decision.start_tick // FRAGMENT_TICKS * FRAGMENT_TICKS, decision.end_tick, FRAGMENT_TICKS)
    payloads = {tick: (tick + slot).to_bytes(8, "little") * (payload_bytes // 8) for tick in ticks}
    return [Fragment(tick, tick + FRAGMENT_TICKS, crc32c(payload), payload) for tick, payload in payloads.items()]


def build_sparse_block(slot, stream, start_tick, end_tick, entries):
    """`entries` maps ticks in the range to payloads. All other ticks are empty fragments."""
    ticks = np.array(sorted(entries), np.uint64)
    grid = np.arange(ceil_to_grid(start_tick, GRID_TICKS), end_tick, GRID_TICKS, np.uint64)
    bounds = np.unique(np.concatenate([np.array([start_tick, end_tick], np.uint64), grid, ticks, ticks + np.uint64(1)]))
    table, payloads = np.zeros(len(bounds) - 1, FRAGMENT_DTYPE), [entries[tick] for tick in ticks.tolist()]
    table["start_tick"], table["end_tick"], table["epoch"] = bounds[:-1], bounds[1:], 1
    rows = np.searchsorted(bounds, ticks)
    table["size"][rows], table["crc32c"][rows] = list(map(len, payloads)), list(map(crc32c, payloads))
    table["offset"] = np.cumsum(table["size"], dtype=np.uint64) - table["size"]
    return build_data_block(slot, stream, table, b"".join(payloads))


class TriggerLogs:
    def __init__(self, slots=SLOTS, recorder_slots=RECORDER_SLOTS):
        self.slots = {Stream.TRIGGERED: slots, Stream.DECISIONS: recorder_slots}
        self.entries = defaultdict(dict)
        self.gaps = defaultdict(list)

    def append_entry(self, slot, stream, tick, payload):
        while tick in self.entries[slot, stream]:
            tick += 1
        self.entries[slot, stream][tick] = payload

    def append_cut(self, decision, slot, parts, delay_s=0.05):
        self.append_entry(slot, Stream.TRIGGERED, decision.tick + to_ticks(delay_s), encode_cut(Cut(decision, parts)))

    def append_trigger(self, decision, delay_s=0.05, *, cut_slots=None, recorder_slots=None, payload_bytes=32):
        for slot in self.slots[Stream.DECISIONS] if recorder_slots is None else recorder_slots:
            self.append_entry(slot, Stream.DECISIONS, decision.tick + to_ticks(delay_s), encode_decision(decision))
        for slot in decision.slot_ids if cut_slots is None else cut_slots:
            self.append_cut(decision, slot, list_raw_fragments(decision, slot, payload_bytes), delay_s)
        return decision

    def read_blocks(self, slot, stream, start_tick, end_tick):
        gaps, entries = clip_gaps(self.gaps[slot, stream], start_tick, end_tick), self.entries[slot, stream]
        blocks = [build_gap_block(slot, stream, gap) for gap in gaps]
        for start, end in subtract_ranges([(start_tick, end_tick)], list_gap_ranges(gaps)):
            selected = {tick: payload for tick, payload in entries.items() if start <= tick < end}
            blocks.append(build_sparse_block(slot, stream, start, end, selected))
        return sorted(blocks, key=lambda block: block.start_tick)

    def write_files(self, directory, indexes, file_ticks=FILE_TICKS):
        directory.mkdir(exist_ok=True)
        for index in indexes:
            ticks = START_TICK + index * file_ticks, START_TICK + (index + 1) * file_ticks
            for stream in TRIGGER_STREAMS:
                (path := directory / build_file_name(stream, index)).unlink(missing_ok=True)
                writer = Hdf5Writer(path)
                for slot in self.slots[stream]:
                    for block in self.read_blocks(slot, stream, *ticks):
                        writer.append_block(block)
                    writer.finish_log(slot, stream)
                writer.set_attributes({"start_tick": ticks[0], "stop_tick": ticks[1]})
                writer.close()
        return directory


def build_file_name(stream, index):
    return f"{stream}_{index:04d}.hdf5"


def build_run(duration_s, slots=SLOTS, recorder_slots=RECORDER_SLOTS, start_tick=START_TICK):
    """Slots below 4 are in module m1. Without `duration_s`, the run is open."""
    groups = defaultdict(list)
    for slot in slots:
        streams = Stream.REDUCED, Stream.RAW, *TRIGGER_STREAMS[: 2 if slot in recorder_slots else 1]
        groups["m1" if slot < 4 else "m2", streams].append(slot)
    return RunRecord(
        number=1,
        partition="main",
        state=RunState.STOPPED if duration_s else RunState.RUNNING,
        settings=RunSettings(),
        start_tick=start_tick,
        stop_tick=start_tick + to_ticks(duration_s) if duration_s else MAX_TICK,
        slot_groups=tuple(SlotGroup(*key, format_slots(members)) for key, members in groups.items()),
        pretrigger_ticks=0,
        trigger_tail_ticks=LIFETIME_TICKS,
        config_generation=1,
        software_version="test",
        is_saved=bool(duration_s),
        is_settled=bool(duration_s),
    )


class ScriptedTriggerArchive:
    """Every saved tick is trimmed. A file that is not in `directory` was released."""

    def __init__(self, api, directory, run):
        self.directory, self.saved_ticks = directory, defaultdict(lambda: self.saved_tick)
        self.saved_tick = START_TICK + to_ticks(10**6)
        # By file name.
        self.read_counts = Counter()
        self.unsearched_names = set()
        self._api, self._reader = api, (None, None)
        api.client.apply_config(ARCHIVER_CONFIG_TEXT)
        self.put_run(run)
        api.router.add(FindTriggerTicks, self._find_trigger_ticks)
        api.router.add(GetLogLayouts, self._list_layouts)
        api.router.add(LocateArchivedTick, self._locate_tick)
        api.router.add(ReadArchivedBlocks, self._read_blocks)

    def put_run(self, run):
        self._api.run_coroutine(self._api.store.commit(Transaction({}, {RUNS.build_key(run.number): RUNS.encode(run)})))

    def _list_layouts(self, _, request):
        ticks = {slot: self.saved_ticks.get(slot, self.saved_tick) for slot in request.slots}
        layouts = [
            LogLayout(slot=slot, stream=stream, trimmed_tick=tick, saved_tick=tick, extents=[], losses=[])
            for slot, tick in ticks.items()
            for stream in ([request.stream] if request.stream else Stream)
        ]
        return LogLayoutList(layouts, {}, [])

    def _describe_file(self, stream, index):
        start_tick, end_tick = START_TICK + index * FILE_TICKS, START_TICK + (index + 1) * FILE_TICKS
        ranges = (FileRange(start_tick, end_tick, ((0, 599 if stream is Stream.TRIGGERED else 11),)),)
        fields = {"start_tick": start_tick, "stop_tick": end_tick, "size_bytes": 1, "sha256": "a"}
        return ArchiveFile(name=build_file_name(stream, index), stream=stream, ranges=ranges, **fields)

    def _locate_tick(self, _, request):
        file = self._describe_file(request.stream, (request.tick - START_TICK) // FILE_TICKS)
        if not (self.directory / file.name).exists():
            return TickLocation(None, file.stop_tick)
        return TickLocation(FileLocation(file, [CopyLocation("s1", AGENT_ADDRESS, "", True)]), request.tick)

    def _find_trigger_ticks(self, _, request):
        paths = [path for path in self.directory.glob("decisions_*") if path.name not in self.unsearched_names]
        return search_trigger_files(
            [(path, self._describe_file(Stream.DECISIONS, int(path.stem[-4:]))) for path in paths], request
        )

    def _read_blocks(self, _, request):
        self.read_counts[request.name] += 1
        path = self.directory / request.name
        if self._reader[0] != (key := (path, path.stat().st_mtime_ns)):
            self._reader = key, Hdf5Reader(path)
        blocks = self._reader[1].read_blocks([request.range, *request.next_ranges], request.max_bytes)
        blocks = [reduce_block(block, request.form) for block in blocks]
        return ArchivedBlocks(blocks, compute_blocks_checksum(blocks))
