"""The archiver: runs the tasks that the active controller assigns, and serves its files."""

import asyncio
import contextlib
import logging
import os
from itertools import islice

import psutil

from runctl.archive.disk import RateLimiter
from runctl.archive.file_server import FileServer
from runctl.archive.history_server import HistoryServer
from runctl.archive.repository import FileRepository
from runctl.archive.scrub import Scrubber
from runctl.archive.source import DataSource
from runctl.archive.transfers import Transfer
from runctl.archive.volume_probe import VolumeProbe
from runctl.frontend.clock import get_monotonic_time
from runctl.node.cell_client import CellClient, ControlPlaneClient
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.memory import retain_freed_memory
from runctl.protocol.archive import ArchiverReport, CheckArchiveVolume, CopyState, CopyTask, PollArchiver, WriteTask
from runctl.protocol.cells import CellDirectory
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

_MAX_CHANGES_PER_REPORT = 500
# The controller prefers other archivers while one reports an error.
_ERROR_LIFETIME_S = 60.0
_NICE_INCREMENT = 10
# The lowest best-effort level. In the idle class, a starved sync could hold up the file system's journal.
_IO_PRIORITY_LEVEL = 7


class Archiver:
    def __init__(self, repository: FileRepository, source: DataSource) -> None:
        self._repository = repository
        self._source = source
        self.volume_probe = VolumeProbe(repository.directory)
        self._limiter = RateLimiter(float("inf"))
        self._poll_lock = asyncio.Lock()
        self._session = ""
        self._task: WriteTask | CopyTask | None = None
        self._runner: asyncio.Task[None] | None = None
        self._verifier: asyncio.Task[None] | None = None
        self._verified_names: set[str] = set()
        self._error = ""
        self._error_expiry_time = 0.0

    async def handle_poll(self, _: Connection, poll: PollArchiver) -> ArchiverReport:
        try:
            return await self._execute_poll(poll)
        except OSError as error:
            raise RefusedError(f"cannot access the archive's volume: {error}") from error

    async def _execute_poll(self, poll: PollArchiver) -> ArchiverReport:
        repository = self._repository
        async with self._poll_lock:
            self._limiter.bytes_per_s = poll.max_bytes_per_s
            if poll.task:
                self._start_task(poll.task, poll.disk_capacity_bytes)
            for name in [*poll.delete_names, *poll.release_names]:
                try:
                    await repository.delete_copy(
                        name, is_released=name in poll.release_names, was_duplicate=name in poll.duplicate_names
                    )
                except OSError as error:
                    # The copy stays in the inventory, and must not keep the other orders from freeing space.
                    self._record_error(f"cannot delete {name}: {error}")
            for name in poll.rename_names:
                try:
                    await repository.rename_copy(name)
                except OSError as error:
                    self._record_error(f"cannot rename {name}: {error}")
            for file in poll.missing_files:
                try:
                    await repository.restore_manifest(file)
                except OSError as error:
                    self._record_error(f"cannot restore the manifest of {file.name}: {error}")
            for name in poll.publish_names:
                await repository.change_state(name, CopyState.STAGED, CopyState.PUBLISHED)
            if poll.verify_names and (self._verifier is None or self._verifier.done()):
                names = [name for name in poll.verify_names if name not in self._verified_names]
                self._verifier = asyncio.create_task(self._verify_copies(names))
            if self._runner:
                await asyncio.wait([self._runner], timeout=poll.task_wait_s)
            return self._build_report(poll)

    async def check_volume(self, _: Connection, _request: CheckArchiveVolume) -> None:
        try:
            self._repository.measure_space(None)
            await asyncio.to_thread(self._repository.check_release_log)
        except OSError as error:
            raise RefusedError(f"cannot access the archive's volume: {error}") from error

    def _start_task(self, task: WriteTask | CopyTask, disk_capacity_bytes: int | None) -> None:
        copy = self._repository.describe_copy(task.name)
        if self._task is None and (copy is None or copy.state is CopyState.DAMAGED):
            _, free_bytes = self._repository.measure_space(disk_capacity_bytes)
            self._task = task
            self._runner = asyncio.create_task(self._run_task(task, free_bytes))

    async def _run_task(self, task: WriteTask | CopyTask, free_bytes: int) -> None:
        transfer = Transfer(self._repository, self._source, self._limiter)
        try:
            await transfer.stage_file(task, free_bytes)
            self._record_error(str(transfer.read_error or ""))
        except Exception as error:
            # The controller assigns the work again, and reports the error as a condition.
            self._record_error(f"cannot write {task.name}: {error} ({type(error).__name__})")
        self._task = self._runner = None

    async def _verify_copies(self, names: list[str]) -> None:
        for name in names:
            if await Scrubber(self._repository).check_copy(name, RateLimiter(self._limiter.bytes_per_s)):
                self._verified_names.add(name)

    def _record_error(self, error: str) -> None:
        if error and error != self._error:
            logger.warning("%s", error)
        self._error, self._error_expiry_time = error, get_monotonic_time() + _ERROR_LIFETIME_S

    def _build_report(self, poll: PollArchiver) -> ArchiverReport:
        repository = self._repository
        capacity_bytes, free_bytes = repository.measure_space(poll.disk_capacity_bytes)
        is_reset = poll.session != self._session
        if is_reset:
            self._session = poll.session
            repository.changed_names = set(repository.copies)
        names = list(islice(repository.changed_names, _MAX_CHANGES_PER_REPORT))
        repository.changed_names.difference_update(names)
        verified_names, self._verified_names = [] if is_reset else sorted(self._verified_names), set()
        return ArchiverReport(
            is_reset=is_reset,
            changes={name: repository.describe_copy(name) for name in names},
            has_more_changes=bool(repository.changed_names),
            running_task=self._task,
            error=self._error if get_monotonic_time() < self._error_expiry_time else "",
            volume_error=self.volume_probe.error,
            directory=str(repository.directory),
            capacity_bytes=capacity_bytes,
            used_bytes=repository.used_bytes,
            free_bytes=free_bytes,
            verified_names=verified_names,
        )


async def run_daemon(context: NodeContext) -> None:
    # Threads inherit both priorities, so this precedes the first use of the executor.
    os.nice(_NICE_INCREMENT)
    psutil.Process().ionice(psutil.IOPRIO_CLASS_BE, _IO_PRIORITY_LEVEL)
    retain_freed_memory()
    await serve_archive(context)


async def serve_archive(context: NodeContext) -> None:
    repository = FileRepository(context.directory)
    repository.load_copies()
    scrubber = Scrubber(repository)
    controller_router = Router()
    link = ControllerLink(context, controller_router)
    peers = PeerPool(context.network)
    cells = CellClient(peers, context.spec)
    source = DataSource(ControlPlaneClient(link.call, cells), peers)
    controller_router.add(CellDirectory, lambda _, directory: cells.set_directory(directory))
    archiver = Archiver(repository, source)
    controller_router.add(PollArchiver, archiver.handle_poll)
    controller_router.add(CheckArchiveVolume, archiver.check_volume)
    HistoryServer(repository, scrubber).add_handlers(controller_router)
    listener = await context.network.listen(context.node.address, FileServer(repository, scrubber))
    with contextlib.closing(listener), contextlib.closing(peers):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(link.run())
            tasks.create_task(scrubber.run())
            tasks.create_task(archiver.volume_probe.run())
