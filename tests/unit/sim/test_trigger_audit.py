"""The audit compares stored entries with the ledger, and each cut with the raw stream."""

import pytest
from msgspec.structs import replace

from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import convert_chunks
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import build_data_chunk, iterate_fragments
from runctl.model.decisions import Decision, decode_cut, encode_cut
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import RingRead, Submission, SubmitDecisions
from runctl.sim.audit.file_digest import FileComparer
from runctl.sim.audit.trigger_checks import check_file_entries, index_ledger_entries
from runctl.sim.faults import build_fault
from runctl.sim.frontend.faults import build_fault_period
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import SessionWriter, read_ledgers
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import TrafficSettings, prepare_frontends, read_plan
from runctl.storage.log_format import build_file_name
from runctl.storage.records import DataRecord
from tests.support import tampering

ADDRESS = Address("127.0.0.1", 7300)
SPEC = ClusterSpec(name="test", slots=(SlotSpec(slot=3, module="m1", frontend=ADDRESS, raw_bytes_per_s=200_000),))
LOG = 3, Stream.TRIGGERED
START_TICK = to_ticks(1_800_000_000)
DECISION = Decision("a", "beam", START_TICK + to_ticks(0.5003), to_ticks(0.001), to_ticks(0.002), to_ticks(10), "3")


@pytest.fixture
def directory(tmp_path):
    return prepare_frontends(SPEC, TrafficSettings(max_fragment_s=0.001), tmp_path / "frontends")[ADDRESS]


def read_fragments(directory, fault_periods=()):
    rings = Rings(read_plan(directory), SessionWriter(directory, START_TICK))
    rings.set_true_time(START_TICK + to_ticks(1), list(fault_periods))
    rings.submit_decisions(SubmitDecisions([Submission(DECISION, True)]))
    rings.cutter.append_due_entries(START_TICK + to_ticks(1))
    rings.set_true_time(end_tick := START_TICK + to_ticks(2), [])
    [chunk] = rings.read_rings([RingRead(*LOG, START_TICK, end_tick, 2**20)], end_tick).results[0]
    return list(iterate_fragments(chunk))


def set_payload(fragment, payload):
    return fragment._replace(payload=payload, crc32c=compute_crc32c(payload))


def alter_raw_fragment(fragment):
    cut = decode_cut(fragment.payload)
    parts = [set_payload(cut.parts[0], bytes(len(cut.parts[0].payload))), *cut.parts[1:]]
    return set_payload(fragment, encode_cut(cut._replace(parts=parts)))


def rename_decision(fragment):
    return set_payload(fragment, encode_cut(decode_cut(fragment.payload)._replace(decision=replace(DECISION, id="b"))))


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize(
    ("mutate", "expected_counts"),
    [
        (lambda fragment: fragment, (0, 0)),
        (lambda fragment: set_payload(fragment, b""), (0, 1)),
        (rename_decision, (0, 2)),
        (alter_raw_fragment, (1, 2)),
    ],
)
def test_audit_finds_each_change_of_an_entry(directory, tmp_path, is_archived, mutate, expected_counts):
    chunks = [build_data_chunk([mutate(part) if part.payload else part for part in read_fragments(directory)], 1)]
    path = tmp_path / ("file.hdf5" if is_archived else build_file_name(1))
    if is_archived:
        writer = Hdf5Writer(path)
        for block in convert_chunks(*LOG, chunks):
            writer.append_block(block)
        writer.finish_log(*LOG)
        writer.close()
    else:
        tampering.write_log_file(path, [[DataRecord(LOG, chunks)]])
    digest = FileComparer(read_plan(directory).streams).digest_file(path)
    produced = index_ledger_entries(read_ledgers(directory.parent))
    differences = list(check_file_entries(path.name, LOG, dict(digest.logs)[LOG], dict(digest.entries)[LOG], produced))
    assert (len(digest.violations), len(differences)) == expected_counts


def test_max_fragment_s_bounds_the_excess_of_a_cut(directory):
    [cut] = [decode_cut(fragment.payload) for fragment in read_fragments(directory) if fragment.payload]
    assert [part.end_tick - part.start_tick for part in cut.parts] == [to_ticks(0.001)] * 4
    generator = StreamGenerator(read_plan(directory).streams[1])
    window_bytes = generator.estimate_window_bytes(DECISION.start_tick, DECISION.end_tick)
    assert window_bytes < sum(len(part.payload) for part in cut.parts) < 2 * window_bytes


def test_link_fault_is_a_gap_in_the_cut(directory):
    period = build_fault_period(build_fault("frontend-link-down", [str(ADDRESS)], {}), DECISION.tick)
    [cut] = [decode_cut(fragment.payload) for fragment in read_fragments(directory, [period]) if fragment.payload]
    assert [isinstance(part, Gap) for part in cut.parts] == [False, True, True, True]
