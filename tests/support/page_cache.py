"""Linux's handling of a failed writeback: one sync reports it, and the pages stay readable until they are evicted."""

import errno
import os
import stat
from pathlib import Path


class FailingWriteback:
    """The first sync of a regular file that is not empty fails, and leaves zeros on its disk."""

    def __init__(self, monkeypatch):
        self.has_failed = False
        self._lost_ranges = {}
        monkeypatch.setattr(os, "fsync", self._sync_file)
        monkeypatch.setattr(os, "posix_fadvise", self._evict_pages)

    def lose_content(self, path):
        """Like a failure that another process's sync has reported."""
        self.has_failed = True
        self._lost_ranges[path.stat().st_ino] = os.open(path, os.O_WRONLY), path.stat().st_size

    def evict_all_pages(self):
        for inode in list(self._lost_ranges):
            self._evict_inode(inode)

    def _sync_file(self, descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISREG(status.st_mode) and status.st_size and not self.has_failed:
            self.lose_content(Path(f"/proc/self/fd/{descriptor}"))
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def _evict_pages(self, descriptor, *_):
        if (inode := os.fstat(descriptor).st_ino) in self._lost_ranges:
            self._evict_inode(inode)

    def _evict_inode(self, inode):
        descriptor, size_bytes = self._lost_ranges.pop(inode)
        os.write(descriptor, bytes(size_bytes))
        os.close(descriptor)
