"""The epochs that a follower gets without an `end_tick` equal the export's, unless two writers' saves interleave.

Such a read is located by the writers, before the log has chosen among their copies. A fragment shows the highest epoch
up to it. Suppose that a standby with epoch 2 saves a tick that its owner, with epoch 1, has saved too, and that the log
keeps the owner's copy. The follower then sees epoch 2 for the owner's later ticks, where the export has 1. The writers'
traces of their acknowledged saves show where that can have happened, and between which epochs.
"""

import struct
from bisect import bisect_right
from functools import cache, partial
from itertools import accumulate

from tests.promise_check.data_formats import STREAM_CODES
from tests.promise_check.record import iterate_logs, list_calls

TRACE_DIRECTORY_VARIABLE = "RUNCTL_SAVE_TRACE_DIRECTORY"
# time, slot, stream code, epoch, start tick, end tick
SAVE_RECORD = struct.Struct("<dIIQQQ")


def read_saves(trace_directory, slots):
    """Return [slot, stream, start_tick, end_tick, epoch] for each acknowledged save of `slots`."""
    streams, saves = {code: stream for stream, code in STREAM_CODES.items()}, []
    for path in trace_directory.glob("*.saves"):
        for _, slot, stream_code, epoch, start_tick, end_tick in SAVE_RECORD.iter_unpack(path.read_bytes()):
            if slot in slots and stream_code in streams:
                saves.append([slot, streams[stream_code], start_tick, end_tick, epoch])
    return saves


def read_save_times(trace_directory, slots, ticks):
    """Return for each of `ticks` when all `slots` had saved reduced data beyond it, or None if one never did."""
    saves = {slot: [] for slot in slots}
    for path in trace_directory.glob("*.saves"):
        for save_time, slot, stream_code, _, _, end_tick in SAVE_RECORD.iter_unpack(path.read_bytes()):
            if stream_code == STREAM_CODES["reduced"]:
                saves[slot].append((save_time, end_tick))

    def find_save_time(tick):
        times = [min((time for time, end_tick in rows if end_tick > tick), default=None) for rows in saves.values()]
        return None if None in times else max(times)

    return list(map(find_save_time, ticks))


class LogSaves:
    def __init__(self, record, slot, stream):
        saves = sorted(save[2:] for save in record["saves"] if save[:2] == [slot, stream])
        self._start_ticks = [start_tick for start_tick, _, _ in saves]
        self._max_end_ticks = list(accumulate((end_tick for _, end_tick, _ in saves), max))
        self._saves = saves
        self._first_ticks = {epoch: start_tick for start_tick, _, epoch in reversed(saves)}

    def list_possible_epochs(self, tick):
        """Return the epochs that saved `tick`, and the higher ones that saved an earlier tick."""
        window = slice(bisect_right(self._max_end_ticks, tick), bisect_right(self._start_ticks, tick))
        # A fence can find ticks whose writer died before their acknowledgement, so no trace need have `tick`.
        min_epoch = min((epoch for _, end_tick, epoch in self._saves[window] if tick < end_tick), default=0)
        return [epoch for epoch, first_tick in self._first_ticks.items() if epoch >= min_epoch and first_tick <= tick]


def iterate_followed_epochs(record):
    """Yield the slot, stream, start tick, exported epoch and followed epoch of each fragment that has both."""
    exported_epochs = {
        (log["slot"], log["stream"], row[0]): row[2] for _, log in iterate_logs(record) for row in log["fragments"]
    }
    for slot in {slot for slot, _, _ in exported_epochs}:
        for call in list_calls(record, f"/slots/{slot}/log"):
            if "min_epoch" not in call["parameters"]:
                continue
            for row in (row for block in call["response"] for row in block["fragments"]):
                if (key := (slot, call["parameters"]["stream"], row[0])) in exported_epochs:
                    yield *key, exported_epochs[key], row[2]


def count_followed_epochs(record):
    are_equal = [exported == followed for *_, exported, followed in iterate_followed_epochs(record)]
    return {"equal": sum(are_equal), "different": len(are_equal) - sum(are_equal)}


def check_follower_epochs(record):
    get_saves = cache(partial(LogSaves, record))
    for slot, stream, tick, exported_epoch, followed_epoch in iterate_followed_epochs(record):
        if followed_epoch == exported_epoch:
            continue
        if followed_epoch not in get_saves(slot, stream).list_possible_epochs(tick):
            yield (
                f"the follower of slot={slot} stream={stream} has epoch={followed_epoch} at tick={tick}, the export "
                f"has epoch={exported_epoch}, and no save explains the difference"
            )
