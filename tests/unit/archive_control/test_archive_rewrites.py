"""Files that share ticks are rewritten, until each tick is in one file and no fragment has been lost."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.archive_control.run.overlaps import OverlapResolver
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import (
    FileState,
    OffsiteCopy,
    build_rewritten_name,
    compress_losses,
    get_creation_order,
    is_rewritten_name,
    iterate_log_ranges,
)
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import Stream
from runctl.protocol.archive import (
    CopyState,
    FileCopy,
    FileSelection,
    GetArchiveFiles,
    LocateArchivedTick,
    MarkFilesCopied,
    ReleaseArchiveFiles,
)
from runctl.protocol.archive_history import FileLosses, ReleaseLogPage
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface, build_file
from tests.unit.archive_control.test_archive_recovery import add_copies, start_recovery
from tests.unit.archive_control.test_disproved_losses import cancel_losses

# A file's records are a string with one character per tick: one of these, or FRAGMENT. Spaces precede the file.
GAP_REASONS = {"x": GapReason.RING_OVERRUN, "-": GapReason.NOT_REQUESTED}
FRAGMENT = "F"


class RewritingSurface(Surface):
    def __init__(self):
        super().__init__()
        self.catalogue.loaded.set()
        self.reconciler.trimmed_ticks[0, Stream.RAW] = 1000
        self.records, self.decayed_names = {}, set()
        self.membership.call_member = self._read_file_losses
        self.resolver = OverlapResolver(self.store, self.membership, self.catalogue, self.pool, self.reconciler)
        for view in self.views:
            view.report.free_bytes, view.report.directory = 2**30, "files"

    def list_gaps(self, name):
        records = enumerate(self.records[name])
        return [
            LogGap(0, Stream.RAW, Gap(tick, tick + 1, GAP_REASONS[code]))
            for tick, code in records
            if code in GAP_REASONS
        ]

    async def _read_file_losses(self, _node, request, _timeout_s):
        if request.needs_check and request.name in self.decayed_names:
            raise RefusedError("its content does not match")
        return FileLosses(self.list_gaps(request.name))

    def create_file(self, records, name=None):
        name = name or f"run000001_raw_0001-{len(self.records):06d}.hdf5"
        self.records[name] = records
        ticks = [tick for tick, code in enumerate(records) if code not in " -"] or [len(records), len(records) - 1]
        file = build_file(name, records.count(" "), len(records))
        return replace(file, start_tick=ticks[0], stop_tick=ticks[-1] + 1)

    async def add_listed_files(self, *all_records):
        files = list(map(self.create_file, all_records))
        for file in files:
            await self.catalogue.commit_files({file.name: file})
            add_copies(self, file)
        return files

    def stage_rewrite(self, view):
        task, [part] = view.task, view.task.ranges
        codes = {
            tick: self.records[source.name][tick]
            for source in task.sources
            for _, _, start_tick, end_tick in iterate_log_ranges(task.stream, source.ranges)
            for tick in range(start_tick, end_tick)
        }
        assert sorted(codes) == list(range(part.start_tick, part.end_tick))
        file = self.create_file("".join(codes.get(tick, " ") for tick in range(part.end_tick)), task.name)
        view.copies[file.name], view.task = FileCopy(file, CopyState.STAGED), None
        self.catalogue.unsettled_names.add(file.name)
        return file

    async def run_passes(self, pass_count=30):
        for _ in range(pass_count):
            self.catalogue.untrimmed_files.clear()
            await cancel_losses(self)
            await self.reconciler.reconcile_copies()
            for view in self.views:
                for name in view.delete_names:
                    del view.copies[name]
                for name in view.publish_names:
                    for holder in (view, self.views[self.views.index(view) - 1]):
                        holder.copies[name] = FileCopy(view.copies[name].file, CopyState.PUBLISHED)
                view.delete_names, view.publish_names = set(), set()
                if view.task:
                    self.stage_rewrite(view)
            await self.resolver.resolve_overlaps()

    def list_stored_records(self):
        """Return the records of the files that have a copy, each of which must be listed."""
        names = {name for view in self.views for name in view.copies}
        assert {name: file.state for name, file in self.catalogue.files.items()} == dict.fromkeys(
            names, FileState.STORED
        )
        return sorted((self.records[name] for name in names), key=len)


@pytest.mark.parametrize(
    ("all_records", "expected"),
    [
        (["FFFxF", "FFxxxxxF"], ["FFFxFxxF"]),
        (["FFxF", "FFFx"], ["FFFF"]),
        (["FFFF", "  FFFF"], ["FF", "  FFFF"]),
        (["FFFFFF", "  xF"], ["FF", "  FF", "    FF"]),
        # The file of a new installation starts with `not_requested` records, which the earlier file overrides.
        (["--FF", "------FF"], ["--FF", "------FF"]),
    ],
)
@run_in_loop
async def test_files_that_share_ticks_are_replaced(all_records, expected):
    surface = RewritingSurface()
    await surface.add_listed_files(*all_records)
    await surface.run_passes()
    assert surface.list_stored_records() == expected


@run_in_loop
async def test_no_fragment_is_in_two_listed_files_after_a_cancelled_loss():
    surface, loss = RewritingSurface(), Gap(2, 7, GapReason.RING_OVERRUN)
    returned = surface.create_file("FFFxF")
    await surface.add_listed_files("FFxxxxxF")
    await surface.store.commit(Transaction({}, {LOSSES.build_key(0, Stream.RAW, loss.start_tick): LOSSES.encode(loss)}))
    add_copies(surface, returned)
    await surface.run_passes()
    assert await cancel_losses(surface) == [(3, 4), (5, 7)]
    assert surface.list_stored_records() == ["FFFxFxxF"]


FILE_RECORDS = st.builds(
    lambda offset, codes: " " * offset + codes, st.integers(0, 6), st.text("FFx-", min_size=1, max_size=8)
)


def list_fragment_ticks(all_records):
    return sorted(tick for records in all_records for tick, code in enumerate(records) if code == FRAGMENT)


@settings(max_examples=150, deadline=None)
@given(st.lists(FILE_RECORDS, min_size=2, max_size=4))
@example(["   FxFx", "    Fx-", "    FF"])
@example(["FFFFxF", "   FF-F", "     -F"])
def test_each_fragment_ends_in_exactly_one_file(all_records):
    @run_in_loop
    async def resolve_overlaps():
        surface = RewritingSurface()
        await surface.add_listed_files(*all_records)
        await surface.run_passes()
        assert await surface.catalogue.list_conflicting_files() == []
        assert list_fragment_ticks(surface.list_stored_records()) == sorted(set(list_fragment_ticks(all_records)))

    resolve_overlaps()


@pytest.mark.parametrize(("records", "expected"), [("FFxF", "FFxF"), ("FF-F", "FFFF")])
@run_in_loop
async def test_replaced_file_is_deleted_once_listed_files_have_its_fragments(records, expected):
    surface = RewritingSurface()
    replaced = surface.create_file(expected)
    await surface.add_listed_files(records)
    await surface.report_copies(replaced, None, None, CopyState.PUBLISHED)
    assert replaced.name not in surface.catalogue.files
    await surface.run_passes()
    assert surface.list_stored_records() == [expected]


@pytest.mark.parametrize(("records", "is_deleted"), [("F-FF", True), ("FxFF", False)])
@run_in_loop
async def test_damaged_replaced_file_stays_only_where_it_may_have_lost_fragments(records, is_deleted):
    surface = RewritingSurface()
    replaced = surface.create_file("FFFF")
    await surface.add_listed_files(records)
    await surface.report_copies(replaced, None, None, CopyState.DAMAGED)
    await surface.run_passes()
    assert (replaced.name not in surface.views[2].copies) == is_deleted


@pytest.mark.parametrize(("released_records", "is_deleted"), [("FFFF", True), ("FxFF", False)])
@run_in_loop
async def test_file_is_deleted_if_its_released_replacement_had_all_its_fragments(released_records, is_deleted):
    surface = RewritingSurface()
    replaced, released = surface.create_file("FFFF"), surface.create_file(released_records)
    record = replace(released, losses=compress_losses(surface.list_gaps(released.name)))
    surface.reconciler.releases.add_files([record])
    surface.reconciler.releases.logged_files[record.name] = record
    await surface.report_copies(replaced, CopyState.PUBLISHED)
    await surface.run_passes()
    assert (replaced.name not in surface.views[0].copies) == is_deleted


@pytest.mark.parametrize("fault", ["untrimmed", "one_copy", "decayed"])
@run_in_loop
async def test_replaced_file_stays_unless_its_replacement_is_safe(fault):
    surface = RewritingSurface()
    replaced, replacement = await surface.add_listed_files("FFFF", "FFFF")
    if fault == "untrimmed":
        surface.reconciler.trimmed_ticks[0, Stream.RAW] = 2
    elif fault == "one_copy":
        del surface.views[1].copies[replacement.name]
    else:
        surface.decayed_names.add(replacement.name)
    await surface.run_passes(3)
    assert surface.list_stored_records() == ["FFFF", "FFFF"] and surface.catalogue.files[replaced.name] == replaced


@run_in_loop
async def test_loss_of_a_rewritten_file_loses_nothing_while_its_sources_are_listed():
    surface = RewritingSurface()
    await surface.add_listed_files("FFFx", "FxFF")
    await surface.resolver.resolve_overlaps()
    file = surface.stage_rewrite(surface.views[0])
    await surface.reconciler.reconcile_copies()
    assert file.name in surface.catalogue.files and surface.catalogue.locate_tick(0, Stream.RAW, 0)[0] != file
    surface.views[0].publish_names.clear()
    await surface.report_copies(file, None)
    assert surface.list_loss_reasons() == []
    await surface.run_passes()
    assert surface.list_stored_records() == ["FFFF"]


@pytest.mark.parametrize("has_scanned", [False, True])
@run_in_loop
async def test_files_that_share_ticks_are_flagged_and_released_only_together_and_by_force(has_scanned):
    surface = RewritingSurface()
    if has_scanned:
        await surface.catalogue.find_conflicts()
    names = tuple(file.name for file in await surface.add_listed_files("FFFF", "FxxxF"))
    listing = await surface.router.dispatch_message(None, GetArchiveFiles())
    assert [location.overlapping_files for location in listing.files] == [[names[1]], [names[0]]]

    async def release_files(names, is_forced):
        request = ReleaseArchiveFiles(FileSelection(names), "admin", "test", is_forced=is_forced)
        return (await surface.router.dispatch_message(None, request)).released

    for selected_names, is_forced in ((names[:1], False), (names[:1], True), (names, False)):
        with pytest.raises(RefusedError, match="shares ticks"):
            await release_files(selected_names, is_forced)
    assert len(await release_files(names, is_forced=True)) == 2


@given(st.lists(st.tuples(st.integers(1, 9999), st.integers(1, 999_999)), min_size=1, max_size=20))
def test_each_rewritten_name_follows_its_source_and_stays_short(terms_and_sequence_numbers):
    name = "dump000001_raw_0500-000007-1800000000_0123abcd.hdf5"
    assert not is_rewritten_name(name)
    for term, sequence_number in terms_and_sequence_numbers:
        source_name, name = name, build_rewritten_name(name, term, sequence_number)
        assert is_rewritten_name(name) and get_creation_order(name) > get_creation_order(source_name)
        assert len(name) < 80


async def create_surface_with_cancelled_loss(returned_records, listed_records):
    """Return the surface after the returned file is listed, and before any rewrite."""
    surface, loss = RewritingSurface(), Gap(1, 3, GapReason.RING_OVERRUN)
    returned = surface.create_file(returned_records)
    [listed] = await surface.add_listed_files(listed_records)
    await surface.store.commit(Transaction({}, {LOSSES.build_key(0, Stream.RAW, loss.start_tick): LOSSES.encode(loss)}))
    add_copies(surface, returned)
    await surface.reconciler.reconcile_copies()
    assert await cancel_losses(surface) == []
    return surface, surface.catalogue.files[returned.name], listed


@pytest.mark.parametrize("is_released", [False, True])
@run_in_loop
async def test_cancelled_loss_is_not_released_before_its_fragments_are_marked_as_copied(is_released):
    """The copied file, which has the gap records, leaves the catalogue with its mark."""
    surface, _, listed = await create_surface_with_cancelled_loss("FFFF", "FxxF")
    copy = OffsiteCopy("tape 17", "admin", 0.0)
    await surface.catalogue.commit_files({listed.name: None if is_released else replace(listed, offsite_copy=copy)})
    for view in surface.views if is_released else ():
        view.copies.pop(listed.name, None)
    await surface.run_passes()
    assert surface.list_stored_records() == ["FFFF"]

    selection = FileSelection(tuple(surface.catalogue.files))
    request = ReleaseArchiveFiles(selection, "admin", "copied")
    with pytest.raises(RefusedError, match="no off-site copy"):
        await surface.router.dispatch_message(None, request)
    await surface.router.dispatch_message(None, MarkFilesCopied(selection, copy))
    assert len((await surface.router.dispatch_message(None, request)).released) == 1


async def recover_catalogue(surface, files):
    """Replace the catalogue with the older one that has `files`, and recover it from the archivers."""
    await surface.catalogue.commit_files(dict.fromkeys(surface.catalogue.files) | {file.name: file for file in files})
    recovery = await start_recovery(surface)
    for view in surface.views:
        view.member.connection = SimpleNamespace(call=AsyncMock(return_value=ReleaseLogPage([])))
    await recovery._releases.read_logs()
    for _ in range(3):
        await recovery.reconcile_catalogue()


@pytest.mark.parametrize("is_released", [False, True])
@run_in_loop
async def test_catalogue_from_before_a_rewrite_records_no_loss_of_the_deleted_sources(is_released):
    surface, returned, listed = await create_surface_with_cancelled_loss("FFFx", "FxxxF")
    await surface.run_passes()
    assert surface.list_stored_records() == ["FFFxF"]
    [rewritten] = surface.catalogue.files.values()
    if is_released:
        record = replace(rewritten, losses=compress_losses(surface.list_gaps(rewritten.name)))
        surface.reconciler.releases.add_files([record])
        surface.reconciler.releases.logged_files[record.name] = record
        for view in surface.views:
            view.copies.clear()

    await recover_catalogue(surface, [returned, listed])
    assert surface.list_loss_reasons() == []
    assert surface.catalogue.locate_tick(0, Stream.RAW, 1)[0] == (None if is_released else rewritten)


@pytest.mark.parametrize("records", ["FxxxF", "FFxxF"])
@run_in_loop
async def test_file_without_a_copy_is_lost_while_another_has_gap_records_for_its_restored_ticks(records):
    surface, returned, listed = await create_surface_with_cancelled_loss("FFFx", "FxxxF")
    for view in surface.views:
        view.copies.clear()
    add_copies(surface, surface.create_file(records, build_rewritten_name(listed.name, 1, 1)))
    await recover_catalogue(surface, [returned, listed])
    assert list(surface.losses.get_losses()) == [returned.name]


@pytest.mark.parametrize(("destroyed_index", "expected"), [(0, "1xx1111"), (1, "00000xx")])
@run_in_loop
async def test_loss_of_one_of_two_files_spares_the_ticks_that_the_other_has(destroyed_index, expected):
    """For each tick, `expected` has the index of the file that a reader gets, or `x` for a loss."""
    surface, *files = await create_surface_with_cancelled_loss("FFFFF", "FxxFFFF")
    surface.catalogue.untrimmed_files.clear()
    await surface.report_copies(files[destroyed_index], None, None)
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]

    async def locate_tick(tick):
        located = await surface.router.dispatch_message(None, LocateArchivedTick(0, Stream.RAW, tick))
        is_lost = located.next_loss and located.next_loss.start_tick <= tick
        return "x" if is_lost else str([file.name for file in files].index(located.location.file.name))

    assert "".join([await locate_tick(tick) for tick in range(7)]) == expected

    # `verify` fails for the file that a loss is located in, so after the release that must not be the intact one.
    request = ReleaseArchiveFiles(FileSelection((files[destroyed_index].name,)), "admin", "lost", is_forced=True)
    await surface.router.dispatch_message(None, request)
    assert "".join([await locate_tick(tick) for tick in range(7)]) == expected
    located = await surface.router.dispatch_message(None, LocateArchivedTick(0, Stream.RAW, expected.index("x")))
    assert located.location is None
