"""Changes one fragment in a storage node's log files, and keeps every checksum valid."""

from crc32c import crc32c
from msgspec.structs import replace

from runctl.model.chunks import build_data_chunk, build_gap_chunk, clip_chunk, iterate_fragments
from runctl.model.gaps import Gap, GapReason
from runctl.node.files import write_file_atomically
from runctl.storage.log_format import Commit, SegmentRecord, encode_commit
from runctl.storage.offline import read_log_file


def drop_fragment(fragment, epoch):
    return []


def duplicate_fragment(fragment, epoch):
    return [build_data_chunk([fragment], epoch)] * 2


def alter_fragment(fragment, epoch):
    payload = bytearray(fragment.payload or b"\0")
    payload[-1] ^= 1
    return [build_data_chunk([fragment._replace(payload=bytes(payload), crc32c=crc32c(payload))], epoch)]


def hide_under_loss(fragment, epoch):
    return [build_gap_chunk(Gap(fragment.start_tick, fragment.end_tick, GapReason.RING_OVERRUN), epoch)]


def hide_under_not_requested(fragment, epoch):
    return [build_gap_chunk(Gap(fragment.start_tick, fragment.end_tick, GapReason.NOT_REQUESTED), epoch)]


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
        if isinstance(record, SegmentRecord) and (record.segment_id.slot, record.segment_id.stream) == log:
            return replace(record, chunks=[part for chunk in record.chunks for part in mutate_chunk(chunk)])
        return record

    commits = [item for item in read_log_file(path) if isinstance(item, Commit)]
    write_log_file(path, [list(map(mutate_record, commit.records)) for commit in commits])
