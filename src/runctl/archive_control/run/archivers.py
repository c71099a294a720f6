"""What the active controller knows of each archiver. Copies are observed by polling, and are never stored in etcd."""

import asyncio
import itertools
import logging
import math
from collections import Counter
from dataclasses import dataclass, field

from runctl.model.archive import ArchiveFile
from runctl.model.identifiers import NodeKind
from runctl.model.timing import DISK_CALL_TIMEOUT_S, SCAN_INTERVAL_S
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.archive import ArchiverReport, CopyState, CopyTask, FileCopy, PollArchiver, WriteTask
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError, TransportError

logger = logging.getLogger(__name__)

# An archiver without a rate limit gets an order to publish, or a limit, within this time.
_UNLIMITED_POLL_INTERVAL_S = 0.1
_MAX_NAMES_PER_POLL = 50
# Capture is behind if a fragment has waited this much longer than the flush interval.
_MAX_CAPTURE_LAG_S = 0.5
# A task is overdue after this time plus that of its largest possible file, or of four copies, at its rate limit.
_MIN_TASK_TIMEOUT_S, _COPY_TIMEOUT_FACTOR = 5.0, 4
# An archiver counts as slow for this long after it has had an overdue task.
_SLOW_DURATION_S = 60.0
# For this long after the start of a term, a lookup of copies waits for the archivers that have sent no inventory.
_FIRST_INVENTORY_TIMEOUT_S = 2.0


@dataclass(eq=False)
class ArchiverView:
    member: Member
    # When the archiver last answered, or else when this term began.
    last_heartbeat_time: float
    # The last complete inventory. `report` is None until there is one.
    copies: dict[str, FileCopy] = field(default_factory=dict)
    report: ArchiverReport | None = None
    # Whether the archiver answers, and `copies` follows its disk.
    is_current: bool = False
    is_draining: bool = False
    # Why its latest poll failed. It refuses polls if it cannot access its volume.
    poll_error: TransportError | None = None
    # Since when it has reported a `volume_error`. It then gets no task, but its copies are still read.
    volume_error_time: float | None = None
    # The task that it runs, or that the next poll gives it.
    task: WriteTask | CopyTask | None = None
    is_task_sent: bool = True
    publish_names: set[str] = field(default_factory=set)
    delete_names: set[str] = field(default_factory=set)
    release_names: set[str] = field(default_factory=set)
    duplicate_names: set[str] = field(default_factory=set)
    rename_names: set[str] = field(default_factory=set)
    # The copies that it is to check before another archiver's is deleted, and those that have passed that check.
    verify_names: set[str] = field(default_factory=set)
    verified_names: set[str] = field(default_factory=set)
    # The files for the next polls' `missing_files`, oldest first.
    missing_files: dict[str, ArchiveFile] = field(default_factory=dict)
    # The files in its release log, or None until that has been read.
    logged_release_names: set[str] | None = None
    # The number of polls that have released copies. Each outdates `logged_release_names`.
    release_poll_count: int = 0
    order_added: Signal = field(default_factory=Signal)
    # Unlike `task`, these two outlast a failed poll.
    timed_task: WriteTask | CopyTask | None = None
    task_start_time: float = 0.0
    is_task_overdue: bool = False
    slow_end_time: float = 0.0

    @property
    def is_slow(self) -> bool:
        return asyncio.get_running_loop().time() < self.slow_end_time

    @property
    def free_bytes(self) -> int:
        return self.report.free_bytes if self.report else 0

    @property
    def has_failed_recently(self) -> bool:
        return bool(self.report and self.report.error)

    @property
    def is_writable(self) -> bool:
        return self.is_current and self.volume_error_time is None

    @property
    def has_failed_volume(self) -> bool:
        return self.volume_error_time is not None or isinstance(self.poll_error, RefusedError)

    def cancel_verification(self, name: str) -> None:
        self.verify_names.discard(name)
        self.verified_names.discard(name)

    def mark_slow(self) -> None:
        self.slow_end_time = asyncio.get_running_loop().time() + _SLOW_DURATION_S

    def has_intact_copy(self, file: ArchiveFile) -> bool:
        copy = self.copies.get(file.name)
        is_published = copy is not None and copy.state is CopyState.PUBLISHED and copy.file.sha256 == file.sha256
        return is_published and file.name not in self.delete_names

    def set_task(self, task: WriteTask | CopyTask | None) -> None:
        if task != self.timed_task:
            self.task_start_time, self.is_task_overdue = asyncio.get_running_loop().time(), False
        self.task = self.timed_task = task

    def assign_task(self, task: WriteTask | CopyTask) -> None:
        self.set_task(task)
        self.is_task_sent = False
        self.order_added.notify()

    def add_order(self, names: set[str], name: str) -> None:
        """Add `name` to `publish_names`, `delete_names`, `release_names` or `rename_names`."""
        if self.is_current and name not in names:
            names.add(name)
            self.order_added.notify()


@dataclass(eq=False)
class ArchiverPool:
    """Call `run` in a task."""

    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _unsettled_names: set[str]

    def __post_init__(self) -> None:
        self._session_numbers = itertools.count()
        self.views: dict[str, ArchiverView] = {}
        self.changed = Signal()
        self._inventory_received = Broadcast()
        self._inventory_deadline = asyncio.get_running_loop().time() + _FIRST_INVENTORY_TIMEOUT_S
        # For each file that lacks a copy, the number of CopyTasks that it has had.
        self.copy_attempt_counts: Counter[str] = Counter()
        # The limit for all archivers together.
        self.max_bytes_per_s = 1e6
        # The limit of an archiver that runs a CopyTask is at least this.
        self.min_copy_bytes_per_s = 0.0

    def list_holders(self, file: ArchiveFile) -> list[ArchiverView]:
        """Return the archivers, current or not, whose last inventory has an intact copy of `file`."""
        return [view for view in self.views.values() if view.has_intact_copy(file)]

    def list_members(self) -> list[Member]:
        """Return the configuration's archivers, except those that an operator has declared lost."""
        members, lost_nodes = self._membership.list_members(NodeKind.ARCHIVER), self._store.directives.lost_nodes
        return [member for member in members if member.node.name not in lost_nodes]

    def has_all_inventories(self) -> bool:
        members = self.list_members()
        return all(member.node.name in self.views and self.views[member.node.name].report for member in members)

    async def wait_for_first_inventories(self) -> None:
        timeout_s = self._inventory_deadline - asyncio.get_running_loop().time()
        await self._inventory_received.wait_until(self.has_all_inventories, timeout_s)

    def list_loading_servers(self) -> list[str]:
        """Return the servers whose archivers are reachable and have not failed, but have yet to send an inventory."""
        views = [self.views.get(member.node.name) or ArchiverView(member, 0.0) for member in self.list_members()]
        return [
            view.member.node.server.name
            for view in views
            if view.member.is_reachable and not (view.report or view.poll_error)
        ]

    def list_available_views(self) -> list[ArchiverView]:
        """Return the archivers that may get tasks."""
        return [view for view in self.views.values() if view.is_writable and not view.is_draining]

    def mark_overdue_tasks(self) -> None:
        now = asyncio.get_running_loop().time()
        for view in self.views.values():
            if task := view.task:
                byte_count = (
                    task.max_bytes if isinstance(task, WriteTask) else _COPY_TIMEOUT_FACTOR * task.file.size_bytes
                )
                if now - view.task_start_time > _MIN_TASK_TIMEOUT_S + byte_count / self._compute_task_rate():
                    view.is_task_overdue = True
                    view.mark_slow()

    def list_awaited_tasks(self) -> list[WriteTask | CopyTask]:
        """Return the running tasks whose work is not given to another archiver as well.

        A trim stops at the first tick that lacks its copies, so one slow disk would stop all trims. But if too few
        archivers are fast, the cause is a common one, and repeated work would only add to it.
        """
        fast_count = sum(not view.is_slow for view in self.list_available_views())
        can_repeat = fast_count >= self._membership.spec.replica_count
        return [view.task for view in self.views.values() if view.task and not (view.is_task_overdue and can_repeat)]

    async def run(self) -> None:
        replica_count = self._membership.spec.replica_count
        async with asyncio.TaskGroup() as group:
            while True:
                if replica_count != (replica_count := self._membership.spec.replica_count):
                    self._unsettled_names.update(*(view.copies for view in self.views.values()))
                for member in self.list_members():
                    if member.node.name not in self.views:
                        view = self.views[member.node.name] = ArchiverView(member, asyncio.get_running_loop().time())
                        group.create_task(self._follow_archiver(view))
                for view in self.views.values():
                    if view.is_draining != (view.member.node.server.name in self._store.directives.draining_servers):
                        view.is_draining = not view.is_draining
                        self._unsettled_names.update(view.copies)
                await asyncio.sleep(SCAN_INTERVAL_S)

    async def _follow_archiver(self, view: ArchiverView) -> None:
        while self._is_declared(view):
            if view.member.connection and view.member.is_reachable:
                try:
                    await self._run_session(view, view.member.connection)
                except TransportError as error:
                    logger.info("%s stopped answering: %s", view.member.node.name, error)
                    view.poll_error = error
                view.is_current, view.task, view.is_task_sent = False, None, True
                for names in (view.publish_names, view.delete_names, view.release_names, view.missing_files):
                    names.clear()
                view.verify_names, view.verified_names, view.rename_names = set(), set(), set()
                self._unsettled_names.update(view.copies)
            await asyncio.sleep(SCAN_INTERVAL_S)
        del self.views[view.member.node.name]
        self._unsettled_names.update(view.copies)

    def _is_declared(self, view: ArchiverView) -> bool:
        return view.member in self.list_members()

    async def _run_session(self, view: ArchiverView, connection: Connection) -> None:
        session = f"{self._store.term}.{next(self._session_numbers)}"
        copies: dict[str, FileCopy] = {}
        while self._is_declared(view):
            poll = self._build_poll(view, session)
            view.is_task_sent = True
            report = await connection.call(poll, DISK_CALL_TIMEOUT_S)
            view.last_heartbeat_time, view.poll_error = asyncio.get_running_loop().time(), None
            if bool(report.volume_error) != (view.volume_error_time is not None):
                view.volume_error_time = view.last_heartbeat_time if report.volume_error else None
                self._unsettled_names.update(view.copies)
            view.publish_names.difference_update(poll.publish_names)
            view.delete_names.difference_update(poll.delete_names)
            view.release_names.difference_update(poll.release_names)
            view.duplicate_names.difference_update(poll.release_names)
            view.rename_names.difference_update(poll.rename_names)
            if poll.release_names:
                view.logged_release_names, view.release_poll_count = None, view.release_poll_count + 1
            view.verified_names.update(view.verify_names.intersection(report.verified_names))
            view.verify_names.difference_update(report.verified_names)
            for file in poll.missing_files:
                del view.missing_files[file.name]
            if report.is_reset:
                copies, view.is_current = {}, False
            for name, copy in report.changes.items():
                if copy:
                    copies[name] = copy
                else:
                    copies.pop(name, None)
                view.cancel_verification(name)
            self._unsettled_names.update(report.changes)
            if report.has_more_changes:
                continue
            if not view.is_current:
                self._unsettled_names.update(view.copies, copies)
            if report.changes or not view.is_current or view.task != report.running_task:
                self.changed.notify()
            view.copies, view.report, view.is_current = copies, report, True
            self._inventory_received.notify()
            if view.is_task_sent:
                view.set_task(report.running_task)
            if not (view.task or view.delete_names or view.release_names):
                await view.order_added.wait(SCAN_INTERVAL_S)

    def _can_lift_rate_limit(self) -> bool:
        """A dump is archived at full speed only while no dump is being captured and no slot is behind."""
        is_dump_open = any(not dump.is_closed for dump in self._store.control.dumps.values())
        if self._membership.spec.archive.max_bytes_per_s or is_dump_open:
            return False
        max_age_s = self._membership.timing.flush_interval_s + _MAX_CAPTURE_LAG_S
        ages_s = [summary.max_unsaved_age_s for summary in self._cells.list_current_summaries().values()]
        return sum(age_s is not None and age_s <= max_age_s for age_s in ages_s) == len(self._membership.spec.cells)

    def _compute_task_rate(self) -> float:
        return self.max_bytes_per_s / max(1, sum(view.task is not None for view in self.views.values()))

    def _build_poll(self, view: ArchiverView, session: str) -> PollArchiver:
        min_bytes_per_s = self.min_copy_bytes_per_s if isinstance(view.task, CopyTask) else 0.0
        interval_s = SCAN_INTERVAL_S
        if view.task and view.task.dump_numbers and self._can_lift_rate_limit():
            min_bytes_per_s, interval_s = math.inf, _UNLIMITED_POLL_INTERVAL_S
        return PollArchiver(
            session=session,
            max_bytes_per_s=max(min_bytes_per_s, self._compute_task_rate()),
            disk_capacity_bytes=view.member.node.server.disk_capacity_bytes,
            task_wait_s=0.0 if view.publish_names else interval_s,
            task=None if view.is_task_sent else view.task,
            publish_names=sorted(view.publish_names),
            delete_names=sorted(view.delete_names)[:_MAX_NAMES_PER_POLL],
            release_names=sorted(view.release_names)[:_MAX_NAMES_PER_POLL],
            duplicate_names=sorted(view.duplicate_names),
            rename_names=sorted(view.rename_names)[:_MAX_NAMES_PER_POLL],
            verify_names=sorted(view.verify_names)[:_MAX_NAMES_PER_POLL],
            missing_files=list(itertools.islice(view.missing_files.values(), _MAX_NAMES_PER_POLL)),
        )
