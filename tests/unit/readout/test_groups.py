"""Logs that are equally far are read, routed and saved together, and a log that differs is alone until it is equal."""

import inspect
import pkgutil
import re
from importlib import import_module

from msgspec.structs import replace

from runctl.log.decisions import MAX_DECISION_COUNT, DecisionRecord
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol.history import DecisionKind
from runctl.protocol.storage import AppendResult, Priority
from runctl.readout import core
from runctl.readout.core.actions import TraceSave
from tests.support.leases import STREAM, build_extent, build_lease, build_replicas
from tests.support.writer_core import OWNER_LEASE, STANDBY_LEASE, ScriptedWriter, build_slot, build_window

SLOTS = (1, 2, 3)


def create_owner(**options):
    return ScriptedWriter(slots=[build_slot(slot) for slot in SLOTS], **options)


def take_saves(writer):
    """Return the slots and the range of each batch that has been saved since the previous call."""
    batches = [action.batch for action in writer.other_actions if isinstance(action, TraceSave)]
    writer.other_actions.clear()
    return [([part.writer.slot for part in batch.parts], *map(to_seconds, batch.tick_range)) for batch in batches]


def list_appended_slots(writer):
    writer.run_timer()
    return [(action.append.replica.node, [each.slot for each in action.request.entries]) for action in writer.appends]


def test_flush_is_one_request_one_batch_and_one_append_per_node():
    owner = create_owner()
    assert owner.run_timer(101) == [(slot, 100, 101) for slot in SLOTS]
    assert len(owner.requests) == 1
    owner.finish_read()
    assert list_appended_slots(owner) == [("a", [1, 2, 3]), ("b", [1, 2, 3])]
    owner.finish_appends("a")
    assert take_saves(owner) == []
    owner.finish_appends("b")
    assert take_saves(owner) == [([1, 2, 3], 100, 101)]
    for capture in owner.captures.values():
        assert capture.writers[STREAM].extents == [build_extent(to_ticks(100), to_ticks(101))]


def test_slot_with_a_short_result_is_alone_until_it_has_caught_up():
    owner = create_owner()
    owner.run_timer(101)
    owner.finish_read(end_times_s={2: 100.5})
    owner.finish_appends()
    assert take_saves(owner) == [([1, 3], 100, 101), ([2], 100, 100.5)]
    owner.finish_read()
    owner.finish_appends()
    assert take_saves(owner) == [([2], 100.5, 101)]
    owner.save_ticks(102)
    assert take_saves(owner) == [([1, 2, 3], 101, 102)]


def test_fast_slot_is_read_apart_from_the_slow_ones():
    slots = [build_slot(1), build_slot(2, bytes_per_s=1.7e9), build_slot(3)]
    owner = ScriptedWriter(slots=slots, windows=[build_window(95, 100, is_dump=True)])
    assert owner.run_timer() == [(1, 95, 96), (3, 95, 96)]
    owner.finish_read()
    assert (2, 95, 95.5) in owner.run_timer()


def test_logs_with_other_nodesets_share_a_request_but_no_batch():
    owner = ScriptedWriter(slots=[build_slot(1), build_slot(2, [build_lease(nodes="bcd")]), build_slot(3)])
    owner.run_timer(101)
    owner.finish_read()
    assert list_appended_slots(owner) == [("a", [1, 3]), ("b", [1, 3, 2]), ("c", [2])]


def test_acknowledgement_of_the_other_logs_does_not_count_for_a_refused_one():
    owner = create_owner()
    owner.run_timer(101)
    owner.finish_read()
    owner.finish_appends("a", results={2: AppendResult.BAD_CHECKSUM})
    owner.finish_appends("b")
    assert take_saves(owner) == [([1], 100, 101), ([3], 100, 101)]
    owner.assign_slots()
    assert list_appended_slots(owner) == [("c", [2])]
    owner.finish_appends()
    assert owner.captures[2].writers[STREAM].extents == [build_extent(to_ticks(100), to_ticks(101), nodes="bc")]


def test_stale_epoch_drops_only_its_slot_which_is_not_sent_again():
    owner = create_owner()
    owner.run_timer(101)
    owner.finish_read()
    owner.finish_appends("a", results={2: AppendResult.STALE_EPOCH})
    assert owner.list_decisions(DecisionKind.LEASE_DROPPED) == [(2, "stale_epoch")]
    owner.run_timer(101.06)
    assert list_appended_slots(owner) == [("b", [1, 2, 3]), ("c", [1, 3])]
    assert owner.list_decisions(DecisionKind.NODE_AVOIDED) == [("b", "overdue")]
    owner.finish_appends("c")
    assert take_saves(owner) == [([1], 100, 101), ([3], 100, 101)]


def test_log_that_a_peer_has_saved_leaves_its_batch_and_the_others_keep_their_acknowledgements():
    owner, standby = create_owner(), ScriptedWriter(STANDBY_LEASE, [build_slot(2)])
    owner.run_timer(101)
    owner.finish_read()
    owner.finish_appends("a")
    standby.save_ticks(101.01)
    standby.report_to(owner)
    owner.run_timer(101.06)
    assert list_appended_slots(owner) == [("b", [1, 2, 3]), ("c", [1, 3])]
    owner.finish_appends("c")
    assert take_saves(owner) == [([1], 100, 101), ([3], 100, 101)]


def test_queued_ticks_are_sent_with_the_new_boot_id_of_a_node_that_has_rejoined_the_lease():
    owner = ScriptedWriter()
    owner.run_timer(101)
    owner.finish_read()
    nodeset = build_replicas("ab") + build_replicas("c", boot_id=2)
    owner.assign_slots([build_slot(leases=[replace(OWNER_LEASE, nodeset=nodeset)])])
    assert [batch.nodeset for batch in owner.captures[1].writers[STREAM].queue] == [nodeset]


def test_alert_raises_the_priority_only_of_the_logs_that_it_requests():
    slots = [build_slot(slot) for slot in SLOTS]
    slots[1].spec = replace(slots[1].spec, module="other")
    owner = ScriptedWriter(slots=slots)
    owner.run_timer(101)
    owner.finish_read()
    dump = replace(build_window(100, 101, is_dump=True), modules=("other",))
    owner.assign_slots(windows=[build_window(100, 100), dump])
    priorities = [batch.priority for capture in owner.captures.values() for batch in capture.writers[STREAM].queue]
    assert priorities == [Priority.RUN, Priority.DUMP, Priority.RUN]


def test_steady_flushes_record_no_decision():
    owner = create_owner()
    owner.save_ticks(101)
    decisions = owner.core.decisions.list_decisions()
    for now in range(102, 110):
        owner.save_ticks(now)
    assert owner.core.decisions.list_decisions() == decisions


def test_decision_record_counts_repetitions_and_is_bounded():
    record = DecisionRecord()
    for now, slot in enumerate([1, 2, 1, 1]):
        record.add_decision(DecisionKind.HELPED, slot, STREAM, now / 2)
    assert [(each.subject, each.count, each.last_time) for each in record.list_decisions()] == [
        (1, 3, 1.5),
        (2, 1, 0.5),
    ]
    for slot in range(2 * MAX_DECISION_COUNT):
        record.add_decision(DecisionKind.TOOK_OVER, slot, "owner", 2.0)
    assert [each.subject for each in record.list_decisions()] == [*range(MAX_DECISION_COUNT, 2 * MAX_DECISION_COUNT)]


def test_core_imports_no_event_loop_clock_or_transport():
    names = [module.name for module in pkgutil.iter_modules(core.__path__, "runctl.readout.core.")]
    names += [f"runctl.log.{name}" for name in ("batches", "node_monitor", "replication", "writer")]
    pattern = re.compile(r"^(from|import) (asyncio|time|runctl\.(transport|node))\b", re.MULTILINE)
    assert "runctl.readout.core.writer" in names
    assert [name for name in names if pattern.search(inspect.getsource(import_module(name)))] == []
