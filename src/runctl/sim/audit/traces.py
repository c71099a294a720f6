"""The ticks that writers have traced as saved."""

from collections import defaultdict
from pathlib import Path

from runctl.model.blocks import LogId
from runctl.model.identifiers import Stream
from runctl.readout.trace import SAVE_RECORD, TRACE_SUFFIX
from runctl.sim.audit.content import ContentRange, merge_content


def read_traces(directory: Path) -> list[tuple[LogId, list[ContentRange]]]:
    """Call this before the storage nodes are digested, so that the digests hold all that the result lists."""
    streams = {stream.code: stream for stream in Stream}
    saves: dict[LogId, list[ContentRange]] = defaultdict(list)
    for path in directory.glob("*" + TRACE_SUFFIX):
        data = path.read_bytes()
        complete_size = len(data) - len(data) % SAVE_RECORD.size
        for _, slot, stream_code, epoch, start_tick, end_tick in SAVE_RECORD.iter_unpack(data[:complete_size]):
            saves[slot, streams[stream_code]].append(ContentRange(start_tick, end_tick, None, epoch))
    return [(log_id, merge_content(content)) for log_id, content in saves.items()]
