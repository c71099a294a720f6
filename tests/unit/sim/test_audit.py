"""Each test stores one slot's log in real log files and archive files, with or without a defect, and audits it."""

import shutil
from collections import defaultdict
from types import SimpleNamespace

import h5py
import msgspec
import pytest
from msgspec.structs import replace

from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import convert_chunks
from runctl.model.archive import ArchiveFile, FileState, build_file_ranges
from runctl.model.blocks import LogRange
from runctl.model.chunks import build_gap_chunk, build_stored_gaps, clip_chunk
from runctl.model.control import DumpRecord, RunRecord, RunSettings, RunState
from runctl.model.extents import Extent, StorageReplica, merge_extents
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, NodeKind, Stream
from runctl.model.leases import Lease, LogState, SlotRecord, Writer, WriterRole
from runctl.model.spec import ClusterSpec, DumpSpec, ServerSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import PROBE_BYTES, RingRead
from runctl.protocol.queries import LogLayout
from runctl.readout.trace import SAVE_RECORD, TRACE_SUFFIX
from runctl.runs.coverage import build_slot_groups
from runctl.runs.dumps import build_alert
from runctl.sim.audit.digest import MachineDigest, digest_nodes
from runctl.sim.audit.merge import merge_digests
from runctl.sim.audit.report import AuditError
from runctl.sim.audit.state import ClusterState
from runctl.sim.audit.traces import read_traces
from runctl.sim.frontend.fault_log import append_fault_states
from runctl.sim.frontend.ledger import SessionWriter, read_ledgers
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import TrafficSettings, prepare_frontends, read_plan
from runctl.storage.log_format import build_file_name
from runctl.storage.offline import iterate_stored_chunks
from runctl.storage.records import DataRecord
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
OTHER_CONNECTION = SimpleNamespace(peer_host="127.0.0.2")
SLOT_GROUPS = build_slot_groups(SPEC.slots)


def to_tick(time_s):
    return to_ticks(1_800_000_000) + to_ticks(time_s)


class Scenario:
    """Stands in for the writers, storage and etcd. Times are seconds since the front-end started."""

    def __init__(self, directory):
        self.directory = directory
        self.frontend_directory = prepare_frontends(SPEC, TrafficSettings(), directory / "frontends")[ADDRESS]
        self.plan = read_plan(self.frontend_directory)
        self.state = ClusterState(spec=SPEC, extents={LOG: []})
        self.chunks = []
        self.present_tick = 0
        self.file_counts = defaultdict(int)
        self.start_frontend(0)
        self.start_epoch(1)
        self.append_gap(1, GapReason.NOT_REQUESTED)

    @property
    def end_tick(self):
        return self.chunks[-1].end_tick if self.chunks else 0

    def start_frontend(self, time_s):
        self.rings = Rings(self.plan, SessionWriter(self.frontend_directory, to_tick(time_s)))

    def start_epoch(self, epoch, nodes=NODES, other_epochs=()):
        """The leases of all but `epoch` and `other_epochs` are dropped."""
        self.epoch, self.nodes = epoch, nodes
        self.replicas = tuple(StorageReplica(node, 1, node) for node in nodes)
        epochs = sorted([epoch, *other_epochs])
        leases = tuple(Lease(epoch, WriterRole.OWNER, Writer("readout", 1), self.replicas, 2) for epoch in epochs)
        logs = {LOG[1]: LogState(self.end_tick)}
        self.state.slot_records[0] = SlotRecord(0, last_epoch=epochs[-1], leases=leases, logs=logs)

    def write_chunks(self, chunks, nodes=NODES):
        for node in nodes:
            self.file_counts[node] += 1
            path = self.directory / node / "log" / build_file_name(self.file_counts[node])
            tampering.write_log_file(path, [[DataRecord(LOG, chunks)]])

    def append_chunks(self, chunks):
        """Store the data chunks, and commit them and the gaps."""
        self.write_chunks([chunk for chunk in chunks if not chunk.gap_reason], self.nodes)
        self.chunks += chunks
        self.state.slot_records[0].logs[LOG[1]] = LogState(self.end_tick)
        for chunk in chunks:
            if not chunk.gap_reason:
                extent = Extent(chunk.start_tick, chunk.end_tick, chunk.epoch, self.replicas)
                self.state.extents[LOG] = merge_extents([*self.state.extents[LOG], extent])
            elif chunk.gap_reason.is_loss:
                self.state.losses.setdefault(LOG, []).append(Gap(chunk.start_tick, chunk.end_tick, chunk.gap_reason))

    def trace_save(self, start_s, end_s, epoch=1):
        with (self.directory / f"readout{TRACE_SUFFIX}").open("ab") as file:
            file.write(SAVE_RECORD.pack(0.0, LOG[0], LOG[1].code, epoch, to_tick(start_s), to_tick(end_s)))

    def report_save(self, start_s, end_s, epoch=1, pending=()):
        extents = [*self.state.extents[LOG], Extent(to_tick(start_s), to_tick(end_s), epoch, self.replicas)]
        self.state.layouts[LOG] = LogLayout(
            slot=LOG[0],
            stream=LOG[1],
            trimmed_tick=0,
            saved_tick=to_tick(end_s),
            extents=extents,
            losses=[],
            pending=list(pending),
        )

    def append_gap(self, end_s, reason):
        self.append_chunks([build_gap_chunk(Gap(self.end_tick, to_tick(end_s), reason))])

    def read_ring(self, start_tick, end_s, epoch):
        self.present_tick = max(self.present_tick, to_tick(end_s))
        reply = self.rings.read_rings([RingRead(*LOG, start_tick, to_tick(end_s), 2**30)], self.present_tick)
        return [replace(chunk, epoch=epoch) for chunk in reply.results[0]]

    def capture_until(self, end_s):
        self.append_chunks(self.read_ring(self.end_tick, end_s, self.epoch))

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
        ranges = build_file_ranges([LogRange(*LOG, 0, self.end_tick)])
        self.state.catalogue.append(
            ArchiveFile(name=name, stream=LOG[1], ranges=ranges, start_tick=0, stop_tick=0, size_bytes=0, sha256="")
        )
        self.state.trimmed_ticks[LOG] = self.end_tick
        for path in self.list_log_files():
            path.unlink()
        return paths

    def list_log_files(self):
        return sorted(self.directory.glob("*/log/*"))

    def run_audit(self):
        digest = digest_nodes(sorted(self.directory.glob("*-?")), list(self.plan.streams))
        digest.traces = read_traces(self.directory)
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
    scenario.start_epoch(2)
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
        (tampering.alter_fragment, "altered"),
    ],
)
def test_mutation_of_one_fragment_on_all_replicas_fails(scenario, mutation, expected_kind, time_s):
    scenario.record_run(1, 3)
    for path in scenario.list_log_files():
        tampering.mutate_log_file(path, LOG, to_tick(time_s), mutation)
    assert scenario.list_violation_kinds() == {expected_kind}


@pytest.mark.parametrize("time_s", [1, 2, 2.98])
@pytest.mark.parametrize(
    ("mutation", "expected_kind"),
    [
        (tampering.duplicate_ticks, "duplicated"),
        (tampering.hide_under_loss, "hidden"),
        (tampering.hide_under_not_requested, "hidden"),
    ],
)
def test_mutation_of_one_fragment_in_the_extents_fails(scenario, mutation, expected_kind, time_s):
    scenario.record_run(1, 3)
    state = scenario.state
    state.extents[LOG], state.losses[LOG] = mutation(state.extents[LOG], to_tick(time_s), to_tick(time_s + 0.02))
    # The disks hold only what the extents list, so they give no evidence of a hidden fragment.
    for path in scenario.list_log_files():
        path.unlink()
    for extent in state.extents[LOG]:
        clipped = [clip_chunk(chunk, extent.start_tick, extent.end_tick) for chunk in scenario.chunks]
        scenario.write_chunks(list(filter(None, clipped)))
    assert scenario.list_violation_kinds() == {expected_kind}


@pytest.mark.parametrize("next_epoch", [1, 2])
@pytest.mark.parametrize(("gap_end_s", "expected_kinds"), [(20, set()), (20.02, {"hidden"})])
def test_overrun_must_end_exactly_at_the_oldest_readable_tick(scenario, gap_end_s, expected_kinds, next_epoch):
    scenario.append_gap(gap_end_s, GapReason.RING_OVERRUN)
    scenario.start_epoch(next_epoch)
    scenario.capture_until(30)
    scenario.capture_until(39)
    report = scenario.run_audit()
    assert set(report.violation_counts) == expected_kinds
    assert report.lost_ticks_by_reason == {"ring_overrun": to_ticks(gap_end_s - 3)}


@pytest.mark.parametrize(
    ("connection", "read_end_s", "expected_kinds"),
    [(OTHER_CONNECTION, 20.1, set()), (OTHER_CONNECTION, 20.08, {"hidden"}), (None, 20.1, {"hidden"})],
    ids=["concurrent read", "fragment that no read asked for", "sequential read"],
)
def test_rest_of_a_truncated_read_may_expire_only_behind_a_concurrent_read(
    scenario, connection, read_end_s, expected_kinds
):
    scenario.append_gap(20, GapReason.RING_OVERRUN)
    reply = scenario.rings.read_rings([RingRead(*LOG, to_tick(20), to_tick(read_end_s), 2)], to_tick(30), connection)
    scenario.append_chunks([replace(chunk, epoch=1) for chunk in reply.results[0]])
    scenario.append_gap(20.1, GapReason.RING_OVERRUN)
    scenario.capture_until(30)
    assert scenario.list_violation_kinds() == {"hidden"}, "the ring still holds the lost ticks"
    scenario.capture_until(39)
    assert scenario.list_violation_kinds() == expected_kinds


@pytest.mark.parametrize("next_epoch", [1, 2])
@pytest.mark.parametrize(
    ("faulty_host", "fault_end_s", "expected_kinds"),
    [
        (OTHER_CONNECTION.peer_host, 5, set()),
        (ADDRESS.host, 5, set()),
        ("127.0.0.3", 5, {"hidden"}),
        (OTHER_CONNECTION.peer_host, -60, {"hidden"}),
        (OTHER_CONNECTION.peer_host, 15, {"hidden"}),
    ],
    ids=["reader", "front-end", "another host", "long before the read", "after later saves"],
)
def test_only_a_fault_excuses_the_loss_of_a_concurrent_read_that_was_served(
    scenario, faulty_host, fault_end_s, expected_kinds, next_epoch
):
    scenario.rings.read_rings([RingRead(*LOG, to_tick(3), to_tick(4), 2**30)], to_tick(4), OTHER_CONNECTION)
    scenario.append_gap(4, GapReason.RING_OVERRUN)
    scenario.start_epoch(next_epoch)
    for end_s in (5, 14, 20):
        scenario.capture_until(end_s)
    append_fault_states(scenario.directory / "frontends", to_tick(fault_end_s), {faulty_host: False})
    assert scenario.list_violation_kinds() == expected_kinds


def test_fault_that_began_long_before_a_concurrent_read_excuses_it_while_it_lasts(scenario):
    scenario.rings.read_rings([RingRead(*LOG, to_tick(3), to_tick(4), 2**30)], to_tick(4), OTHER_CONNECTION)
    scenario.append_gap(4, GapReason.RING_OVERRUN)
    for end_s in (5, 14, 20):
        scenario.capture_until(end_s)
    for time_s, is_faulty in ((-60, True), (15, False)):
        append_fault_states(scenario.directory / "frontends", to_tick(time_s), {OTHER_CONNECTION.peer_host: is_faulty})
    assert scenario.list_violation_kinds() == set()


@pytest.mark.parametrize(
    ("served_start_s", "fault_s", "last_save_s", "expected_kinds"),
    [
        (3, 6, 5, set()),
        (3, 6, 7, {"hidden"}),
        (3, None, 5, {"hidden"}),
        (3, 25, 5, {"hidden"}),
        (3.02, 6, 5, {"hidden"}),
        (4, 6, 5, {"hidden"}),
    ],
    ids=["killed", "saves after the fault", "no fault", "late fault", "one fragment is skipped", "all are skipped"],
)
def test_killed_writer_may_lose_sequential_reads_that_its_later_append_has_overtaken(
    scenario, served_start_s, fault_s, last_save_s, expected_kinds
):
    scenario.read_ring(to_tick(served_start_s), 4, 1)
    scenario.append_gap(4, GapReason.RING_OVERRUN)
    scenario.capture_until(last_save_s)
    if fault_s:
        append_fault_states(scenario.directory / "frontends", to_tick(fault_s), {OTHER_CONNECTION.peer_host: False})
    scenario.start_epoch(2)
    scenario.capture_until(8)
    assert scenario.list_violation_kinds() == {"hidden"}, "the ring still holds the lost ticks"
    for end_s in (17, 26):
        scenario.capture_until(end_s)
    assert scenario.list_violation_kinds() == expected_kinds


def test_live_followers_read_excuses_no_skipped_ticks(scenario):
    live_reads = [RingRead(*LOG, to_tick(3), to_tick(4), 2**30)]
    scenario.rings.read_rings(live_reads, to_tick(4), OTHER_CONNECTION, is_live=True)
    scenario.append_gap(4, GapReason.RING_OVERRUN)
    for end_s in (5, 14, 20):
        scenario.capture_until(end_s)
    append_fault_states(scenario.directory / "frontends", to_tick(5), {OTHER_CONNECTION.peer_host: False})
    assert scenario.list_violation_kinds() == {"hidden"}


def test_first_read_after_an_outage_is_not_concurrent_with_the_last_one_before_it(scenario):
    scenario.rings.read_rings([RingRead(*LOG, to_tick(2), to_tick(3), 2**20)], to_tick(3), OTHER_CONNECTION)
    scenario.read_ring(to_tick(3), 30, 1)
    scenario.append_gap(30, GapReason.RING_OVERRUN)
    scenario.capture_until(39)
    scenario.capture_until(48)
    assert scenario.list_violation_kinds() == {"hidden"}


@pytest.mark.parametrize(("is_serving", "expected_kinds"), [(False, set()), (True, {"misreported"})])
def test_frontend_down_gap_needs_a_frontend_that_served_no_writer(scenario, is_serving, expected_kinds):
    for time_s in range(4, 30) if is_serving else ():
        probe = RingRead(*LOG, to_tick(time_s - 1), to_tick(time_s), PROBE_BYTES)
        scenario.rings.read_rings([probe], to_tick(time_s), OTHER_CONNECTION)
    scenario.append_gap(20, GapReason.FRONTEND_DOWN)
    scenario.capture_until(30)
    assert scenario.list_violation_kinds() == expected_kinds


def test_loss_across_a_frontend_restart_passes(scenario):
    scenario.rings.read_rings([], to_tick(4))
    scenario.start_frontend(6)
    scenario.capture_until(7)
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks_by_reason) == ([], {"frontend_down": to_ticks(3)})


@pytest.mark.parametrize(("other_epochs", "expected_kinds"), [([1], set()), ([], {"stale_write"})])
@pytest.mark.parametrize("stored_epoch", [1, 2])
def test_only_a_listed_epoch_may_have_uncommitted_saves(scenario, stored_epoch, other_epochs, expected_kinds):
    scenario.start_epoch(2, other_epochs=other_epochs)
    scenario.write_chunks(scenario.read_ring(to_tick(3), 4, stored_epoch))
    if stored_epoch == 2:
        # The nodes acknowledged the ticks of epoch 1 without storing them again.
        scenario.trace_save(3, 4, epoch=1)
    assert scenario.list_violation_kinds() == expected_kinds


def test_unreferenced_duplicates_are_compared_but_not_counted(scenario):
    scenario.write_chunks(scenario.read_ring(to_tick(2), 4, epoch=1))
    scenario.trace_save(1, 4)
    scenario.start_epoch(2, nodes=("storage-c", "storage-d"))
    scenario.capture_until(5)
    report = scenario.run_audit()
    assert (report.violations, report.verified_ticks) == ([], to_ticks(4))
    for path in scenario.directory.glob("storage-a/log/*"):
        tampering.mutate_log_file(path, LOG, to_tick(3.5), tampering.alter_fragment)
    assert scenario.list_violation_kinds() == {"altered"}


@pytest.mark.parametrize("claim_save", [Scenario.trace_save, Scenario.report_save])
@pytest.mark.parametrize(("node_count", "expected_kinds"), [(0, {"missing"}), (1, {"under_replicated"}), (2, set())])
def test_uncommitted_save_must_be_on_disk(scenario, claim_save, node_count, expected_kinds):
    scenario.write_chunks(scenario.read_ring(to_tick(3), 3.02, epoch=1), NODES[:node_count])
    claim_save(scenario, 3, 3.02)
    assert scenario.list_violation_kinds() == expected_kinds


@pytest.mark.parametrize("claim_save", [Scenario.trace_save, Scenario.report_save])
@pytest.mark.parametrize("reason", [GapReason.NOT_REQUESTED, GapReason.RING_OVERRUN])
@pytest.mark.parametrize("is_archived", [False, True])
def test_no_gap_may_cover_a_claimed_save(scenario, claim_save, reason, is_archived):
    claim_save(scenario, 3, 3.02)
    scenario.append_gap(20, reason)
    scenario.capture_until(30)
    if is_archived:
        scenario.archive_and_trim()
    assert scenario.list_violation_kinds() == {"hidden"}


@pytest.mark.parametrize(("node_count", "expected_kinds"), [(1, set()), (2, {"hidden"})])
@pytest.mark.parametrize("reason", [GapReason.NOT_REQUESTED, GapReason.RING_OVERRUN])
def test_no_gap_may_cover_ticks_that_a_whole_copyset_holds(scenario, reason, node_count, expected_kinds):
    scenario.write_chunks(scenario.read_ring(to_tick(3), 3.02, epoch=1), NODES[:node_count])
    scenario.append_gap(20, reason)
    scenario.capture_until(30)
    assert scenario.list_violation_kinds() == expected_kinds


def test_extent_missing_from_etcd_fails(scenario):
    scenario.state.extents[LOG] = []
    assert scenario.list_violation_kinds() == {"hidden"}


def test_copy_on_a_node_that_the_extent_omits_does_not_count(scenario):
    shutil.move(scenario.directory / NODES[0], scenario.directory / "storage-c")
    assert scenario.list_violation_kinds() == {"under_replicated"}


def test_settled_run_must_be_committed(scenario):
    scenario.write_chunks(scenario.read_ring(to_tick(3), 4, epoch=1))
    scenario.report_save(3, 4)
    scenario.record_run(1, 4)
    assert scenario.list_violation_kinds() == {"missing"}


def test_requested_hole_before_a_reported_save_must_be_pending(scenario):
    scenario.record_dump(accepted_s=3)
    scenario.write_chunks(scenario.read_ring(to_tick(4), 5, epoch=1))
    scenario.report_save(4, 5)
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.report_save(4, 5, pending=[(to_tick(3), to_tick(4))])
    report = scenario.run_audit()
    assert (report.violations, report.pending_ticks, report.verified_ticks) == ([], to_ticks(1), to_ticks(3))


@pytest.mark.parametrize("show_log", [Scenario.archive_and_trim, lambda scenario: scenario.report_save(5, 6, epoch=2)])
def test_epochs_may_decrease_in_etcd_but_not_for_readers(scenario, show_log):
    scenario.start_epoch(2, other_epochs=[1])
    scenario.capture_until(4)
    scenario.start_epoch(1, other_epochs=[2])
    scenario.capture_until(5)
    scenario.write_chunks(scenario.read_ring(to_tick(5), 6, epoch=2))
    assert scenario.list_violation_kinds() == set()
    show_log(scenario)
    assert scenario.list_violation_kinds() == {"stale_write"}


def test_damaged_copy_fails_until_it_is_repaired(scenario):
    stored = list(iterate_stored_chunks(scenario.directory / NODES[0]))[-1]
    content = bytearray(stored.path.read_bytes())
    content[stored.offset + 5000] ^= 1
    stored.path.write_bytes(content)
    assert scenario.list_violation_kinds() == {"under_replicated"}
    scenario.write_chunks([stored.chunk], NODES[:1])
    assert scenario.list_violation_kinds() == set()


def test_replicas_in_one_rack_count_as_one(scenario):
    scenario.state.spec = replace(SPEC, servers=tuple(replace(server, rack="r1") for server in SPEC.servers))
    assert scenario.list_violation_kinds() == {"under_replicated"}


def test_declared_loss_counts_only_requested_ticks(scenario):
    scenario.record_run(1, 3)
    scenario.state.losses[LOG] = [Gap(0, to_tick(3), GapReason.STORAGE_LOST)]
    scenario.state.lost_nodes = frozenset(NODES)
    assert scenario.run_audit().lost_ticks == to_ticks(2)


def test_declared_loss_requires_that_no_replica_survives(scenario):
    scenario.record_run(1, 3)
    scenario.state.losses[LOG] = [Gap(to_tick(1), to_tick(3), GapReason.STORAGE_LOST)]
    scenario.state.extents[LOG] = []
    scenario.state.lost_nodes = frozenset(NODES[:1])
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.state.lost_nodes = frozenset(NODES)
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks) == ([], to_ticks(2))


@pytest.mark.parametrize(("cause", "expected_kinds"), [(None, {"hidden"}), ("dump", set()), ("standby", set())])
def test_ticks_in_the_ring_may_be_skipped_only_for_a_new_request_or_by_another_writer(scenario, cause, expected_kinds):
    scenario.append_gap(4, GapReason.RING_OVERRUN)
    if cause == "dump":
        scenario.record_dump(accepted_s=5)
    elif cause == "standby":
        scenario.start_epoch(2)
    scenario.capture_until(7)
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.capture_until(16)
    assert scenario.list_violation_kinds() == expected_kinds


def test_archived_loss_must_be_in_the_loss_index(scenario):
    scenario.append_gap(20, GapReason.NO_CAPACITY)
    scenario.capture_until(30)
    scenario.archive_and_trim()
    scenario.state.losses.clear()
    assert scenario.list_violation_kinds() == {"misreported"}


def test_loss_index_must_not_list_an_extent(scenario):
    scenario.state.losses[LOG] = [Gap(to_tick(2), to_tick(2.02), GapReason.RING_OVERRUN)]
    assert scenario.list_violation_kinds() == {"misreported"}


def test_loss_index_must_not_have_a_total_for_ticks_without_stored_gaps(scenario):
    scenario.state.losses[LOG] = [Gap(to_tick(1), to_tick(3), GapReason.PACKET_LOSS, 1000)]
    report = scenario.run_audit()
    assert (set(report.violation_counts), report.lost_ticks_by_reason) == ({"misreported"}, {"packet_loss": 1000})


def append_stored_gaps(scenario):
    """Store a gap from 3 to 3.1 s and another from 4 to 4.1 s, and return their total."""
    for start_s in (3, 4):
        chunks = build_stored_gaps(to_tick(start_s), to_tick(start_s + 0.1), SPEC.grid_ticks)
        scenario.append_chunks([replace(chunk, epoch=scenario.epoch) for chunk in chunks])
        scenario.capture_until(start_s + 1)
    return Gap(to_tick(3), to_tick(4.1), GapReason.PACKET_LOSS, to_ticks(0.2))


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize(
    ("total_count", "error_ticks", "is_valid"),
    [(1, 0, True), (1, 1, False), (1, -1, False), (0, 0, False), (2, 0, False)],
)
def test_totals_must_equal_the_stored_gaps(scenario, monkeypatch, is_archived, total_count, error_ticks, is_valid):
    # The ledger does not describe a supervised front-end, so it may have dropped these frames.
    monkeypatch.setattr(ClusterSpec, "supervised_frontends", property(lambda _: {ADDRESS}))
    total = append_stored_gaps(scenario)
    scenario.state.losses[LOG] = [replace(total, lost_ticks=total.lost_ticks + error_ticks)] * total_count
    if is_archived:
        scenario.archive_and_trim()
    report = scenario.run_audit()
    assert set(report.violation_counts) == (set() if is_valid else {"misreported"})
    assert not is_valid or report.lost_ticks_by_reason == {"packet_loss": total.lost_ticks}


def test_stored_gaps_must_not_replace_frames_that_the_frontend_served(scenario):
    scenario.state.losses[LOG] = [append_stored_gaps(scenario)]
    for time_s in range(6, 30):
        scenario.capture_until(time_s)
    assert scenario.list_violation_kinds() == {"hidden", "misreported"}


def test_skipped_lookback_that_the_ring_held_must_be_indexed_as_an_overrun(scenario):
    scenario.record_run(1, 3)
    scenario.record_dump(accepted_s=1.5)
    scenario.capture_until(11)
    assert scenario.list_violation_kinds() == {"hidden"}
    scenario.state.losses[LOG] = [Gap(to_tick(0.5), to_tick(1), GapReason.RING_OVERRUN)]
    report = scenario.run_audit()
    assert (report.violations, report.lost_ticks_by_reason) == ([], {"ring_overrun": to_ticks(0.5)})


def test_late_record_that_the_ring_held_must_be_indexed_as_an_overrun(scenario):
    scenario.append_gap(20, GapReason.ALERT_LATE)
    scenario.capture_until(30)
    scenario.record_dump(accepted_s=20)
    scenario.archive_and_trim()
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
