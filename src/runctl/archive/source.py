"""Reads saved data wherever it is now: on the storage nodes or in the archive.

A range is trimmed only after it is catalogued, so a read that loses the race with a trim finds it in the archive.
"""

from collections.abc import Mapping, Sequence
from itertools import islice
from typing import Protocol

from msgspec.structs import replace

from runctl.archive.tables import convert_chunks, reduce_block
from runctl.log.reader import CONNECT_TIMEOUT_S, READ_TIMEOUT_S, LogReader, UnreadableRangeError
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import (
    Block,
    BlockForm,
    LogId,
    LogRange,
    apply_indexed_reasons,
    build_gap_block,
    compute_blocks_checksum,
)
from runctl.model.gaps import Gap, clip_gaps
from runctl.model.ticks import Tick, TickRange, find_first_overlap, find_overlap
from runctl.protocol.archive import FileLocation, LocateArchivedTick, ReadArchivedBlocks
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

# The size of one read from a storage node. It bounds the time for which the read occupies that node's event loop.
READ_BYTES = 2 * 2**20
QUERY_TIMEOUT_S = 5.0
# The limits of one read from an archiver.
ARCHIVE_READ_BYTES = 4 * 2**20
MAX_LOGS_PER_READ = 128
# A longer search of the known files would cost more than a query.
_MAX_SEARCHED_FILE_COUNT = 128

# By file name, the files whose first copy answered the latest read.
FileLocations = dict[str, FileLocation]


class ReleasedRangeError(UnreadableRangeError):
    """The range was trimmed underground, and the catalogue no longer has its file."""

    def __init__(self, log_range: LogRange) -> None:
        super().__init__(f"the archive files of {log_range} have been released")
        self.end_tick = log_range.end_tick


class UnreadableFileError(UnreadableRangeError):
    """No copy of the archive file that holds the start of the range has answered."""

    def __init__(self, file: ArchiveFile, log_range: LogRange, causes: str) -> None:
        super().__init__(f"no copy of archive file {file.name} returned {log_range} ({causes})")
        self.file = file


class LostRangeError(UnreadableRangeError):
    """The range was trimmed underground, and every copy of its archive file was destroyed."""

    def __init__(self, block: Block, file_name: str | None) -> None:
        log_range = LogRange(block.slot, block.stream, block.start_tick, block.end_tick)
        super().__init__(f"{log_range} was lost with archive file {file_name or '(released)'}")
        # The gap record for a prefix of the range.
        self.block = block
        self.is_released = file_name is None


class ControllerCaller(Protocol):
    async def call(self, request: Request[ReplyT], timeout_s: float) -> ReplyT: ...


class DataSource:
    def __init__(self, controller: ControllerCaller, peers: PeerPool) -> None:
        self.controller = controller
        self.peers = peers
        self.log_reader = LogReader(peers)

    async def open_logs(self, ranges: Sequence[LogRange]) -> dict[LogId, "SavedLog"]:
        """Locate the logs of one or more `ranges` with one query. Unknown logs are left out."""
        streams = {requested.stream for requested in ranges}
        request = GetLogLayouts(
            slots=sorted({requested.slot for requested in ranges}),
            stream=streams.pop() if len(streams) == 1 else None,
            start_tick=min(requested.start_tick for requested in ranges),
            end_tick=max(requested.end_tick for requested in ranges),
        )
        layouts = await self.controller.call(request, QUERY_TIMEOUT_S)
        # The reply has every stream of every slot. A log that `ranges` omit may be read from an earlier tick than the
        # request's, and its layout would show those ticks as not requested.
        log_ids = {(requested.slot, requested.stream) for requested in ranges}
        return {
            log_id: SavedLog(self, request, layouts, layout)
            for layout in layouts.layouts
            if (log_id := (layout.slot, layout.stream)) in log_ids
        }


class ReadAhead:
    """The state of one sequential reader of `ranges`, with which one request to an archiver serves many short logs."""

    def __init__(
        self,
        logs: Mapping[LogId, "SavedLog"],
        ranges: Sequence[LogRange],
        locations: FileLocations,
        form: BlockForm = BlockForm.FULL,
    ) -> None:
        self.form = form
        self._ranges = [
            requested
            for requested in ranges
            if requested.start_tick < logs[requested.slot, requested.stream].layout.trimmed_tick
        ]
        self._indexes = {
            (requested.slot, requested.stream, requested.end_tick): index
            for index, requested in enumerate(self._ranges)
        }
        # Other readers may share it.
        self.locations = locations
        # A prefix of each range that the previous read reached.
        self.blocks: dict[LogRange, list[Block]] = {}

    def find_location(self, log_range: LogRange) -> FileLocation | None:
        newest = islice(reversed(self.locations.values()), _MAX_SEARCHED_FILE_COUNT)
        return next((location for location in newest if _clip_to_file(log_range, location.file)), None)

    def list_next_ranges(self, log_range: LogRange, file: ArchiveFile) -> list[LogRange]:
        """Return the ranges that directly follow `log_range`, as far as `file` holds all of them."""
        index = self._indexes.get((log_range.slot, log_range.stream, log_range.end_tick), len(self._ranges))
        ranges = []
        for requested in [log_range, *self._ranges[index + 1 : index + MAX_LOGS_PER_READ]]:
            if _clip_to_file(requested, file) != requested:
                break
            ranges.append(requested)
        return ranges[1:]

    def store_blocks(self, ranges: Sequence[LogRange], blocks: Sequence[Block]) -> None:
        """`blocks` is a prefix of the concatenation of `ranges`."""
        self.blocks, index = {}, 0
        for block in blocks:
            self.blocks.setdefault(ranges[index], []).append(block)
            index += block.end_tick >= ranges[index].end_tick


def _clip_to_file(log_range: LogRange, file: ArchiveFile) -> LogRange | None:
    """Return the prefix of `log_range` that `file` holds, or None."""
    file_range = file.find_range(log_range.slot) if file.stream is log_range.stream else None
    if file_range and file_range.start_tick <= log_range.start_tick < file_range.end_tick:
        return log_range._replace(end_tick=min(log_range.end_tick, file_range.end_tick))
    return None


class SavedLog:
    def __init__(self, source: DataSource, request: GetLogLayouts, layouts: LogLayoutList, layout: LogLayout) -> None:
        self._source = source
        # Readers share this object, so a later layout must cover the same ticks.
        self._request = replace(request, slots=[layout.slot], stream=layout.stream)
        self._layouts = layouts
        self.layout = layout
        # These two come from the log's writers, so only a follower's log has them. The first are ticks that no writer
        # will save any more, but that `layout` lists as pending because only the controller can describe them.
        self.unlocated_ranges: list[TickRange] = []
        # Ticks that no window requests, and that are neither saved nor final.
        self.unrequested_ranges: list[TickRange] = []

    def is_trimmed(self, start_tick: Tick, end_tick: Tick) -> bool:
        """Return whether the layout was requested for the range, and shows it as held by the archive alone."""
        is_covered = self._request.start_tick <= start_tick < end_tick <= self._request.end_tick
        return is_covered and end_tick <= self.layout.trimmed_tick

    def has_available_replica(self, tick: Tick) -> bool:
        """Return False only if the controller reported every replica of the extent at `tick` as unavailable."""
        if self.layout.losses[find_overlap(self.layout.losses, tick, tick + 1)]:
            return True
        nodes = self._list_replica_nodes(tick)
        return not nodes or not nodes.issubset(self._layouts.unavailable_nodes)

    def has_only_suspected_replicas(self, tick: Tick) -> bool:
        """Return whether a read from every replica of the extent at `tick` has failed recently."""
        nodes = self._list_replica_nodes(tick)
        return bool(nodes) and all(map(self._source.log_reader.is_suspected, nodes))

    def _list_replica_nodes(self, tick: Tick) -> set[str]:
        extents = self.layout.extents[find_overlap(self.layout.extents, tick, tick + 1)]
        return {replica.node for extent in extents for replica in extent.replicas}

    async def read_blocks(self, start_tick: Tick, end_tick: Tick, read_ahead: ReadAhead | None = None) -> list[Block]:
        """Return a non-empty prefix of the saved range [start_tick, end_tick), or raise UnreadableRangeError."""
        log_range = LogRange(self.layout.slot, self.layout.stream, start_tick, end_tick)
        read_ahead = read_ahead or ReadAhead({}, [], {})
        blocks = read_ahead.blocks.pop(log_range, None) or await self._read_current_copy(log_range, read_ahead)
        return [part for block in blocks for part in apply_indexed_reasons(block, self.layout.losses)]

    async def _read_current_copy(self, log_range: LogRange, read_ahead: ReadAhead) -> list[Block]:
        try:
            return await self._read_any_copy(log_range, read_ahead)
        except UnreadableRangeError:
            # A trim or a repair may have moved the data since the layout was read.
            self._layouts = await self._source.controller.call(self._request, QUERY_TIMEOUT_S)
            self.layout = next(iter(self._layouts.layouts), self.layout)
        return await self._read_any_copy(log_range, read_ahead)

    async def _read_any_copy(self, log_range: LogRange, read_ahead: ReadAhead) -> list[Block]:
        slot, stream, start_tick, end_tick = log_range
        if start_tick < self.layout.trimmed_tick:
            return await self._read_archive(log_range, read_ahead)
        try:
            reader = self._source.log_reader
            chunks = await reader.read_chunks(
                self._layouts, self.layout, start_tick, end_tick, READ_BYTES, read_ahead.form is BlockForm.CUT_HEADERS
            )
        except UnreadableRangeError as storage_error:
            try:
                return await self._read_archive(log_range, read_ahead)
            except ReleasedRangeError:
                raise storage_error from None
        return [reduce_block(block, read_ahead.form) for block in convert_chunks(slot, stream, chunks)]

    async def _locate_file(self, log_range: LogRange) -> FileLocation:
        slot, stream, start_tick, end_tick = log_range
        located = await self._source.controller.call(LocateArchivedTick(slot, stream, start_tick), QUERY_TIMEOUT_S)
        if loss := located.next_loss:
            if loss.start_tick <= start_tick:
                block = build_gap_block(slot, stream, self._find_first_gap(*clip_gaps([loss], start_tick, end_tick)))
                raise LostRangeError(block, located.location.file.name if located.location else None)
            end_tick = min(end_tick, loss.start_tick)
        if located.location is None:
            if located.undecided_tick <= start_tick < self.layout.trimmed_tick:
                raise UnreadableRangeError(f"no archiver has reported a file or a release of {log_range} yet")
            end_tick = min(located.next_stored_tick, located.undecided_tick, self.layout.trimmed_tick, end_tick)
            raise ReleasedRangeError(log_range._replace(end_tick=end_tick))
        return located.location

    def _find_first_gap(self, file_loss: Gap) -> Gap:
        """In a range that was lost with its file, ticks that had been lost earlier keep their reason."""
        losses, start_tick, end_tick = self.layout.losses, file_loss.start_tick, file_loss.end_tick
        for gap in clip_gaps(losses[find_first_overlap(losses, start_tick, end_tick)], start_tick, end_tick):
            if gap.start_tick == start_tick:
                return gap
            end_tick = min(end_tick, gap.start_tick)
        return Gap(start_tick, end_tick, file_loss.reason)

    async def _read_archive(self, log_range: LogRange, read_ahead: ReadAhead) -> list[Block]:
        location = read_ahead.find_location(log_range) or await self._locate_file(log_range)
        name, first_range = location.file.name, _clip_to_file(log_range, location.file)
        assert first_range
        next_ranges = read_ahead.list_next_ranges(log_range, location.file)
        request = ReadArchivedBlocks(name, first_range, ARCHIVE_READ_BYTES, next_ranges, read_ahead.form)
        failures = []
        for copy in sorted(location.copies, key=lambda copy: not copy.is_reachable):
            try:
                connection = await self._source.peers.connect(copy.address, CONNECT_TIMEOUT_S)
                reply = await connection.call(request, READ_TIMEOUT_S)
            except TransportError as error:
                failures.append(f"{copy.server}: {error}")
            else:
                if compute_blocks_checksum(reply.blocks) == reply.checksum:
                    if not failures:
                        read_ahead.locations[name] = location
                    read_ahead.store_blocks([log_range, *next_ranges], reply.blocks)
                    return read_ahead.blocks.pop(log_range)
                failures.append(f"{copy.server}: the reply is corrupt")
            read_ahead.locations.pop(name, None)
        causes = "; ".join(failures) or "no archiver has reported an intact copy"
        raise UnreadableFileError(location.file, log_range, causes)
