"""Finds the published copies that are missing or no longer match their SHA-256."""

import asyncio
import logging

from runctl.archive.disk import RateLimiter, compute_sha256, sync_and_evict
from runctl.archive.repository import FileRepository
from runctl.protocol.archive import CopyState

logger = logging.getLogger(__name__)

_MIN_LISTING_INTERVAL_S = 2.0
_LISTED_FILES_PER_S = 1000
_SCRUB_INTERVAL_S = 86_400.0
_SCRUB_BYTES_PER_S = 20e6


class Scrubber:
    def __init__(self, repository: FileRepository) -> None:
        self._repository = repository
        self._running_checks: dict[str, asyncio.Task[bool]] = {}

    async def run(self) -> None:
        await asyncio.gather(self._watch_directory(), self._scrub_periodically())

    def start_check(self, name: str) -> asyncio.Task[bool]:
        """Check a suspect copy at full speed. The task's result says whether it is intact."""
        if name not in self._running_checks:
            self._running_checks[name] = asyncio.create_task(self._check_copy(name, None))
            self._running_checks[name].add_done_callback(lambda _: self._running_checks.pop(name))
        return self._running_checks[name]

    async def _check_copy(self, name: str, limiter: RateLimiter | None) -> bool:
        file = self._repository.get_published_file(name)
        if file is None:
            return False
        path = self._repository.get_path(name)
        try:
            await asyncio.to_thread(sync_and_evict, path)
            sha256 = await compute_sha256(path, limiter)
            await asyncio.to_thread(sync_and_evict, path)
            if sha256 == file.sha256:
                return True
            cause = "it does not match its SHA-256"
        except OSError as error:
            cause = str(error)
        # The copy may have been deleted or replaced in the meantime.
        if self._repository.get_published_file(name) is file:
            logger.error("the copy of %s is damaged: %s", name, cause)
            await self._repository.change_state(name, CopyState.PUBLISHED, CopyState.DAMAGED)
        return False

    async def _scrub_periodically(self) -> None:
        limiter = RateLimiter(_SCRUB_BYTES_PER_S)
        while True:
            for name in list(self._repository.copies):
                await self._check_copy(name, limiter)
            await asyncio.sleep(_SCRUB_INTERVAL_S)

    async def _watch_directory(self) -> None:
        """Check each copy that another program has modified or deleted."""
        verified_times = self._repository.verified_modification_times
        while True:
            expected_times = dict(verified_times)
            actual_times = await asyncio.to_thread(self._read_modification_times, list(expected_times))
            for name, expected_time in expected_times.items():
                if actual_times[name] != expected_time and await self.start_check(name) and name in verified_times:
                    verified_times[name] = actual_times[name]
            await asyncio.sleep(max(_MIN_LISTING_INTERVAL_S, len(expected_times) / _LISTED_FILES_PER_S))

    def _read_modification_times(self, names: list[str]) -> dict[str, int | None]:
        return {name: self._repository.read_modification_time(name) for name in names}
