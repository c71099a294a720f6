"""One server's disk: which bytes have been synced, and how it answers while it is slow, failing or full."""

import contextlib
import errno
import os
import stat
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from runctl.sim.host.disk_contents import iterate_data_files, measure_used_bytes
from runctl.sim.host.seccomp import DiskCall, DiskCallListener, DiskOperation

_BLOCK_BYTES = 4096
# struct statfs on 64-bit Linux: type, bsize, blocks, bfree, bavail, files, ffree, fsid, namelen, frsize, flags, spare.
_STATFS = struct.Struct("7q8x3q32x")


class DiskFault(NamedTuple):
    # The server's directory, or that of one of its daemons.
    directory: Path
    delay_s: float = 0.0
    is_failing: bool = False
    capacity_bytes: int | None = None
    bytes_per_s: float | None = None


class SimulatedDisk:
    def __init__(self, directory: Path) -> None:
        self.listener = DiskCallListener()
        self.faults: list[DiskFault] = []
        self._directory = directory
        # Keyed by inode, which a rename preserves.
        self._synced_lengths: dict[int, int] = {}
        # The files whose growth is refused when it is written. That of others is refused when it is synced.
        self._intercepted_inodes: set[int] = set()
        self._delayed_calls: list[tuple[DiskCall, float]] = []
        # By the directory of a fault: when that disk of limited rate has written the data of all the syncs so far.
        self._idle_times: defaultdict[Path, float] = defaultdict(float)

    def mark_all_synced(self, directory: Path) -> None:
        self._synced_lengths |= {status.st_ino: status.st_size for _, status in iterate_data_files(directory)}

    def drop_unsynced_writes(self) -> int:
        """Truncate every file to its length at its last sync, and return the number of bytes dropped."""
        dropped_bytes = 0
        for path, status in iterate_data_files(self._directory):
            synced_length = self._synced_lengths.get(status.st_ino, 0)
            if synced_length < status.st_size:
                os.truncate(path, synced_length)
                dropped_bytes += status.st_size - synced_length
        return dropped_bytes

    def serve_call(self) -> None:
        if call := self.listener.receive_call():
            self._answer_call(call, None)

    def retry_delayed_calls(self) -> float | None:
        """Answer the delayed calls that are due, and return the time until the next one may be."""
        calls, self._delayed_calls = self._delayed_calls, []
        for call, arrival_time in calls:
            if self.listener.is_call_waiting(call):
                self._answer_call(call, arrival_time)
        if not self._delayed_calls:
            return None
        now = time.monotonic()
        due_times = (arrival_time + fault.delay_s for _, arrival_time in self._delayed_calls for fault in self.faults)
        return min((due_time - now for due_time in due_times if due_time > now), default=0.0)

    def _answer_call(self, call: DiskCall, arrival_time: float | None) -> None:
        try:
            if call.operation is DiskOperation.SYNC:
                self._answer_sync(call, arrival_time)
            elif call.operation is DiskOperation.STATFS:
                self._answer_statfs(call)
            else:
                self._answer_write(call)
        except (OSError, OverflowError):
            # The caller has exited, or has passed an invalid argument, which the kernel will report.
            self.listener.allow_call(call)

    def _answer_sync(self, call: DiskCall, arrival_time: float | None) -> None:
        """`arrival_time` is when the data reaches the disk, or None for a new call."""
        link = f"/proc/{call.thread_id}/fd/{call.arguments[0]}"
        path, status = os.readlink(link), os.stat(link)
        length = status.st_size
        if path.endswith(".wal"):
            # etcd preallocates its write-ahead log, so the file offset marks the end of the data.
            with open(f"/proc/{call.thread_id}/fdinfo/{call.arguments[0]}", "rb", buffering=0) as information:
                length = int(information.read(64).split()[1])
        if arrival_time is None:
            arrival_time = self._schedule_transfer(path, max(0, length - self._synced_lengths.get(status.st_ino, 0)))
        for fault in self._select_faults(path):
            if time.monotonic() < arrival_time + fault.delay_s:
                self._delayed_calls.append((call, arrival_time))
                return
            if fault.is_failing:
                self.listener.complete_call(call, errno.EIO)
                return
            has_grown = stat.S_ISREG(status.st_mode) and length > self._synced_lengths.get(status.st_ino, 0)
            if has_grown and status.st_ino not in self._intercepted_inodes and not _has_space(fault, 1):
                self.listener.complete_call(call, errno.ENOSPC)
                return
        self._synced_lengths[status.st_ino] = length
        self._intercepted_inodes.discard(status.st_ino)
        self.listener.allow_call(call)

    def _schedule_transfer(self, path: str, byte_count: int) -> float:
        end_time = time.monotonic()
        for fault in self._select_faults(path):
            if fault.bytes_per_s:
                end_time = max(self._idle_times[fault.directory], end_time) + byte_count / fault.bytes_per_s
                self._idle_times[fault.directory] = end_time
        return end_time

    def _answer_write(self, call: DiskCall) -> None:
        link = f"/proc/{call.thread_id}/fd/{call.arguments[0]}"
        status = os.stat(link)
        if self.faults:
            growth_bytes = _read_end_offset(call) - status.st_size
            faults = self._select_faults(os.readlink(link))
            if growth_bytes > 0 and not all(_has_space(fault, growth_bytes) for fault in faults):
                self.listener.complete_call(call, errno.ENOSPC)
                return
        self._intercepted_inodes.add(status.st_ino)
        # The file may have been truncated, or may have the inode of a deleted one.
        self._synced_lengths[status.st_ino] = min(status.st_size, self._synced_lengths.get(status.st_ino, 0))
        self.listener.allow_call(call)

    def _answer_statfs(self, call: DiskCall) -> None:
        if self.faults:
            with _open_memory(call) as memory_fd:
                path = os.fsdecode(os.pread(memory_fd, 4096, call.arguments[0]).partition(b"\0")[0])
                for fault in self._select_faults(path):
                    if fault.capacity_bytes is not None:
                        free_count = max(0, fault.capacity_bytes - measure_used_bytes(fault.directory)) // _BLOCK_BYTES
                        block_counts = (max(1, fault.capacity_bytes // _BLOCK_BYTES), free_count, free_count)
                        # pwrite would be intercepted, and this process would wait for itself.
                        os.lseek(memory_fd, call.arguments[1], os.SEEK_SET)
                        os.write(memory_fd, _STATFS.pack(0, _BLOCK_BYTES, *block_counts, 0, 0, 255, _BLOCK_BYTES, 0))
                        self.listener.complete_call(call, 0)
                        return
        self.listener.allow_call(call)

    def _select_faults(self, path: str) -> list[DiskFault]:
        return [fault for fault in self.faults if Path(path).is_relative_to(fault.directory)]


def _has_space(fault: DiskFault, byte_count: int) -> bool:
    return fault.capacity_bytes is None or measure_used_bytes(fault.directory) + byte_count <= fault.capacity_bytes


def _read_end_offset(call: DiskCall) -> int:
    if call.operation is not DiskOperation.PWRITEV:
        # The length and the offset of pwrite, or the offset and the length of fallocate.
        return call.arguments[2] + call.arguments[3]
    with _open_memory(call) as memory_fd:
        vectors = os.pread(memory_fd, struct.calcsize("PN") * call.arguments[2], call.arguments[1])
    return call.arguments[3] + sum(int(length) for _, length in struct.iter_unpack("PN", vectors))


@contextlib.contextmanager
def _open_memory(call: DiskCall) -> Iterator[int]:
    with open(f"/proc/{call.thread_id}/mem", "r+b", buffering=0) as memory:
        yield memory.fileno()
