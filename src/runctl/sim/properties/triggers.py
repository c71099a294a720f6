"""Each accepted trigger gives exactly one record, which is complete or names what is missing and why. Each refused one
is counted, with its reason, as dead time. Both are judged from the clients' own records.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from runctl.api.schemas.trigger_records import MissingRange, TriggerRecordInfo
from runctl.api.schemas.triggers import TriggerDisposition, TriggerResult
from runctl.model.identifiers import SlotId
from runctl.model.names import parse_slots
from runctl.model.record_states import RecordState

# A trigger gets these only in an open run. Any other refusal may belong to no run, and then only metrics count it.
_IN_RUN_REFUSALS = (TriggerDisposition.PRESCALED, TriggerDisposition.RATE_LIMITED, TriggerDisposition.BUSY)


class SentTrigger(NamedTuple):
    """One call's outcome for one decision."""

    id: str
    # None if the call raised an error.
    result: TriggerResult | None
    # The number of requests that the call has sent.
    attempt_count: int


def iterate_record_violations(
    sent_triggers: Sequence[SentTrigger],
    records_by_run: Mapping[int, Sequence[TriggerRecordInfo]],
    is_loss_expected: Callable[[SlotId, MissingRange], bool],
) -> Iterator[str]:
    """Call this when all records are final."""
    calls: defaultdict[str, list[SentTrigger]] = defaultdict(list)
    for sent in sent_triggers:
        calls[sent.id].append(sent)
    records: defaultdict[str, list[tuple[int, TriggerRecordInfo]]] = defaultdict(list)
    for run_number, run_records in records_by_run.items():
        if [record.number for record in run_records] != list(range(1, len(run_records) + 1)):
            yield f"the trigger records of run {run_number} are not numbered from 1 without a gap"
        for record in run_records:
            records[record.id].append((run_number, record))
    for trigger_id in sorted(calls.keys() | records.keys()):
        results = [sent.result for sent in calls[trigger_id] if sent.result and sent.result.disposition.has_record]
        is_uncertain = any(not (sent.result and sent.result.disposition.is_refusal) for sent in calls[trigger_id])
        expected_counts = (1,) if results else (0, 1) if is_uncertain else (0,)
        if len(records[trigger_id]) not in expected_counts:
            outcomes = [sent.result.disposition.value if sent.result else "unknown" for sent in calls[trigger_id]]
            yield f"trigger {trigger_id} has the outcomes {outcomes}, and {len(records[trigger_id])} records"
        for run_number, record in records[trigger_id]:
            yield from _check_record(run_number, record, results, is_loss_expected)


def _check_record(
    run_number: int,
    record: TriggerRecordInfo,
    results: Sequence[TriggerResult],
    is_loss_expected: Callable[[SlotId, MissingRange], bool],
) -> Iterator[str]:
    name = f"the record of trigger {record.id} in run {run_number}"
    if record.state is not (RecordState.INCOMPLETE if record.missing else RecordState.COMPLETE):
        yield f"{name} has state={record.state} and missing={record.missing}"
    for result in results:
        replied = result.run_number, result.start_tick, result.end_tick, result.slots
        if replied != (run_number, record.start_tick, record.end_tick, record.slots):
            yield f"{name} differs from the reply's run, ticks and slots {replied}"
    confirmed_slots = {
        slot for item in results for slot in parse_slots(item.slots) if slot not in item.unconfirmed_slots
    }
    for missing in record.missing:
        if not all(
            is_loss_expected(slot, missing) for slot in confirmed_slots.intersection(parse_slots(missing.slots))
        ):
            yield f"{name} lacks {missing}, although the reply had confirmed those slots"


def iterate_dead_time_violations(sent_triggers: Sequence[SentTrigger], counts: Mapping[str, int]) -> Iterator[str]:
    """`counts` has the refusals of all runs by reason. An attempt whose reply no client saw may add any refusal."""
    results = [
        sent.result
        for sent in sent_triggers
        if sent.result and sent.result.disposition is not TriggerDisposition.OUTCOME_UNKNOWN
    ]
    seen_counts = Counter(result.disposition for result in results)
    unseen_count = sum(sent.attempt_count for sent in sent_triggers) - len(results)
    for reason in (disposition for disposition in TriggerDisposition if disposition.is_refusal):
        refused_ids = {result.id for result in results if result.disposition is reason}
        min_count = len(refused_ids) if reason in _IN_RUN_REFUSALS else 0
        if not min_count <= counts.get(reason, 0) <= (max_count := seen_counts[reason] + unseen_count):
            yield f"the runs count {counts.get(reason, 0)} triggers as {reason}; expected {min_count} to {max_count}"
