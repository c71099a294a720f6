"""Finds the ticks of a trigger ID in the indexes of an archiver's files."""

import contextlib
import time
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.trigger_index import hash_trigger_id
from runctl.model.archive import ArchiveFile
from runctl.protocol.archive import FindTriggerTicks, TriggerTicks


def search_trigger_files(files: Iterable[tuple[Path, ArchiveFile]], request: FindTriggerTicks) -> TriggerTicks:
    """A file that cannot be read counts as not searched, so the caller reads its ticks from any copy."""
    reply, id_hash = TriggerTicks([], []), np.uint64(hash_trigger_id(request.trigger_id))
    deadline = time.monotonic() + request.timeout_s
    for path, file in sorted(files, key=lambda item: item[1].start_tick):
        if file.start_tick >= request.end_tick or time.monotonic() > deadline:
            break
        if file.stop_tick > request.start_tick:
            # h5py reports damaged metadata with many exception types.
            with contextlib.suppress(Exception), contextlib.closing(Hdf5Reader(path)) as reader:
                if (index := reader.read_trigger_index()) is not None:
                    reply.ticks += index["tick"][index["id_hash"] == id_hash].tolist()
                    reply.searched_ranges += file.ranges
    return reply
