"""Decides which priorities fit on the disk.

As the disk fills, runs are refused when only the dump reserve is left, and dumps when only the essential reserve is
left. No file can be deleted without a checkpoint, so preallocated reserve files hold one even if another program fills
the file system.

`disk_capacity_bytes` bounds all files together. Only checkpoints may use the second half of the essential reserve.
"""

import math
from dataclasses import dataclass

from runctl.protocol.storage import Priority

KIB = 2**10
MIB = 2**20
RESERVE_FILE_COUNT = 4


def clamp_size(size: int, min_size: int, max_size: int) -> int:
    return max(min_size, min(size, max_size))


@dataclass
class SpaceAccount:
    required_dump_reserve_bytes: int
    disk_capacity_bytes: int | None
    file_system_total_bytes: int = 0
    file_system_free_bytes: int = 0
    used_bytes: int = 0
    # An upper bound on the index files that are still to be written.
    pending_index_bytes: int = 0
    reserve_file_count: int = 0
    # A write failed with ENOSPC, and the file system has not had room to spare since.
    is_exhausted: bool = False
    min_priority: Priority = Priority.RUN
    # Some slots declare no rates, so `required_dump_reserve_bytes` is only a lower bound.
    is_dump_size_unknown: bool = False

    @property
    def capacity_bytes(self) -> int:
        return min(self.disk_capacity_bytes or self.file_system_total_bytes, self.file_system_total_bytes)

    @property
    def free_bytes(self) -> int:
        if self.is_exhausted:
            return 0
        return max(
            0, min(self.file_system_free_bytes, self.capacity_bytes - self.used_bytes - self.pending_index_bytes)
        )

    @property
    def dump_reserve_bytes(self) -> int:
        """At most half of the disk, so that an undersized disk still takes runs. Health reports the shortfall."""
        # The files of other programs do not count, or a shared file system that is half full would take no runs.
        usable_bytes = self.used_bytes + self.file_system_free_bytes if self.is_dump_size_unknown else 0
        return min(max(self.required_dump_reserve_bytes, usable_bytes // 2), self.capacity_bytes // 2)

    @property
    def essential_reserve_bytes(self) -> int:
        return clamp_size(self.capacity_bytes // 32, 128 * KIB, 256 * MIB)

    @property
    def max_file_bytes(self) -> int:
        """Space is freed in whole files, and a restart scans the last one."""
        return clamp_size(self.capacity_bytes // 32, 128 * KIB, 256 * MIB)

    @property
    def reserve_file_bytes(self) -> int:
        return clamp_size(self.capacity_bytes // 128, 64 * KIB, 2 * MIB)

    @property
    def has_room_for_dump(self) -> bool:
        """Whether the node would still take runs after its share of one dump, which is half of the required reserve."""
        return self.free_bytes > self._get_floor_bytes(Priority.RUN) + self.required_dump_reserve_bytes // 2

    def add_usage(self, byte_count: int) -> None:
        self.used_bytes += byte_count
        self.file_system_free_bytes -= byte_count
        self.update_min_priority()

    def update_min_priority(self) -> None:
        free_bytes, min_priority = self.free_bytes, Priority.ESSENTIAL
        for priority in (Priority.RUN, Priority.DUMP):
            # Readmission needs a margin, or writers would change copysets whenever one file is freed.
            margin_bytes = self.max_file_bytes if priority < self.min_priority else 0
            if free_bytes > self._get_floor_bytes(priority) + margin_bytes:
                min_priority = priority
                break
        self.min_priority = min_priority

    def _get_floor_bytes(self, priority: Priority) -> int:
        return self.essential_reserve_bytes + (self.dump_reserve_bytes if priority is Priority.RUN else 0)

    def compute_growth_limit(self) -> float:
        """Return how many more bytes leave half of the essential reserve free."""
        if not self.disk_capacity_bytes:
            return math.inf
        return self.disk_capacity_bytes - self.used_bytes - self.pending_index_bytes - self.essential_reserve_bytes // 2

    def compute_payload_limit(self, priority: Priority) -> float:
        """Return the most chunk data that a commit with an append of `priority` may have. It is -1 if none fits."""
        if priority is not Priority.ESSENTIAL:
            return self.free_bytes if priority >= self.min_priority else -1
        if not self.is_exhausted:
            return math.inf
        # The last reserve file is for the checkpoint without which no file can be deleted.
        return self.reserve_file_bytes // 2 if self.reserve_file_count > 0 else -1
