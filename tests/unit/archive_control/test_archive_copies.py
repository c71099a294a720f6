import asyncio
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.archive_control.run.archivers import ArchiverPool, ArchiverView
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.copies import ABSENCE_TOLERANCE_S, CopyReconciler
from runctl.archive_control.run.health import ArchiveHealth
from runctl.archive_control.run.lookup import FileLookup
from runctl.archive_control.run.losses import ArchiveLossRecorder
from runctl.archive_control.run.requests import ReleaseService
from runctl.archive_control.run.tasks import TaskAssigner
from runctl.archive_control.span_history import SpanHistory
from runctl.etcd.keys import ARCHIVE_LOSSES, DIRECTIVES, LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction, build_prefix_range
from runctl.model.alarms import Alarm
from runctl.model.archive import ArchiveFile, FileRange, FileState, OffsiteCopy
from runctl.model.directives import Directives
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.model.ticks import to_ticks
from runctl.protocol.archive import CopyState, CopyTask, FileCopy, FileSelection, MarkFilesCopied, ReleaseArchiveFiles
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.work_queue import WorkQueue
from runctl.transport.connection import Router
from runctl.transport.errors import RefusedError
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop


def build_file(name, start_tick, end_tick):
    ranges = (FileRange(start_tick, end_tick, ((0, 0),)),)
    return ArchiveFile(
        name=name,
        stream=Stream.RAW,
        ranges=ranges,
        start_tick=start_tick,
        stop_tick=end_tick,
        size_bytes=1,
        sha256="a",
    )


FILE = build_file("first.hdf5", 0, 100)
# The event loop references tasks weakly, so the task of a discarded Surface would be garbage-collected while pending.
BACKGROUND_TASKS = set()


class Surface:
    """Three archivers that answer, with a replica_count of 2."""

    def __init__(self):
        servers = [ServerSpec(name=name, site="s", rack="r", host=name, roles=(NodeKind.ARCHIVER,)) for name in "abc"]
        spec, mirror = (
            ClusterSpec(name="test", servers=tuple(servers)),
            Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX)),
        )
        self.store = store = TermStore(mirror, 1, "controller")
        self.membership = membership = Membership(spec)
        self.router = Router()
        self.has_unrecorded_alert = False
        cells, clock = None, SimpleNamespace(get_confirmed_tick=lambda: 2**62)
        work = WorkQueue(time.monotonic)
        for task in map(asyncio.create_task, (mirror.run(), work.run())):
            BACKGROUND_TASKS.add(task)
            task.add_done_callback(BACKGROUND_TASKS.remove)
        self.catalogue = Catalogue(self.store)
        self.pool = pool = ArchiverPool(store, membership, cells, self.catalogue.unsettled_names)
        for member in membership.list_members(NodeKind.ARCHIVER):
            now = asyncio.get_running_loop().time()
            pool.views[member.node.name] = ArchiverView(
                member,
                now,
                report=SimpleNamespace(free_bytes=1, capacity_bytes=1, error="", volume_error=""),
                is_current=True,
                logged_release_names=set(),
            )
        self.views = list(pool.views.values())
        self.is_underground = AsyncMock(return_value=True)
        self.reconciler = CopyReconciler(store, membership, self.catalogue, pool, self.is_underground)
        self.reconciler.are_trims_known = self.reconciler.is_underground_readable = True
        self.losses = ArchiveLossRecorder(store, self.catalogue, pool, self.reconciler, work, mirror)
        self.assigner = TaskAssigner(pool, term=1)
        self.health = ArchiveHealth(store, membership, cells, pool, self.reconciler)
        lookup = FileLookup(self.catalogue, SpanHistory(mirror), pool, self.losses, work, self.reconciler.earlier_files)
        lookup.add_handlers(self.router)
        self.alerts = SimpleNamespace(
            may_have_unrecorded_alerts=lambda: self.has_unrecorded_alert, find_silent_holders=AsyncMock(return_value=[])
        )
        ReleaseService(store, membership, cells, clock, lookup, self.losses, self.alerts).add_handlers(self.router)

    async def report_copies(self, file, *states):
        for view, state in zip(self.views, states, strict=False):
            view.copies.pop(file.name, None)
            if state:
                view.copies[file.name] = FileCopy(file, state)
        self.catalogue.unsettled_names.add(file.name)
        await self.reconciler.reconcile_copies()
        await self.losses.reconcile_losses()

    async def commit_directives(self, directives):
        await self.store.commit(Transaction({}, {DIRECTIVES.prefix: DIRECTIVES.encode(directives)}))

    def list_loss_reasons(self):
        return [loss.reason for loss in self.store.mirror.get_view(ARCHIVE_LOSSES).values.values()]

    def trim_file(self, file):
        self.reconciler.trimmed_ticks[0, Stream.RAW] = file.end_tick
        del self.catalogue.untrimmed_files[file.name]

    async def read_stored_files(self):
        catalogue = Catalogue(self.store)
        await catalogue.load_files()
        return list(catalogue.files.values())


@run_in_loop
async def test_file_is_protected_only_by_two_published_copies_on_answering_archivers():
    surface = Surface()
    for second_state in (None, CopyState.STAGED, CopyState.DAMAGED):
        await surface.report_copies(FILE, CopyState.PUBLISHED, second_state)
        assert not surface.reconciler.is_protected(FILE)
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert surface.reconciler.is_protected(FILE)
    assert not surface.reconciler.is_protected(replace(FILE, sha256="b"))
    surface.views[1].is_current = False
    assert not surface.reconciler.is_protected(FILE)


@run_in_loop
async def test_staged_file_that_overlaps_the_archive_is_deleted():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.STAGED)
    await surface.report_copies(build_file("before_trim.hdf5", 90, 200), None, CopyState.STAGED)
    surface.trim_file(FILE)
    await surface.report_copies(build_file("after_trim.hdf5", 90, 200), None, CopyState.STAGED)
    assert await surface.read_stored_files() == [FILE]
    assert surface.views[0].publish_names == {FILE.name}
    assert surface.views[1].delete_names == {"before_trim.hdf5", "after_trim.hdf5"}


@run_in_loop
async def test_published_file_that_an_older_store_lacks_is_catalogued_again():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert await surface.read_stored_files() == [FILE]
    assert not surface.views[0].delete_names


@run_in_loop
async def test_file_without_copies_is_archived_again_only_if_it_is_untrimmed():
    for is_trimmed, expected_state in ((False, FileState.WITHDRAWN), (True, FileState.STORED)):
        surface = Surface()
        await surface.report_copies(FILE, CopyState.PUBLISHED)
        if is_trimmed:
            surface.trim_file(FILE)
        await surface.report_copies(FILE, CopyState.DAMAGED)
        assert surface.catalogue.files[FILE.name].state is expected_state
        assert surface.reconciler.at_risk_files == [FILE] * is_trimmed


@run_in_loop
async def test_copy_of_a_silent_archiver_is_replaced_after_the_tolerance_and_the_surplus_is_deleted():
    surface = Surface()
    surface.views[0].is_current = False
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert surface.reconciler.underreplicated_files == []
    surface.views[0].last_heartbeat_time -= ABSENCE_TOLERANCE_S
    await surface.reconciler.reconcile_copies()
    assert surface.reconciler.underreplicated_files == [FILE]

    await surface.report_copies(FILE, *[CopyState.PUBLISHED] * 3)
    assert not any(view.delete_names for view in surface.views)
    surface.views[0].is_current = True
    await surface.report_copies(FILE)
    for view in surface.views[:2]:
        assert not any(view.delete_names for view in surface.views)
        assert view.verify_names == {FILE.name}
        view.verified_names.add(FILE.name)
        await surface.reconciler.reconcile_copies()
    assert [len(view.delete_names) for view in surface.views] == [0, 0, 1]


@run_in_loop
async def test_copy_on_a_failed_volume_is_the_source_of_its_replacement_after_the_tolerance():
    surface = await create_surface_with_trimmed_file()
    failed_view = surface.views[0]
    failed_view.volume_error_time = asyncio.get_running_loop().time()
    await surface.report_copies(FILE)
    assert (surface.reconciler.shortages.unconfirmed_count, surface.reconciler.underreplicated_files) == (1, [])
    failed_view.volume_error_time -= ABSENCE_TOLERANCE_S
    await surface.reconciler.reconcile_copies()
    surface.assigner.assign_tasks(surface.reconciler.underreplicated_files, surface.reconciler.at_risk_files, 1)
    assert surface.views[2].task == CopyTask(FILE, failed_view.member.node.address)
    await surface.report_copies(FILE, *[CopyState.PUBLISHED] * 3)
    assert surface.reconciler.shortages.unconfirmed_count == 0


@run_in_loop
async def test_key_of_a_released_file_is_deleted_after_its_copies_and_its_underground_data():
    surface = Surface()
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.RELEASED)})
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert surface.views[0].release_names == {FILE.name}
    await surface.report_copies(FILE, None)
    assert len(await surface.read_stored_files()) == 1
    surface.trim_file(FILE)
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == []


@run_in_loop
async def test_drain_waits_while_only_draining_servers_hold_a_trimmed_file():
    surface = Surface()
    list_blockers = surface.reconciler.list_drain_blockers
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.trim_file(FILE)
    await surface.commit_directives(Directives(draining_servers=("a",)))
    assert list(list_blockers("a")) == ["it waits for 2 checked copies of 1 archive file on other archivers"]
    await surface.commit_directives(Directives(draining_servers=("a", "b")))
    assert list(list_blockers("a")) == ["it holds the only copy of 1 archive file"]


async def create_surface_with_trimmed_file():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.trim_file(FILE)
    return surface


@run_in_loop
async def test_ticks_are_pending_until_every_archiver_has_reported_no_copy():
    surface = await create_surface_with_trimmed_file()
    surface.views[1].is_current = False
    await surface.report_copies(FILE, None)
    assert surface.list_loss_reasons() == []
    surface.views[1].last_heartbeat_time -= ABSENCE_TOLERANCE_S
    await surface.report_copies(FILE)
    assert surface.list_loss_reasons() == [GapReason.PENDING]
    assert surface.losses.find_next_loss(0, Stream.RAW, 0) is None
    surface.views[1].is_current = True
    await surface.report_copies(FILE, None, None)
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]


@run_in_loop
async def test_loss_outlasts_a_link_cut_and_is_cancelled_by_an_intact_copy():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(FILE, None, None)
    for view in surface.views:
        view.is_current = False
    await surface.report_copies(FILE)
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]
    surface.views[0].is_current = True
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert surface.list_loss_reasons() == []


@run_in_loop
async def test_long_link_cut_is_reported_as_silence_and_not_as_missing_copies():
    surface = await create_surface_with_trimmed_file()
    for view in surface.views:
        view.is_current = False
        view.last_heartbeat_time -= ABSENCE_TOLERANCE_S
    await surface.report_copies(FILE)
    list_conditions = surface.health.list_conditions
    [cause] = [condition.cause for condition in list_conditions() if condition.health is Health.AT_RISK]
    assert cause.startswith("the archivers on a, b, c do not answer")


@run_in_loop
async def test_long_link_cut_records_no_loss():
    surface = await create_surface_with_trimmed_file()
    for view in surface.views:
        view.is_current, view.report = False, None
        view.last_heartbeat_time -= ABSENCE_TOLERANCE_S
    await surface.report_copies(FILE, None, None)
    assert surface.list_loss_reasons() == []


@run_in_loop
async def test_ticks_of_damaged_copies_are_pending_until_the_file_is_released():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(FILE, CopyState.DAMAGED, None)
    assert surface.list_loss_reasons() == [GapReason.PENDING]
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.RELEASED)})
    surface.trim_file(FILE)
    await surface.report_copies(FILE, None)
    assert await surface.read_stored_files() == []
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]


@run_in_loop
async def test_only_the_trimmed_ticks_of_a_destroyed_file_are_lost():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = 40
    await surface.report_copies(FILE, None, None)
    assert surface.losses.find_next_loss(0, Stream.RAW, 0) == Gap(0, 40, GapReason.STORAGE_LOST)
    assert surface.losses.find_next_loss(0, Stream.RAW, 40) is None
    assert surface.reconciler.at_risk_files == [FILE]


@run_in_loop
async def test_release_of_a_destroyed_file_keeps_its_untrimmed_ticks():
    surface = Surface()
    await surface.catalogue.load_files()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = 40
    await surface.report_copies(FILE, None, None)
    request = ReleaseArchiveFiles(selection=FileSelection(names=(FILE.name,)), reason="lost", operator="expert")
    await surface.router.dispatch_message(None, request)
    assert not surface.reconciler.is_protected(surface.catalogue.files[FILE.name])
    assert surface.catalogue.list_untrimmed_files() == []
    await surface.report_copies(FILE)
    assert surface.reconciler.at_risk_files == []
    assert surface.losses.find_next_loss(0, Stream.RAW, 0) == Gap(0, 40, GapReason.STORAGE_LOST)


@run_in_loop
async def test_new_controller_keeps_the_archive_alarms_until_its_first_pass():
    surface = Surface()
    conditions = [
        Condition(key=key, health=Health.HEALTHY, cause="cause", remedy="remedy")
        for key in ("archive_backlog", "archive_file_lost")
    ]
    puts = {ALARMS.build_key(item.key): ALARMS.encode(Alarm(condition=item, raised_time=0)) for item in conditions}
    await surface.store.commit(Transaction(dict.fromkeys(puts, 0), puts))
    list_conditions = surface.health.list_conditions
    assert list_conditions() == conditions
    surface.health.set_backlog(0, 0, 0)
    await surface.reconciler.reconcile_copies()
    assert list_conditions() == []


@run_in_loop
async def test_new_controller_keeps_a_shortage_that_is_part_of_a_rack_alarm():
    surface = Surface()
    shortage = Condition(key="archive_copy_unreachable", health=Health.AT_RISK, cause="cause", remedy="remedy")
    alarm = Alarm(condition=replace(shortage, key="rack_down/r", consequences=(shortage,)), raised_time=0)
    await surface.store.commit(Transaction({}, {ALARMS.build_key("rack_down/r"): ALARMS.encode(alarm)}))
    assert surface.health.list_conditions() == [shortage]


@pytest.mark.parametrize(("is_repair_first", "expected_name"), [(True, FILE.name), (False, "untrimmed.hdf5")])
@pytest.mark.parametrize("dump_numbers", [(), (1,)])
@run_in_loop
async def test_file_at_risk_is_copied_first_or_last(is_repair_first, expected_name, dump_numbers):
    surface = await create_surface_with_trimmed_file()
    surface.views[2].is_draining = True
    await surface.report_copies(FILE, CopyState.PUBLISHED, None)
    untrimmed_file = replace(build_file("untrimmed.hdf5", 100, 200), dump_numbers=dump_numbers)
    await surface.report_copies(untrimmed_file, CopyState.PUBLISHED)
    surface.assigner.is_repair_first = is_repair_first
    surface.assigner.assign_tasks(surface.reconciler.underreplicated_files, surface.reconciler.at_risk_files, 1)
    assert surface.views[1].task.name == expected_name


@pytest.mark.parametrize(
    ("dump_numbers", "is_closed", "unsaved_age_s", "expected"),
    [((1,), True, 0.1, math.inf), ((), True, 0.1, 1e6), ((1,), False, 0.1, 1e6), ((1,), True, 1.0, 1e6)],
)
@run_in_loop
async def test_only_a_dump_is_archived_without_a_rate_limit_and_only_while_capture_keeps_up(
    dump_numbers, is_closed, unsaved_age_s, expected
):
    surface = Surface()
    view = surface.views[0]
    store = SimpleNamespace(control=SimpleNamespace(dumps={2: SimpleNamespace(is_closed=is_closed)}))
    membership = SimpleNamespace(spec=surface.membership.spec, timing=SimpleNamespace(flush_interval_s=0.1))
    cells = SimpleNamespace(list_current_summaries=lambda: {0: SimpleNamespace(max_unsaved_age_s=unsaved_age_s)})
    view.assign_task(CopyTask(replace(FILE, dump_numbers=dump_numbers), None))
    assert ArchiverPool(store, membership, cells, set())._build_poll(view, "1.0").max_bytes_per_s == expected


@pytest.mark.parametrize("is_forced", [False, True])
@run_in_loop
async def test_dump_without_a_record_is_released_only_if_marked_or_forced(is_forced):
    surface, selection = Surface(), FileSelection((FILE.name,))
    await surface.catalogue.load_files()
    await surface.report_copies(replace(FILE, dump_numbers=(1,)), CopyState.PUBLISHED, CopyState.PUBLISHED)
    router = surface.router
    with pytest.raises(RefusedError, match="no off-site copy"):
        await router.dispatch_message(None, ReleaseArchiveFiles(selection, "admin", "test"))
    if not is_forced:
        await router.dispatch_message(None, MarkFilesCopied(selection, OffsiteCopy("tape 17", "admin", 0.0)))
    assert surface.catalogue.files[FILE.name].state is FileState.STORED
    await router.dispatch_message(None, ReleaseArchiveFiles(selection, "admin", "test", is_forced=is_forced))
    assert surface.catalogue.files[FILE.name].state is FileState.RELEASED


@run_in_loop
async def test_backlog_of_a_cell_that_no_longer_reports_is_kept():
    health = Surface().health
    health.set_backlog(1, 5000, to_ticks(86400))
    health.set_backlog(0, 0, 0)
    assert [condition.key for condition in health.list_conditions()] == ["archive_backlog"]


@run_in_loop
async def test_file_with_an_unreadable_copy_is_not_called_lost():
    surface = await create_surface_with_trimmed_file()
    surface.views[1].copies[FILE.name] = FileCopy(FILE, CopyState.DAMAGED, "Permission denied")
    await surface.report_copies(FILE, None)
    [condition] = surface.health.list_conditions()
    assert condition.key == "archive_copy_unreadable" and "on b, Permission denied" in condition.cause
    assert surface.list_loss_reasons() == [GapReason.PENDING]
    assert [list(view.missing_files) for view in surface.views] == [[FILE.name], [], [FILE.name]]


@pytest.mark.parametrize("is_silent", [False, True])
@run_in_loop
async def test_file_whose_copies_cannot_be_checked_is_released_only_if_forced(is_silent):
    surface = await create_surface_with_trimmed_file()
    await surface.catalogue.load_files()
    surface.trim_file(FILE)
    for view in surface.views[:2]:
        if is_silent:
            view.is_current, view.last_heartbeat_time = False, view.last_heartbeat_time - ABSENCE_TOLERANCE_S
        else:
            view.copies[FILE.name] = FileCopy(FILE, CopyState.DAMAGED, "Permission denied")
    await surface.report_copies(FILE)
    request = ReleaseArchiveFiles(FileSelection((FILE.name,)), "admin", "test")
    with pytest.raises(RefusedError, match="may be intact"):
        await surface.router.dispatch_message(None, request)
    assert surface.catalogue.files[FILE.name].state is FileState.STORED
    await surface.router.dispatch_message(None, replace(request, is_forced=True))
    assert surface.catalogue.files[FILE.name].state is FileState.WITHDRAWN
