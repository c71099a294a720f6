"""Reads the writers' traces of acknowledged saves while they grow."""

from contextlib import ExitStack, contextmanager

from tests.promise_check.data_formats import STREAM_CODES
from tests.promise_check.follower_epochs import SAVE_RECORD


class RawSaveReader:
    def __init__(self, files):
        self._buffers = {file: bytearray() for file in files}
        self._end_ticks = {}

    def count_slots_saved_beyond(self, tick):
        """Return how many slots have saved raw data beyond `tick` since the files were opened."""
        for file, buffer in self._buffers.items():
            buffer += file.read(1 << 20)
            size = len(buffer) - len(buffer) % SAVE_RECORD.size
            for _, slot, stream_code, _, _, end_tick in SAVE_RECORD.iter_unpack(buffer[:size]):
                if stream_code == STREAM_CODES["raw"]:
                    self._end_ticks[slot] = max(end_tick, self._end_ticks.get(slot, 0))
            del buffer[:size]
        return sum(end_tick > tick for end_tick in self._end_ticks.values())


@contextmanager
def open_raw_saves(trace_directory):
    """Yield a reader that starts after the last complete record of each trace in `trace_directory`."""
    with ExitStack() as stack:
        files = []
        for path in trace_directory.glob("*.saves"):
            files.append(file := stack.enter_context(path.open("rb", buffering=0)))
            file.seek(path.stat().st_size // SAVE_RECORD.size * SAVE_RECORD.size)
        yield RawSaveReader(files)
