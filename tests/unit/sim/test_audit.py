"""Each test stores one slot's log in real log files and archive files, with or without a defect, and audits it."""

import shutil
from collections import defaultdict

import h5py
import msgspec
import pytest
from msgspec.structs import replace

from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import convert_chunks
from runctl.model.archive import ArchiveFile, FileState, build_extents
from runctl.model.blocks import LogRange
from runctl.model.chunks import build_gap_chunk
from runctl.model.control import DumpRecord, RunRecord, RunSettings, RunState
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, NodeKind, Stream
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.model.spec import ClusterSpec, DumpSpec, ServerSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import RingRead
from runctl.runs.coverage import build_slot_groups
from runctl.runs.dumps import build_alert
from runctl.sim.audit.digest import MachineDigest, digest_nodes
from runctl.sim.audit.merge import merge_digests
from runctl.sim.audit.report import AuditError
from runctl.sim.audit.state import ClusterState
from runctl.sim.frontend.ledger import SessionWriter, read_ledgers
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import TrafficSettings, prepare_frontends, read_plan
from runctl.storage.log_format import EpochRecord, SegmentRecord, build_file_name
from runctl.storage.offline import iterate_stored_chunks
from tests.support import tampering

LOG = (0, Stream.REDUCED)
NODES = ("storage-a", "storage-b")
ADDRESS = Address("127.0.0.1", 7300)
SPEC = ClusterSpec(
    name="test",
    dump=DumpSpec(pretrigger_s=1, duration_s=2),
    servers=tuple(
        ServerSpec(name=name, site="s", rack=name, host="127.0.0.1", roles=(NodeKind.STORAGE, NodeKind.ARCHIVER))
        for name in "ab"
    ),
    slots=(SlotSpec(slot=0, module="m1", frontend=ADDRESS, streams=(Stream.REDUCED,), reduced_bytes_per_s=60_000),),
)
SLOT_GROUPS = build_slot_groups(SPEC.slots)


def to_tick(time_s):
    return to_ticks(1_800_000_000) + to_ticks(time_s)


class Scenario:
    """Stands in for the owner, storage and etcd. Times are seconds since the front-end started."""

    def __init__(self, directory):
        self.directory = directory
        self.frontend_directory = prepare_frontends(SPEC, TrafficSettings(), directory / "frontends")[ADDRESS]
        self.plan = read_plan(self.frontend_directory)
        self.state = ClusterState(spec=SPEC, chains={LOG: []})
        self.chunks = []
        self.present_tick = 0
        self.file_counts = defaultdict(int)
        self.start_frontend(0)
        self.open_segment(epoch=1)
        self.append_gap(1, GapReason.NOT_REQUESTED)

    @property
    def end_tick(self):
        return self.chunks[-1].end_tick if self.chunks else 0

    def start_frontend(self, time_s):
        self.rings = Rings(self.plan, SessionWriter(self.frontend_directory, to_tick(time_s)))

    def open_segment(self, epoch, nodes=NODES):
        chain = self.state.chains[LOG]
        chain[-1:] = [replace(segment, end_tick=self.end_tick) for segment in chain[-1:]]
        self.segment_id = SegmentId(*LOG, epoch, len(chain))
        chain.append(Segment(self.segment_id, tuple(Replica(node, 1) for node in nodes), self.end_tick))
        self.nodes = nodes

    def write_records(self, records, nodes):
        for node in nodes:
            self.file_counts[node] += 1
            tampering.write_log_file(self.directory / node / "log" / build_file_name(self.file_counts[node]), [records])

    def append_chunks(self, chunks):
        self.write_records([SegmentRecord(self.segment_id, 0, chunks[-1].end_tick, self.end_tick, chunks)], self.nodes)
        self.chunks += chunks
        self.state.reported_saved_ticks[LOG] = self.end_tick
        for chunk in chunks:
            if chunk.gap_reason and chunk.gap_reason.is_loss:
                self.state.losses.setdefault(LOG, []).append(Gap(chunk.start_tick, chunk.end_tick, chunk.gap_reason))

    def append_gap(self, end_s, reason):
        self.append_chunks([build_gap_chunk(Gap(self.end_tick, to_tick(end_s), reason), self.segment_id.epoch)])

    def read_ring(self, start_tick, end_s, epoch):
        self.present_tick = max(self.present_tick, to_tick(end_s))
        reply = self.rings.read_rings([RingRead(*LOG, start_tick, to_tick(end_s), 2**30)], self.present_tick)
        return [replace(chunk, epoch=epoch) for chunk in reply.results[0]]

    def capture_until(self, end_s):
        self.append_chunks(self.read_ring(self.end_tick, end_s, self.segment_id.epoch))

    def record_run(self, start_s, stop_s):
        self.state.runs.append(
            RunRecord(
                number=len(self.state.runs) + 1,
                partition="main",
                state=RunState.STOPPED,
                settings=RunSettings(),
                start_tick=to_tick(start_s),
                stop_tick=to_tick(stop_s),
                slot_groups=SLOT_GROUPS,
                pretrigger_ticks=0,
                config_generation=1,
                software_version="test",
                is_settled=True,
            )
        )

    def record_dump(self, accepted_s, trigger_tick=None, **changes):
        alert = build_alert(SPEC, "alert", "test", trigger_tick, to_tick(accepted_s), is_drill=False)
        bounds = {"start_tick": alert.start_tick, "stop_tick": alert.stop_tick} | changes
        windows = (alert.build_window(),)
        self.state.dumps = [
            DumpRecord(number=1, alerts=(alert,), alert_count=1, windows=windows, slot_groups=SLOT_GROUPS, **bounds)
        ]

    def archive_and_trim(self, name="first.hdf5"):
        paths = [self.directory / f"archiver-{server}" / "files" / name for server in "ab"]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            writer = Hdf5Writer(path)
            for block in convert_chunks(*LOG, self.chunks):
                writer.append_block(block)
            writer.finish_log(*LOG)
            writer.close()
        extents = build_extents([LogRange(*LOG, 0, self.end_tick)])
        self.state.catalogue.append(
            ArchiveFile(name=name, stream=LOG[1], extents=extents, start_tick=0, stop_tick=0, size_bytes=0, sha256="")
        )
        self.state.trimmed_ticks[LOG] = self.end_tick
        for path in self.list_log_files():
            path.unlink()
        return paths

    def list_log_files(self):
        return sorted(self.directory.glob("*/log/*"))

    def run_audit(self):
        digest = digest_nodes(sorted(self.directory.glob("*-?")), list(self.plan.streams))
        copied_digest = msgspec.msgpack.decode(msgspec.msgpack.encode(digest), type=MachineDigest)
        return merge_digests(self.state, [copied_digest], read_ledgers(self.directory / "frontends"), self.present_tick)

    def list_violation_kinds(self):
        report = self.run_audit()
        assert report.ok == (not report.violations)
        return set(report.violation_counts)


@pytest.fixture
def scenario(tmp_path):
    """The log holds data from 1 s to 3 s."""
    scenario = Scenario(tmp_path)
    scenario.capture_until(3)
    return scenario


def test_correct_log_with_a_takeover_passes(scenario):
    scenario.write_records([EpochRecord(0, 2)], NODES)
    scenario.open_segment(epoch=2)
    scenario.capture_until(5)
    scenario.record_run(1, 5)
    scenario.record_dump(accepted_s=2)
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks, report.pending_ticks) == ([], 0, 0)
    assert report.verified_ticks == to_ticks(4)


@pytest.mark.parametrize("time_s", [1, 2, 2.98])
@pytest.mark.parametrize(
    ("mutation", "expected_kind"),
    [
        (tampering.drop_fragment, "missing"),
        (tampering.duplicate_fragment, "duplicated"),
        (tampering.alter_fragment, "altered"),
        (tampering.hide_under_loss, "hidden"),
        (tampering.hide_under_not_requested, "hidden"),
    ],
)
def test_mutation_of_one_fragment_on_all_replicas_fails(scenario, mutation, expected_kind, time_s):
    scenario.record_run(1, 3)
    scenario.state.reported_saved_ticks.clear()
    for path in scenario.list_log_files():
        tampering.mutate_log_file(path, LOG, to_tick(time_s), mutation)
    assert scenario.list_violation_kinds() == {expected_kind}


@pytest.mark.parametrize(("gap_end_s", "expected_kinds"), [(20, set()), (20.02, {"hidden"})])
def test_overrun_must_end_exactly_at_the_oldest_readable_tick(scenario, gap_end_s, expected_kinds):
    scenario.append_gap(gap_end_s, GapReason.RING_OVERRUN)
    scenario.capture_until(30)
    scenario.capture_until(39)
    report = scenario.run_audit()
    assert set(report.violation_counts) == expected_kinds
    assert report.lost_ticks_by_reason == {"ring_overrun": to_ticks(gap_end_s - 3)}


def test_loss_across_a_frontend_restart_passes(scenario):
    scenario.rings.read_rings([], to_tick(4))
    scenario.start_frontend(6)
    scenario.capture_until(7)
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks_by_reason) == ([], {"frontend_down": to_ticks(3)})


@pytest.mark.parametrize("is_same_file", [True, False])
def test_append_after_a_fence_fails(scenario, is_same_file):
    stale_record = SegmentRecord(scenario.segment_id, 0, to_tick(4), 0, scenario.read_ring(to_tick(3), 4, epoch=1))
    records = [EpochRecord(0, 2), stale_record]
    for file_records in [records] if is_same_file else [records[:1], records[1:]]:
        scenario.write_records(file_records, NODES[:1])
    assert scenario.list_violation_kinds() == {"stale_write"}


@pytest.mark.parametrize(("acknowledged_s", "expected_kinds"), [(3, set()), (3.5, {"stale_write"})])
def test_two_writers_cannot_both_save_the_same_ticks(scenario, acknowledged_s, expected_kinds):
    chunks = scenario.read_ring(to_tick(3), 4, epoch=1)
    scenario.write_records([SegmentRecord(scenario.segment_id, 0, to_tick(4), to_tick(acknowledged_s), chunks)], NODES)
    scenario.open_segment(epoch=2, nodes=("storage-c", "storage-d"))
    scenario.capture_until(5)
    assert scenario.list_violation_kinds() == expected_kinds


def test_reported_saved_tick_must_be_on_disk(scenario):
    scenario.state.reported_saved_ticks[LOG] = to_tick(3.02)
    assert scenario.list_violation_kinds() == {"missing"}


def test_segment_missing_from_etcd_fails(scenario):
    scenario.open_segment(epoch=1)
    del scenario.state.chains[LOG][0]
    assert scenario.list_violation_kinds() == {"broken_chain"}


@pytest.mark.parametrize(("fragment_epoch", "is_broken"), [(1, False), (3, True)])
def test_segment_of_a_later_epoch_may_precede_a_spool_only_with_a_copied_tail(tmp_path, fragment_epoch, is_broken):
    scenario = Scenario(tmp_path)
    scenario.capture_until(2)
    scenario.open_segment(epoch=3)
    scenario.append_chunks(scenario.read_ring(scenario.end_tick, 3, fragment_epoch))
    scenario.open_segment(epoch=2)
    scenario.capture_until(4)
    assert ("broken_chain" in scenario.list_violation_kinds()) == is_broken


def test_damaged_copy_fails_until_it_is_repaired(scenario):
    stored = list(iterate_stored_chunks(scenario.directory / NODES[0]))[-1]
    content = bytearray(stored.path.read_bytes())
    content[stored.offset + 5000] ^= 1
    stored.path.write_bytes(content)
    assert scenario.list_violation_kinds() == {"under_replicated"}
    scenario.write_records([SegmentRecord(stored.segment_id, 0, to_tick(3), 0, [stored.chunk], True)], NODES[:1])
    assert scenario.list_violation_kinds() == set()


def test_replicas_in_one_rack_count_as_one(scenario):
    scenario.state.spec = replace(SPEC, servers=tuple(replace(server, rack="r1") for server in SPEC.servers))
    assert scenario.list_violation_kinds() == {"under_replicated"}


def test_declared_loss_counts_only_requested_ticks(scenario):
    scenario.record_run(1, 3)
    scenario.state.losses[LOG] = [Gap(0, to_tick(3), GapReason.STORAGE_LOST)]
    scenario.state.lost_nodes = frozenset(NODES)
    assert scenario.run_audit().lost_ticks == to_ticks(2)


def test_declared_loss_requires_that_no_listed_replica_survives(scenario):
    scenario.record_run(1, 3)
    scenario.state.losses[LOG] = [Gap(to_tick(1), to_tick(3), GapReason.STORAGE_LOST)]
    scenario.state.lost_nodes = frozenset(NODES[:1])
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.state.lost_nodes = frozenset(NODES)
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks) == ([], to_ticks(2))


@pytest.mark.parametrize(("is_backfilled", "expected_kinds"), [(False, {"hidden"}), (True, set())])
def test_only_the_backfill_log_may_record_a_loss_after_the_next_data_was_served(
    scenario, is_backfilled, expected_kinds
):
    scenario.append_gap(4, GapReason.NOT_REQUESTED if is_backfilled else GapReason.RING_OVERRUN)
    scenario.capture_until(7)
    scenario.record_dump(accepted_s=5)
    scenario.capture_until(16)
    if is_backfilled:
        log, loss = (0, Stream.BACKFILL), Gap(to_tick(3), to_tick(4), GapReason.RING_OVERRUN)
        segment = Segment(SegmentId(*log, 1, 1), tuple(Replica(node, 1) for node in NODES), 0)
        chunks = [build_gap_chunk(gap, 1) for gap in (Gap(0, loss.start_tick, GapReason.NOT_REQUESTED), loss)]
        scenario.write_records([SegmentRecord(segment.id, 0, loss.end_tick, 0, chunks)], NODES)
        scenario.state.chains[log], scenario.state.losses[LOG] = [segment], [loss]
    assert scenario.list_violation_kinds() == expected_kinds


def test_saved_loss_must_be_in_the_loss_index(scenario):
    scenario.append_gap(20, GapReason.NO_CAPACITY)
    scenario.capture_until(30)
    scenario.state.losses.clear()
    assert scenario.list_violation_kinds() == {"misreported"}


def test_skipped_lookback_that_the_ring_held_must_be_indexed_as_an_overrun(scenario):
    scenario.record_dump(accepted_s=1.5)
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.state.losses[LOG] = [Gap(to_tick(0.5), to_tick(1), GapReason.RING_OVERRUN)]
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks_by_reason) == ([], {"ring_overrun": to_ticks(0.5)})


@pytest.mark.parametrize(("nodes", "expected_kinds"), [(NODES, set()), (NODES[:1], {"under_replicated"})])
def test_backfill_replaces_a_skipped_lookback(scenario, nodes, expected_kinds):
    scenario.record_dump(accepted_s=1.5)
    log = (0, Stream.BACKFILL)
    segment = Segment(SegmentId(*log, 1, 1), tuple(Replica(node, 1) for node in NODES), 0)
    skipped = build_gap_chunk(Gap(0, to_tick(0.2), GapReason.NOT_REQUESTED), 1)
    chunks = [skipped, *scenario.read_ring(skipped.end_tick, 1, epoch=1)]
    scenario.write_records([SegmentRecord(segment.id, 0, to_tick(1), 0, chunks)], nodes)
    scenario.state.chains[log], scenario.state.reported_saved_ticks[log] = [segment], to_tick(1)
    report = scenario.run_audit()
    assert ({violation.kind for violation in report.violations}, report.lost_ticks) == (expected_kinds, 0)


def test_late_record_that_the_ring_held_must_be_indexed_as_an_overrun(scenario):
    scenario.append_gap(20, GapReason.ALERT_LATE)
    scenario.capture_until(30)
    scenario.record_dump(accepted_s=20)
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.state.losses[LOG] = [
        Gap(to_tick(3), to_tick(19), GapReason.ALERT_LATE),
        Gap(to_tick(19), to_tick(20), GapReason.RING_OVERRUN),
    ]
    report = scenario.run_audit()
    assert report.violations == []
    assert report.lost_ticks_by_reason == {"alert_late": to_ticks(16), "ring_overrun": to_ticks(1)}


def test_skipped_lookback_beyond_the_ring_is_a_late_alert(scenario):
    scenario.record_dump(accepted_s=12, trigger_tick=to_tick(1.5))
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks_by_reason) == ([], {"alert_late": to_ticks(0.5)})


@pytest.mark.parametrize("changes", [{"stop_tick": to_tick(3.98)}, {"start_tick": to_tick(1.02)}])
def test_shortened_dump_fails(scenario, changes):
    scenario.record_dump(accepted_s=2, **changes)
    assert scenario.list_violation_kinds() == {"short_dump"}


def test_overlapping_runs_of_one_partition_fail(scenario):
    scenario.record_run(1, 2.02)
    scenario.record_run(2, 3)
    assert scenario.list_violation_kinds() == {"torn_run"}


def test_trimmed_ticks_must_be_archived_twice_or_released(scenario):
    paths = scenario.archive_and_trim()
    report = scenario.run_audit()
    assert (report.violations, report.verified_ticks) == ([], to_ticks(2))
    paths[0].write_bytes(b"truncated")
    assert scenario.list_violation_kinds() == {"under_replicated"}
    paths[1].unlink()
    assert scenario.list_violation_kinds() == {"missing"}
    scenario.state.catalogue = [replace(file, state=FileState.RELEASED) for file in scenario.state.catalogue]
    assert scenario.list_violation_kinds() == set()


def test_altered_archive_payload_fails(scenario):
    with h5py.File(scenario.archive_and_trim()[0], "r+") as file:
        file["slots/0/reduced/payload"][70_000] ^= 1
    assert scenario.list_violation_kinds() == {"altered"}


def test_ticks_in_two_archive_files_fail(scenario):
    scenario.archive_and_trim("first.hdf5")
    scenario.archive_and_trim("second.hdf5")
    assert scenario.list_violation_kinds() == {"duplicated"}


def test_audit_without_the_matching_ledger_has_no_result(scenario):
    scenario.plan = replace(scenario.plan, streams=(replace(scenario.plan.streams[0], seed=99),))
    with pytest.raises(AuditError, match="no ledger records the traffic"):
        scenario.run_audit()
    shutil.rmtree(scenario.frontend_directory)
    with pytest.raises(AuditError, match="no front-end ledger"):
        scenario.run_audit()


@pytest.mark.parametrize(("gap_epoch", "is_broken"), [(1, False), (3, True)])
def test_stale_segment_may_not_follow_the_gap_records_of_a_later_owner(scenario, gap_epoch, is_broken):
    scenario.open_segment(epoch=3)
    scenario.append_chunks([build_gap_chunk(Gap(scenario.end_tick, to_tick(4), GapReason.NO_CAPACITY), gap_epoch)])
    scenario.open_segment(epoch=2)
    scenario.capture_until(5)
    assert ("broken_chain" in scenario.list_violation_kinds()) == is_broken
