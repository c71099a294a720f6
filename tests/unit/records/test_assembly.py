"""The record assembler on logs in memory."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.archive.tables import convert_chunks, reduce_block
from runctl.model.blocks import BlockForm
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.decisions import (
    Cut,
    RefusedTriggers,
    decode_cut,
    decode_entry_key,
    encode_cut,
    encode_decision,
    strip_cut_payloads,
)
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.records.assembly import RecordAssembler, RunLogs
from runctl.records.segments import count_numbered_records, find_final_prefix, summarize_segment
from tests.support.trigger_logs import (
    GRID_TICKS,
    LIFETIME_TICKS,
    RECORDER_SLOTS,
    SLOTS,
    START_TICK,
    TriggerLogs,
    build_decision,
    list_raw_fragments,
)

RUN_LOGS = RunLogs(SLOTS, RECORDER_SLOTS, LIFETIME_TICKS)
TICKS = START_TICK, START_TICK + to_ticks(60)


def build_gap(start_s, end_s, reason):
    return Gap(START_TICK + to_ticks(start_s), START_TICK + to_ticks(end_s), GapReason(reason))


def assemble_records(logs, assembler=None, saved_s=1000):
    """Return the records and the ranges that were read."""
    assembler = assembler or RecordAssembler(GRID_TICKS, 1, keeps_payloads=True)
    assembler.forget_pending_ranges()
    read_ranges, saved = [], TriggerLogs()
    saved.entries = logs.entries
    pending = Gap(START_TICK + to_ticks(saved_s), MAX_TICK, GapReason.PENDING)
    for log_id in ((slot, stream) for slot in SLOTS for stream in TRIGGER_STREAMS):
        gaps = [Gap(gap.start_tick, min(gap.end_tick, pending.start_tick), gap.reason) for gap in logs.gaps[log_id]]
        saved.gaps[log_id] = [*gaps, pending]
    while ranges := assembler.list_unread_decision_ranges(RUN_LOGS, TICKS) or assembler.list_unread_cut_ranges(
        assembler.list_decisions(TICKS)
    ):
        read_ranges += ranges
        for block in (block for log_range in ranges for block in saved.read_blocks(*log_range)):
            assembler.add_block(block)
    return list(map(assembler.build_record, assembler.list_decisions(TICKS))), read_ranges


def test_repeated_and_split_entries_give_one_complete_record():
    logs, decision = TriggerLogs(), build_decision(1)
    logs.append_trigger(decision, cut_slots=[1])
    logs.append_trigger(decision, delay_s=2, cut_slots=[1])
    fragments = list_raw_fragments(decision, 2)
    logs.append_cut(decision, 2, fragments[:2])
    logs.append_cut(decision, 2, fragments[1:], delay_s=9.9)
    logs.append_trigger(build_decision(1.5, run_number=2))
    logs.append_entry(1, Stream.TRIGGERED, decision.tick + to_ticks(0.06), b"malformed")
    [record], _ = assemble_records(logs)
    assert (record.decision, record.state, record.gaps) == (decision, "complete", {})
    assert record.fragments == {slot: list_raw_fragments(decision, slot) for slot in (1, 2)}


def test_parts_before_the_window_are_kept_and_are_never_missing():
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(1))
    tick = list_raw_fragments(decision, 1)[0].start_tick
    logs.append_cut(decision, 1, [earlier := Fragment(tick - 5, tick, 0, b"")])
    logs.append_cut(decision, 2, [Gap(tick - 5, tick, GapReason.FRONTEND_DOWN)], delay_s=0.04)
    [record], _ = assemble_records(logs)
    assert (record.state, record.fragments[1]) == ("complete", [earlier, *list_raw_fragments(decision, 1)])


def test_one_record_reads_only_its_slots_near_its_submission():
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(30), delay_s=4)
    [record], ranges = assemble_records(logs)
    cut_ranges = [log_range for log_range in ranges if log_range.stream is Stream.TRIGGERED]
    assert record.state == "complete" and {log_range.slot for log_range in cut_ranges} == decision.slot_ids
    assert all(log_range.end_tick - log_range.start_tick < to_ticks(0.4) for log_range in cut_ranges)


@pytest.mark.parametrize(
    ("gaps", "expected_reason"),
    [
        ([], "frontend_down"),
        ([(0, 0.9, "ring_overrun"), (11.1, 12, "ring_overrun")], "frontend_down"),
        ([(1, 2, "excluded"), (2, 3, "storage_lost")], "storage_lost"),
        ([(1, 2, "excluded"), (5, 20, "not_requested")], "excluded"),
    ],
)
def test_slot_without_a_cut_is_pending_until_the_deadline_and_then_has_its_reason(gaps, expected_reason):
    logs, assembler = TriggerLogs(), RecordAssembler(GRID_TICKS, 1, keeps_payloads=False)
    decision = logs.append_trigger(build_decision(1), cut_slots=[1])
    logs.gaps[2, Stream.TRIGGERED] = [build_gap(*gap) for gap in gaps]
    assert assemble_records(logs, assembler, saved_s=11)[0][0].state == "pending"
    [record], _ = assemble_records(logs, assembler, saved_s=11.02)
    assert (record.state, record.gaps) == (
        "incomplete",
        {2: [Gap(decision.start_tick, decision.end_tick, expected_reason)]},
    )


def test_gap_in_a_cut_is_missing_unless_a_repeated_cut_has_the_fragment():
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(1), cut_slots=[])
    for slot in (1, 2):
        first, second, *others = list_raw_fragments(decision, slot)
        gap = Gap(second.start_tick, second.end_tick, GapReason.FRONTEND_DOWN)
        logs.append_cut(decision, slot, [first, gap, *others])
    logs.append_cut(decision, 2, [second], delay_s=5)
    logs.gaps[1, Stream.TRIGGERED] = [build_gap(3, 4, "ring_overrun")]
    assert assemble_records(logs, saved_s=2)[0][0].state == "pending"
    [record], _ = assemble_records(logs)
    assert (record.state, record.gaps, len(record.fragments[1])) == ("incomplete", {1: [gap]}, 3)


def test_decision_that_both_recorders_lost_is_found_in_its_cuts():
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(59.9), delay_s=3)
    for slot in RECORDER_SLOTS:
        logs.gaps[slot, Stream.DECISIONS] = [build_gap(62, 64, "frontend_down")]
    [record], _ = assemble_records(logs)
    assert (record.decision, record.state) == (decision, "complete")


def test_refusals_count_once_in_the_segment_of_their_tick():
    logs, assembler = TriggerLogs(), RecordAssembler(GRID_TICKS, 1, keeps_payloads=False)
    for index, (tick, run_number) in enumerate([(TICKS[0], 1), (TICKS[1] - 1, 1), (TICKS[1], 1), (TICKS[0], 2)]):
        refusal = RefusedTriggers(str(index), "beam", "rate_limited", tick, 10**index, run_number)
        for slot in RECORDER_SLOTS:
            logs.append_entry(slot, Stream.DECISIONS, tick + 100 * slot - 50, encode_decision(refusal))
    assemble_records(logs, assembler)
    assert assembler.count_refusals(TICKS) == {"rate_limited": 11}


@given(
    st.lists(st.tuples(st.integers(0, 59), st.integers(1, 99), st.sampled_from([[1], [1, 2]])), max_size=8),
    st.lists(st.integers(0, 80), max_size=5),
)
def test_number_and_final_state_never_change_as_the_logs_grow(triggers, saved_times_s):
    logs, assembler, expected = TriggerLogs(), RecordAssembler(GRID_TICKS, 1, keeps_payloads=False), {}
    for index, (time_s, delay, cut_slots) in enumerate(triggers):
        decision = logs.append_trigger(build_decision(time_s, trigger_id=str(index)), delay / 10, cut_slots=cut_slots)
        expected[decision.key] = "complete" if len(cut_slots) == 2 else "incomplete"
    keys = sorted(expected)
    for saved_s in [*sorted(saved_times_s), 70]:
        records, _ = assemble_records(logs, assembler, saved_s)
        segment = summarize_segment(assembler, RUN_LOGS, TICKS, 0, None)
        numbered_count, (final_tick, final_count) = (
            count_numbered_records([segment]),
            find_final_prefix(START_TICK, [segment]),
        )
        assert [record.decision.key for record in records[:numbered_count]] == keys[:numbered_count]
        assert all(record.state in ("pending", expected[record.decision.key]) for record in records)
        assert final_count == sum(tick < final_tick for tick, _ in keys) <= numbered_count
        assert "pending" not in [record.state for record in records[:final_count]]
    assert segment.is_final and numbered_count == len(keys)
    assert segment.summary.incomplete_count == list(expected.values()).count("incomplete")


def test_storage_node_and_archiver_strip_a_cut_to_the_same_header():
    decision = build_decision(1)
    fragments = list_raw_fragments(decision, 1, payload_bytes=8000)
    chunk = build_data_chunk([Fragment(0, 5, 0, b""), Fragment(5, 6, 1, encode_cut(Cut(decision, fragments)))])
    [block], [stripped] = (convert_chunks(1, Stream.TRIGGERED, [item]) for item in (chunk, strip_cut_payloads(chunk)))
    assert (
        reduce_block(block, BlockForm.CUT_HEADERS) == reduce_block(stripped, BlockForm.ENTRIES)
        and len(stripped.payload) < 150
    )
    assert decode_cut(stripped.payload.view, is_header_only=True) == (
        decision,
        [part._replace(payload=b"") for part in fragments],
    )


@given(st.data())
def test_key_of_a_damaged_entry_is_that_of_its_decision_or_none(data):
    decision = build_decision(1)
    payload = bytearray(encode_cut(Cut(decision, list_raw_fragments(decision, 1))))
    for _ in range(data.draw(st.integers(0, 3))):
        payload[data.draw(st.integers(0, 70))] = data.draw(st.integers(0, 255))
    key = decode_entry_key(bytes(payload[: data.draw(st.sampled_from([2, 20, None]))]), is_cut=True)
    decode_entry_key(bytes(payload), is_cut=False)
    try:
        cut = decode_cut(payload, is_header_only=True)
    except ValueError:
        return
    assert key in (None, cut.decision.key) and decode_entry_key(payload, is_cut=True) == cut.decision.key
