"""Detects a volume that has become read-only, fails its syncs or hangs, even while the archiver has no task."""

import asyncio
import errno
import logging
import os
import tempfile
from pathlib import Path

from runctl.model.timing import DISK_CALL_TIMEOUT_S

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 2.0
# A lack of space, descriptors or memory says nothing about the stored copies.
_RESOURCE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class VolumeProbe:
    """Call `run` in a task."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # Why the latest synced write failed, or "".
        self.error = ""

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            timer = loop.call_later(DISK_CALL_TIMEOUT_S, self._set_error, f"a sync exceeds {DISK_CALL_TIMEOUT_S:g} s")
            try:
                await asyncio.to_thread(self._write_probe_file)
                self._set_error("")
            except OSError as error:
                self._set_error("" if error.errno in _RESOURCE_ERRORS else error.strerror or str(error))
            finally:
                timer.cancel()
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _write_probe_file(self) -> None:
        with tempfile.TemporaryFile(buffering=0, dir=self._directory) as file:
            file.write(b"\0")
            os.fsync(file.fileno())

    def _set_error(self, error: str) -> None:
        if error and error != self.error:
            logger.error("cannot write to %s: %s", self._directory, error)
        self.error = error
