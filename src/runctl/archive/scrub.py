"""Finds the copies that have vanished, have returned, or no longer match their SHA-256.

Only a complete read with another SHA-256 proves damage. After an I/O error, the check is repeated.
"""

import asyncio
import logging

from runctl.archive.disk import RateLimiter, compute_sha256, evict_from_page_cache
from runctl.archive.repository import FileRepository
from runctl.protocol.archive import CopyState, FileCopy

logger = logging.getLogger(__name__)

_MIN_LISTING_INTERVAL_S = 2.0
_LISTED_FILES_PER_S = 1000
_SCRUB_INTERVAL_S = 86_400.0
_SCRUB_BYTES_PER_S = 20e6
# The checks that are repeated after an error take at most this fraction of the time.
_RETRY_TIME_FRACTION = 0.1


class Scrubber:
    def __init__(self, repository: FileRepository) -> None:
        self._repository = repository
        self._running_checks: dict[str, asyncio.Task[bool]] = {}

    async def run(self) -> None:
        await asyncio.gather(self._watch_directory(), self._retry_failed_checks(), self._scrub_periodically())

    def start_check(self, name: str) -> asyncio.Task[bool]:
        """Check a suspect copy at full speed. The task's result says whether it is intact."""
        if name not in self._running_checks:
            self._running_checks[name] = asyncio.create_task(self.check_copy(name, None))
            self._running_checks[name].add_done_callback(lambda _: self._running_checks.pop(name))
        return self._running_checks[name]

    async def check_copy(self, name: str, limiter: RateLimiter | None) -> bool:
        repository = self._repository
        copy = repository.copies.get(name)
        if copy is None or copy.state is CopyState.STAGED:
            return False

        def is_unchanged() -> bool:
            """The copy may have been deleted, renamed or replaced during the check."""
            current = repository.copies.get(name)
            return current is not None and current.file is copy.file and current.state is copy.state

        path = repository.get_path(name, copy.state)
        try:
            modification_time = await asyncio.to_thread(repository.read_modification_time, name, copy.state)
            await asyncio.to_thread(evict_from_page_cache, path)
            is_intact = await compute_sha256(path, limiter) == copy.file.sha256
            await asyncio.to_thread(evict_from_page_cache, path)
            if not is_unchanged():
                return False
            if not is_intact:
                logger.error("the copy of %s is damaged: it does not match its SHA-256", name)
            await repository.record_check(copy, is_intact, modification_time)
            return is_intact
        except FileNotFoundError:
            if is_unchanged():
                logger.error("the copy of %s has vanished", name)
                repository.forget_vanished_copy(name)
        except OSError as error:
            if is_unchanged():
                repository.set_read_error(name, str(error))
        return False

    async def _scrub_periodically(self) -> None:
        limiter, copies = RateLimiter(_SCRUB_BYTES_PER_S), self._repository.copies
        while True:
            # Damaged copies come first: a read can be wrong once, and runctl 0.3.0 renamed a copy after any error.
            damaged_names = {name for name, copy in copies.items() if copy.state is CopyState.DAMAGED}
            # A pass can outlast the process, so the least recently checked copies come next.
            names = await asyncio.to_thread(
                _sort_by_check_time, self._repository, [name for name in copies if name not in damaged_names]
            )
            for name in [*damaged_names, *names]:
                await self.check_copy(name, limiter)
            await asyncio.sleep(_SCRUB_INTERVAL_S)

    async def _retry_failed_checks(self) -> None:
        loop, read_errors = asyncio.get_running_loop(), self._repository.read_errors
        while True:
            failed_duration_s = 0.0
            for name in list(read_errors):
                start_time = loop.time()
                await self.start_check(name)
                if name in read_errors:
                    failed_duration_s += loop.time() - start_time
            await asyncio.sleep(max(_MIN_LISTING_INTERVAL_S, failed_duration_s / _RETRY_TIME_FRACTION))

    async def _watch_directory(self) -> None:
        """Check each copy that another program has modified or deleted, and add those that have returned."""
        repository = self._repository
        while True:
            try:
                await repository.load_returned_copies()
            except OSError as error:
                logger.warning("cannot list the copies in %s: %s", repository.directory, error)
            copies = [copy for copy in repository.copies.values() if copy.state is not CopyState.STAGED]
            for name, actual_time, is_resized in await asyncio.to_thread(self._read_file_states, copies):
                is_changed = is_resized or actual_time != repository.verified_modification_times.get(name)
                if is_changed and name not in repository.read_errors:
                    await self.start_check(name)
            await asyncio.sleep(max(_MIN_LISTING_INTERVAL_S, len(copies) / _LISTED_FILES_PER_S))

    def _read_file_states(self, copies: list[FileCopy]) -> list[tuple[str, int | None, bool]]:
        """Return each name and modification time, and whether a copy that counts as intact has another size."""
        repository = self._repository
        return [
            (
                copy.file.name,
                repository.read_modification_time(copy.file.name, copy.state),
                copy.state is CopyState.PUBLISHED and not repository.has_recorded_size(copy),
            )
            for copy in copies
        ]


def _sort_by_check_time(repository: FileRepository, names: list[str]) -> list[str]:
    return sorted(names, key=repository.read_check_time)
