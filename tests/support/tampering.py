"""Changes one fragment in a storage node's log files, with valid checksums, or in a log's extents."""

from crc32c import crc32c
from msgspec.structs import replace

from runctl.model.chunks import build_data_chunk, clip_chunk, iterate_fragments
from runctl.model.extents import clip_extents
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import MAX_TICK
from runctl.node.files import write_file_atomically
from runctl.storage.log_format import Commit, encode_commit
from runctl.storage.offline import read_log_file
from runctl.storage.records import DataRecord


def drop_fragment(fragment, epoch):
    return []


def alter_fragment(fragment, epoch):
    payload = bytearray(fragment.payload or b"\0")
    payload[-1] ^= 1
    return [build_data_chunk([fragment._replace(payload=bytes(payload), crc32c=crc32c(payload))], epoch)]


def duplicate_ticks(extents, start_tick, end_tick):
    """Return the log's new extents and the losses to add, as the next two functions do."""
    # A controller would merge overlapping extents that have the same epoch.
    earlier_extents = [replace(extent, epoch=extent.epoch - 1) for extent in clip_extents(extents, 0, end_tick)]
    return sorted(earlier_extents + clip_extents(extents, start_tick, MAX_TICK)), []


def hide_under_not_requested(extents, start_tick, end_tick):
    return clip_extents(extents, 0, start_tick) + clip_extents(extents, end_tick, MAX_TICK), []


def hide_under_loss(extents, start_tick, end_tick):
    remaining_extents, _ = hide_under_not_requested(extents, start_tick, end_tick)
    return remaining_extents, [Gap(start_tick, end_tick, GapReason.RING_OVERRUN)]


def write_log_file(path, commits):
    """`commits` is a list of record lists."""
    content = bytearray()
    for records in commits:
        content += b"".join(encode_commit(int(path.stem), len(content), records)[1])
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(path, bytes(content))


def mutate_log_file(path, log, tick, mutation):
    """Replace the fragment of `log` that contains `tick` with the chunks that `mutation` returns."""

    def mutate_chunk(chunk):
        for fragment in iterate_fragments(chunk):
            if fragment.start_tick <= tick < fragment.end_tick:
                before = clip_chunk(chunk, chunk.start_tick, fragment.start_tick)
                after = clip_chunk(chunk, fragment.end_tick, chunk.end_tick)
                return [part for part in (before, *mutation(fragment, chunk.epoch), after) if part]
        return [chunk]

    def mutate_record(record):
        if isinstance(record, DataRecord) and record.log_id == log:
            return replace(record, chunks=[part for chunk in record.chunks for part in mutate_chunk(chunk)])
        return record

    commits = [item for item in read_log_file(path) if isinstance(item, Commit)]
    write_log_file(path, [list(map(mutate_record, commit.records)) for commit in commits])
