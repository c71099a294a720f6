"""Brings the control record, the registry and the loss index of an older store up to what the cluster has seen."""

import secrets
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, build_loss_key, parse_log_key
from runctl.etcd.store import LIST_TIMEOUT_S, Store
from runctl.model.archive import ArchiveRebuild, build_archive_rebuild
from runctl.model.blocks import LogId
from runctl.model.control import UNKNOWN_GENERATION, ControlRecord, DumpRecord, RunState
from runctl.model.gap_totals import subtract_totals
from runctl.model.gaps import Gap, LogGap
from runctl.model.run_state_cache import RecordT
from runctl.model.ticks import MAX_TICK, Tick, TickRange, TickSet, clip_ranges
from runctl.protocol.membership import HighWaterMarks
from runctl.runs.change import ControlChange
from runctl.runs.tables import DUMPS, REGISTRY_VERSION, RUNS, LossReview

# A client may have been given numbers that no surviving daemon had heard of yet, so this many are skipped.
SKIPPED_NUMBER_COUNT = 10
# No daemon keeps the IDs of queued runs, so many more of these are skipped.
SKIPPED_QUEUE_NUMBER_COUNT = 1000
# The value of RECOVERY with which a restore requests a recovery. The store has not gone back in time then.
RESTORE_EVIDENCE = "it lacked runs or dumps of a backup"
LOST_END_REASON = "record lost with the store"


def skip_used_numbers(change: ControlChange, marks: HighWaterMarks) -> None:
    change.raise_counters(
        max(marks.run_number, change.control.last_run_number) + SKIPPED_NUMBER_COUNT,
        max(marks.dump_number, change.control.last_dump_number) + SKIPPED_NUMBER_COUNT,
        max(marks.schedule_version, change.control.schedule_version) + SKIPPED_NUMBER_COUNT,
    )
    for name in change.control.partitions:
        last_number = change.control.get_partition(name).last_queue_number
        change.update_partition(name, last_queue_number=last_number + SKIPPED_QUEUE_NUMBER_COUNT)


def build_registry_version_put() -> dict[str, bytes]:
    """The value is random, because an older store would repeat a counter or a revision."""
    return {REGISTRY_VERSION.prefix: REGISTRY_VERSION.encode(secrets.token_hex(8))}


def compute_rebuild_tick(stored: ControlRecord, previous_tick: Tick | None) -> Tick:
    """Return the value of REBUILD for an older store. `previous_tick` is that of an unfinished rebuild."""
    ticks = [stored.last_tick, *(record.start_tick for record in stored.list_records())]
    return min(ticks if previous_tick is None else [*ticks, previous_tick])


def rewind_archive_rebuild(rebuild: ArchiveRebuild, logs: Iterable[LogId], start_tick: Tick) -> ArchiveRebuild:
    """Have the trimmed ticks of `logs` examined again from `start_tick`. Files may list them as `not_requested`."""
    return build_archive_rebuild({log: min(rebuild.get_examined_tick(*log), start_tick) for log in logs})


def build_loss_review(stored: ControlRecord, revision: int, previous: LossReview | None) -> LossReview:
    """Return the value of LOSS_REVIEW for an older store at `revision`. `previous` is that of an unfinished review."""
    keys = (*map(RUNS.build_key, stored.runs), *map(DUMPS.build_key, stored.dumps))
    return LossReview(previous.revision, (*previous.record_keys, *keys)) if previous else LossReview(revision, keys)


def is_superseded_branch(seen: ControlRecord, stored: ControlRecord) -> bool:
    """Return whether `stored` has a transition, alert or command that came after `seen`, whatever their versions are.

    Suppose that a cluster is installed anew, and starts a run. A server of the old installation then returns with a
    higher `schedule_version`. Its record does not descend from the stored one, and adopting it would end the run.
    """
    return _find_latest_tick(stored) > _find_latest_tick(seen)


def _find_latest_tick(control: ControlRecord) -> Tick:
    """Return a tick that no change to `control` decreases."""
    return max(control.last_tick, control.rewound_tick, control.last_alert_tick, control.last_command_tick)


def settle_record(record: RecordT, end_tick: Tick) -> RecordT:
    """Return the final form of a record that is no longer in the control record. An open run ends at `end_tick`."""
    if isinstance(record, DumpRecord):
        return replace(record, is_closed=True, is_settled=True)
    if record.stop_tick == MAX_TICK:
        record = replace(record, stop_tick=max(record.start_tick, end_tick), end_reason=LOST_END_REASON)
    pauses = tuple(clip_ranges(record.pauses, record.start_tick, record.stop_tick))
    return replace(record, state=RunState.STOPPED, pauses=pauses, deferred_action=None, is_saved=True, is_settled=True)


def completes_record(record: RecordT, stored: RecordT) -> bool:
    """Return whether `stored` was settled from an earlier form of `record`, because its end was not known.

    A backup also knows the generation of a run that a recovery has added without one.
    """
    if not stored.is_settled:
        return False
    if isinstance(stored, DumpRecord):
        is_wider = record.start_tick <= stored.start_tick and record.stop_tick >= stored.stop_tick
        return is_wider and record.alert_count > stored.alert_count
    if (
        stored.config_generation == UNKNOWN_GENERATION != record.config_generation
        and record.stop_tick >= stored.stop_tick
    ):
        return record.start_tick == stored.start_tick
    is_later = record.end_reason != LOST_END_REASON or record.stop_tick > stored.stop_tick
    return stored.end_reason == LOST_END_REASON and record.start_tick == stored.start_tick and is_later


async def plan_missing_losses(store: Store, losses: Sequence[LogGap]) -> dict[str, bytes]:
    """Return the puts for the ticks of `losses` that the loss index does not cover."""
    if not losses:
        return {}
    indexed: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    indexed_totals: defaultdict[LogId, list[Gap]] = defaultdict(list)
    for key, value, _ in (await store.get_range(LOSSES.prefix, LOSSES.prefix_end, timeout_s=LIST_TIMEOUT_S)).entries:
        loss = LOSSES.decode(value or b"")
        if loss.lost_ticks:
            indexed_totals[parse_log_key(LOSSES, key)].append(loss)
        else:
            indexed[parse_log_key(LOSSES, key)].append((loss.start_tick, loss.end_tick))
    indexed_ticks = defaultdict(TickSet, {log: TickSet(ranges) for log, ranges in indexed.items()})
    puts: dict[str, bytes] = {}
    for slot, stream, loss in losses:
        log = slot, stream
        if loss.lost_ticks:
            missing = subtract_totals(loss, indexed_totals[log])
            indexed_totals[log] += missing
        else:
            missing = [
                Gap(*ticks, loss.reason)
                for ticks in indexed_ticks[log].list_missing_ranges(loss.start_tick, loss.end_tick)
            ]
        puts |= {build_loss_key(log, gap): LOSSES.encode(gap) for gap in missing}
    return puts
