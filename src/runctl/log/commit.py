"""Decides a slot's logs from its record, the schedule, the writers' reports and the fences' answers. It does no I/O.

Invariant: a saved tick ends up in the log (F1). The final tick passes a hole only when every listed lease is fenced
below its end and no answer holds its ticks (F5), a retired lease is dropped only when all that the answers hold is
decided (F6), and an extent is committed only when `replica_count` nodes have synced it (F7).
"""

from bisect import bisect_right
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import Struct
from msgspec.structs import replace

from runctl.log.fencing import FenceAnswer, compute_fenced_tick, list_found_extents, omit_dropped_epochs
from runctl.log.horizon import ExaminedTicks, find_horizon
from runctl.log.skipped import list_forgotten_skips
from runctl.model.extents import (
    Extent,
    accumulate_epochs,
    count_racks,
    list_extent_ranges,
    replace_extents,
    select_extents,
)
from runctl.model.gaps import (
    Gap,
    GapReason,
    clip_gaps,
    intersect_gaps,
    list_gap_ranges,
    merge_gaps,
    rank_observation,
    select_gaps,
)
from runctl.model.identifiers import Epoch, Stream
from runctl.model.leases import Lease, LogState, SlotRecord, WriterRole
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    Tick,
    TickInterval,
    TickRange,
    clip_ranges,
    find_overlap,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from runctl.protocol.storage import FenceEntry

# A request for an older skipped range needs the archive, once that range is trimmed.
MIN_SKIPPED_COUNT = 8
# For each log, one decision adds, finalizes and trims at most this many extents each, and adds at most this many
# losses. So it fits in an etcd transaction, however long the control plane was down. It also examines only about this
# many entries of each input, so it does not block the controller's event loop.
MAX_CHANGE_COUNT = 1000
# This bounds the size of a slot's record. The oldest of `LogState.frontend_gaps` are kept, because they expire first.
MAX_FRONTEND_GAP_COUNT = 32


class LogFacts(Struct, kw_only=True):
    """What is known about one log besides its LogState."""

    trimmed_tick: Tick = MIN_TICK
    # Both are sorted and disjoint.
    committed_extents: list[Extent] = []
    committed_losses: list[Gap] = []
    # Trimmed ticks that the archive has reported as `not_requested`.
    archived_skips: list[TickRange] = []
    reported_extents: list[Extent] = []
    reported_losses: list[Gap] = []
    # They include every stored gap of `reported_extents`.
    stored_gap_ranges: list[TickRange] = []
    # What the slot's present state explains. Full disks explain only the ticks after the last reported loss.
    unsavable: list[Gap] = []
    requested: list[TickRange] = []
    # Whether `requested` has every undecided tick that a writer can have been asked to save. That is never known of a
    # dump's stream, because an alert reaches the writers without etcd.
    has_all_requests: bool = False
    # The ticks whose loss cannot be attributed to a late alert.
    timely: list[TickRange] = []
    # Earlier ticks had left the ring when the writers last reported.
    expired_tick: Tick = MIN_TICK
    # The first tick that a writer then held in memory or was reading.
    queued_tick: Tick = MAX_TICK
    # No new window can start before this tick or before a tick that is saved, whichever is lower.
    requestable_tick: Tick = MIN_TICK
    # Both are empty unless the log is rebuilt: the past ticks that the registry's runs and dumps requested, and the
    # ticks that the archive has, or None until those are known.
    history: list[TickRange] = []
    archived: list[TickRange] | None = []


@dataclass
class SlotDecision:
    record: SlotRecord
    # The changed logs' complete lists of extents, and the losses and trims to add.
    extents: dict[Stream, list[Extent]] = field(default_factory=dict)
    losses: dict[Stream, list[Gap]] = field(default_factory=dict)
    trimmed_ticks: dict[Stream, Tick] = field(default_factory=dict)
    # False if the change only records reported extents, which can wait.
    is_urgent: bool = False
    # The record gains a loss's reason, which can wait only for the answers of a fence that is about to close its hole.
    has_new_reasons: bool = False
    # MAX_CHANGE_COUNT has left changes for another decision, which must follow this one's commit.
    is_partial: bool = False
    # For each such log, the first tick of the extents that were left out.
    omitted_ticks: dict[Stream, Tick] = field(default_factory=dict)
    # The fence that the listed leases' nodes must answer before more can be decided.
    fence: FenceEntry | None = None
    # Data that too few nodes hold. Once it is copied, it counts as a reported extent.
    copies: list[tuple[Stream, Extent]] = field(default_factory=list)


def decide_slot(
    record: SlotRecord,
    logs: Mapping[Stream, LogFacts],
    answers: Mapping[str, FenceAnswer],
    lost_nodes: Collection[str],
    replica_count: int,
) -> SlotDecision:
    decision = SlotDecision(replace(record, logs=dict(record.logs)))
    fence_ticks = dict.fromkeys(logs, MIN_TICK)
    has_requested_hole = has_expired_tail = has_unexamined_ticks = False
    for stream, all_facts in logs.items():
        examined = _select_examined_ticks(record.logs[stream], stream, all_facts, answers.values())
        facts = replace(
            all_facts,
            reported_extents=examined.clip_intervals(all_facts.reported_extents),
            # The last loss is where `unsavable` begins to apply.
            reported_losses=examined.clip_intervals(all_facts.reported_losses) + all_facts.reported_losses[-1:],
        )
        needs_unrequested = answers and facts.has_all_requests
        unrequested = subtract_ranges([(MIN_TICK, MAX_TICK)], facts.requested) if needs_unrequested else []
        adoptable = [
            omit_dropped_epochs(answer, stream, record, answers, lost_nodes, unrequested)
            for answer in _clip_answers(answers.values(), stream, examined)
        ]
        holes = _add_extents(decision, stream, facts, adoptable, examined, replica_count)
        fence_ticks[stream] = _close_holes(decision, stream, facts, holes, examined.horizon_tick, answers, lost_nodes)
        if not examined.is_complete:
            has_unexamined_ticks = True
            has_advanced = decision.record.logs[stream].final_tick > record.logs[stream].final_tick
            decision.is_partial |= has_advanced or examined.ranges[-1][1] < MAX_TICK
        open_holes = clip_ranges(holes[:-1], decision.record.logs[stream].final_tick, MAX_TICK)
        has_requested_hole |= bool(open_holes and intersect_ranges(open_holes, facts.requested))
        has_requested_hole |= _has_undecided_history(decision.record.logs[stream], facts, holes)
        # An open run's hole that no data follows yet. It grows during an outage, so only its first loss is awaited.
        if record.is_rebuilding and stream not in decision.losses:
            tail = clip_ranges(holes[-1:], decision.record.logs[stream].final_tick, facts.expired_tick)
            has_expired_tail |= bool(intersect_ranges(tail, facts.requested))

    def is_finished(lease: Lease) -> bool:
        # A lease that explains a hole, by a lost node or by a forgotten record, stays until the hole is committed.
        excluded_nodes = () if has_requested_hole else lost_nodes
        is_fenced = all(compute_fenced_tick(lease, stream, answers, excluded_nodes) == MAX_TICK for stream in logs)
        explains_hole = (has_requested_hole or has_expired_tail) and lease.writer is None
        is_decided = not decision.is_partial and not has_unexamined_ticks
        return is_fenced and not decision.copies and is_decided and not explains_hole

    leases = tuple(lease for lease in record.leases if lease.role is not WriterRole.RETIRED or not is_finished(lease))
    decision.record = replace(decision.record, leases=leases)
    decision.is_urgent |= decision.is_partial or leases != record.leases
    if not decision.copies and (any(fence_ticks.values()) or any(lease.role is WriterRole.RETIRED for lease in leases)):
        final_ticks = {stream: record.logs[stream].final_tick for stream in logs}
        decision.fence = FenceEntry(record.slot, record.list_retired_epochs(), fence_ticks, final_ticks)
    return decision


def _has_undecided_history(state: LogState, facts: LogFacts, holes: list[TickRange]) -> bool:
    """A past run or dump can lie after the log's last data, or in a skipped range if a backup has added it."""
    undecided = [*state.skipped, *clip_ranges(holes[-1:], state.final_tick, MAX_TICK)] if facts.history else []
    return bool(undecided and intersect_ranges(facts.history, undecided))


def _find_trimmed_tick(stream: Stream, facts: LogFacts, answers: Collection[FenceAnswer]) -> Tick:
    """Storage is ahead of etcd only after a rollback of etcd."""
    return max([facts.trimmed_tick, *(answer.inventories[stream].trimmed_tick for answer in answers)])


def _select_examined_ticks(
    state: LogState, stream: Stream, facts: LogFacts, answers: Collection[FenceAnswer]
) -> ExaminedTicks:
    final_tick = max(state.final_tick, _find_trimmed_tick(stream, facts, answers))
    data: list[Sequence[TickInterval]] = [facts.reported_extents]
    data += [answer.inventories[stream].held for answer in answers]
    inputs = [*data, facts.committed_extents, facts.committed_losses, facts.reported_losses]
    horizon_tick = find_horizon(inputs, final_tick, MAX_CHANGE_COUNT)
    start_tick = max([horizon_tick, *(extent.end_tick for extent in facts.committed_extents[-1:])])
    uncommitted_range = start_tick, find_horizon(data, start_tick, MAX_CHANGE_COUNT)
    return ExaminedTicks(horizon_tick, merge_ranges([(final_tick, horizon_tick), uncommitted_range]))


def _clip_answers(answers: Collection[FenceAnswer], stream: Stream, examined: ExaminedTicks) -> Collection[FenceAnswer]:
    if examined.is_complete:
        return answers
    clipped = []
    for answer in answers:
        inventory = answer.inventories[stream]
        inventory = replace(inventory, held=examined.clip_intervals(inventory.held))
        clipped.append(replace(answer, inventories={stream: inventory}))
    return clipped


def _add_extents(
    decision: SlotDecision,
    stream: Stream,
    facts: LogFacts,
    answers: Collection[FenceAnswer],
    examined: ExaminedTicks,
    replica_count: int,
) -> list[TickRange]:
    """Add the reported and found data, and return the undecided ranges without data. The last ends at MAX_TICK."""
    trimmed_tick = _find_trimmed_tick(stream, facts, answers)
    if trimmed_tick > facts.trimmed_tick:
        decision.trimmed_ticks[stream], decision.is_urgent = trimmed_tick, True
    trimmed_count = bisect_right(facts.committed_extents, trimmed_tick, key=lambda extent: extent.end_tick)
    decision.is_partial |= trimmed_count > MAX_CHANGE_COUNT
    extents = facts.committed_extents[min(trimmed_count, MAX_CHANGE_COUNT) :]
    final_tick = max(decision.record.logs[stream].final_tick, trimmed_tick)
    # While the archive is down, the final part of a log grows without limit, so a decision does not iterate over it.
    covered = [
        (MIN_TICK, final_tick),
        *examined.list_touching_ranges(extents),
        *examined.list_touching_ranges(facts.committed_losses),
    ]
    added = select_extents(facts.reported_extents, covered)
    covered += list_extent_ranges(facts.reported_extents)
    # No hole is closed from `queued_tick` on, and a copy of an append that is still in flight would only add load.
    has_retired_lease = any(lease.role is WriterRole.RETIRED for lease in decision.record.leases)
    in_flight = [] if has_retired_lease else [(facts.queued_tick, MAX_TICK)]
    for extent in list_found_extents(answers, stream, covered + in_flight):
        covered.append((extent.start_tick, extent.end_tick))
        if count_racks(extent.replicas) >= replica_count:
            added.append(extent)
            decision.is_urgent = True
        else:
            decision.copies.append((stream, extent))
    added.sort()
    included = limit_extent_changes(extents, added)
    if len(included) < len(added):
        decision.is_partial, decision.omitted_ticks[stream] = True, added[len(included)].start_tick
    _add_uncounted_ranges(decision, stream, facts, answers, included)
    if (extents := replace_extents(extents, [], included)) != facts.committed_extents:
        decision.extents[stream] = extents
    return subtract_ranges([(MIN_TICK, MAX_TICK)], covered)


def _add_uncounted_ranges(
    decision: SlotDecision, stream: Stream, facts: LogFacts, answers: Collection[FenceAnswer], added: list[Extent]
) -> None:
    found = [tick_range for answer in answers for tick_range in answer.inventories[stream].stored_gap_ranges]
    candidates = facts.stored_gap_ranges + found
    if candidates and (ranges := intersect_ranges(list_extent_ranges(added), candidates)):
        state = decision.record.logs[stream]
        decision.record.logs[stream] = replace(state, uncounted=tuple(merge_ranges([*state.uncounted, *ranges])))
        decision.is_urgent = True


def limit_extent_changes(committed: list[Extent], changes: list[Extent]) -> list[Extent]:
    """Return the prefix of the sorted `changes` that one transaction can apply to the `committed` extents.

    A change rewrites its whole page of extents. So changes that are far apart would exceed etcd's limit on bytes, even
    if they are few, and the prefix also ends MAX_CHANGE_COUNT committed extents after the first change.
    """
    if not changes:
        return []
    limit_index = find_overlap(committed, changes[0].start_tick, MAX_TICK).start + MAX_CHANGE_COUNT
    limit_tick = committed[limit_index].start_tick if limit_index < len(committed) else MAX_TICK
    return [change for change in changes[:MAX_CHANGE_COUNT] if change.start_tick < limit_tick]


def list_closable_holes(facts: LogFacts, holes: list[TickRange], horizon_tick: Tick) -> list[TickRange]:
    """Return the prefix of `holes` that no writer can fill any more, as far as data, a loss or a horizon follows.

    A writer that reports a loss of unrequested ticks may hold an alert that etcd lacks. To skip those ticks would
    discard the reason for their loss, so from the first of them on, only requested ticks are returned.
    """
    unreadable = [(MIN_TICK, facts.expired_tick), *list_gap_ranges(facts.reported_losses)]
    unrequested = subtract_ranges([(MIN_TICK, facts.requestable_tick)], facts.requested)
    fillable = subtract_ranges(holes, [*unreadable, *unrequested])
    end_tick = min(fillable[0][0] if fillable else MAX_TICK, facts.queued_tick, horizon_tick)
    relevant = clip_ranges([*subtract_ranges([(MIN_TICK, MAX_TICK)], holes), *facts.requested], MIN_TICK, end_tick)
    if end_tick < horizon_tick or horizon_tick == MAX_TICK:
        end_tick = max([end for _, end in relevant], default=MIN_TICK)
    closable = clip_ranges(holes, MIN_TICK, end_tick)
    reported = list_gap_ranges(intersect_gaps(facts.reported_losses, closable))
    if unrecorded := subtract_ranges(reported, [*facts.requested, *unrequested]):
        skippable_tick = max([end for _, end in clip_ranges(relevant, MIN_TICK, min(unrecorded)[0])], default=MIN_TICK)
        return subtract_ranges(closable, subtract_ranges([(skippable_tick, MAX_TICK)], facts.requested))
    return closable


def _close_holes(
    decision: SlotDecision,
    stream: Stream,
    facts: LogFacts,
    holes: list[TickRange],
    horizon_tick: Tick,
    answers: Mapping[str, FenceAnswer],
    lost_nodes: Collection[str],
) -> Tick:
    """Advance the final tick. Return the fence tick that more closable holes need, or MIN_TICK."""
    record, state = decision.record, decision.record.logs[stream]

    def find_fenced_tick(excluded_nodes: Collection[str]) -> Tick:
        ticks = [compute_fenced_tick(lease, stream, answers, excluded_nodes) for lease in record.leases]
        return min(ticks, default=MAX_TICK)

    if facts.archived is None and intersect_ranges(facts.history, state.skipped):
        return MIN_TICK
    closable = list_closable_holes(facts, holes, horizon_tick)
    if facts.archived is None or facts.archived:
        # Storage nodes that were replaced since a trim know neither the trim nor the data, so such a hole is no loss.
        archived = facts.requested if facts.archived is None else intersect_ranges(facts.requested, facts.archived)
        closable = clip_ranges(closable, MIN_TICK, min(intersect_ranges(closable, archived), default=(MAX_TICK,))[0])
        if facts.archived:
            # A new installation has skipped these ticks before a backup added their run or dump.
            restored = intersect_ranges(intersect_ranges(archived, facts.history), facts.timely)
            state = replace(state, skipped=tuple(subtract_ranges(state.skipped, restored)))
            rebuilt_tick = _find_rebuilt_tick(record, stream, answers, lost_nodes)
            _trim_archived_hole(decision, stream, facts, holes[0], min(horizon_tick, rebuilt_tick))
    uncopied_tick = min([MAX_TICK, *(extent.start_tick for copied, extent in decision.copies if copied is stream)])
    closed = closable and clip_ranges(closable, MIN_TICK, find_fenced_tick(lost_nodes))
    fence_tick = MIN_TICK if closed == closable else closable[-1][1]
    # These ticks may have been saved: a node has a damaged copy, or only a declaration has fenced them.
    damaged = [tick_range for answer in answers.values() for tick_range in answer.inventories[stream].damaged]
    destroyed = closed and intersect_ranges(closed, [*damaged, (find_fenced_tick(()), MAX_TICK)])
    forgotten = _list_forgotten_skips(decision, stream, facts)
    losses = _list_new_losses(facts, [*forgotten, *state.skipped, *closed], destroyed, record.is_rebuilding)
    # Data that full disks cannot copy holds back the final tick, but not the losses after it.
    final_tick = min(subtract_ranges(holes, closed)[0][0], uncopied_tick, *(ticks[0] for ticks in state.uncounted))
    limit_tick = _find_limit_tick(decision, stream, facts, final_tick, losses)
    decision.is_partial |= limit_tick < MAX_TICK
    final_tick = max(state.final_tick, decision.trimmed_ticks.get(stream, MIN_TICK), min(final_tick, limit_tick))
    losses, closed = clip_gaps(losses, MIN_TICK, limit_tick), clip_ranges(closed, MIN_TICK, final_tick)
    skipped, forgotten_tick = merge_ranges([*state.skipped, *closed]), state.forgotten_tick
    if losses:
        decision.losses[stream] = losses
    if closed or losses:
        decision.is_urgent = True
        skipped = subtract_ranges(skipped, clip_ranges(facts.requested, MIN_TICK, limit_tick))
        # A writer that has just restarted may not have its agent's alerts yet, so no range is forgotten at once.
        retained_tick = min(facts.requestable_tick, state.final_tick)
        kept_count = max(MIN_SKIPPED_COUNT, sum(end > retained_tick for _, end in skipped))
        forgotten_tick = max([forgotten_tick, *(end for _, end in skipped[:-kept_count])])
        skipped = skipped[-kept_count:]
    frontend_gaps = _list_frontend_gaps(state, facts, subtract_ranges(holes, closed), final_tick)
    if new_gaps := subtract_ranges(frontend_gaps, state.frontend_gaps):
        decision.has_new_reasons = True
        decision.is_urgent |= bool(subtract_ranges(new_gaps, closable))
    final_epoch = _finalize_epochs(decision, stream, facts, final_tick)
    record.logs[stream] = LogState(
        final_tick, final_epoch, tuple(skipped), tuple(frontend_gaps), forgotten_tick, state.uncounted
    )
    return fence_tick


def _list_forgotten_skips(decision: SlotDecision, stream: Stream, facts: LogFacts) -> list[TickRange]:
    """The archive's recovery examines the past runs and dumps of a log that is rebuilt."""
    requested = subtract_ranges(facts.requested, facts.history) if facts.history else facts.requested
    trimmed_tick = decision.trimmed_ticks.get(stream, facts.trimmed_tick)
    records = facts.committed_extents, facts.committed_losses
    return list_forgotten_skips(decision.record.logs[stream], requested, trimmed_tick, *records, facts.archived_skips)


def _list_frontend_gaps(
    state: LogState, facts: LogFacts, open_holes: list[TickRange], final_tick: Tick
) -> list[TickRange]:
    """Return the new value of `state.frontend_gaps`. `open_holes` are the holes that are not fenced yet.

    A gap in a dump's look-back waits for seconds, because a fence would also refuse the ticks before the dump, which
    another alert may request. Any gap waits while its fence needs a storage node that is down. Its writers and the
    controller can all restart in that time.
    """
    reported = list_gap_ranges(gap for gap in facts.reported_losses if gap.reason is GapReason.FRONTEND_DOWN)
    ranges = merge_ranges([*state.frontend_gaps, *intersect_ranges(reported, open_holes)])
    return clip_ranges(ranges, final_tick, MAX_TICK)[:MAX_FRONTEND_GAP_COUNT]


def _find_rebuilt_tick(
    record: SlotRecord, stream: Stream, answers: Mapping[str, FenceAnswer], lost_nodes: Collection[str]
) -> Tick:
    """Return the tick below which `answers` show all that the forgotten leases have stored."""
    leases = [lease for lease in record.leases if lease.writer is None]
    return min((compute_fenced_tick(lease, stream, answers, lost_nodes) for lease in leases), default=MIN_TICK)


def _trim_archived_hole(
    decision: SlotDecision, stream: Stream, facts: LogFacts, hole: TickRange, limit_tick: Tick
) -> None:
    """Restore the trim of the log's first hole. Earlier data must be trimmed first, so this deletes nothing."""
    start_tick, extents = hole[0], decision.extents.get(stream, facts.committed_extents)
    if decision.copies or decision.omitted_ticks or (extents and extents[0].start_tick < start_tick):
        return
    archived = clip_ranges(facts.archived or [], start_tick, min(hole[1], limit_tick))
    if archived and archived[0][0] == start_tick and clip_ranges(facts.requested, *archived[0]):
        decision.trimmed_ticks[stream], decision.is_urgent = archived[0][1], True


def _list_new_losses(
    facts: LogFacts, gap_ranges: list[TickRange], destroyed: list[TickRange], is_rebuilding: bool
) -> list[Gap]:
    """Return the requested ticks of `gap_ranges` as losses, and the committed losses whose reason must change."""
    # A window that etcd learned of late may have requested `alert_late` ticks in time.
    late_losses = [gap for gap in facts.committed_losses if gap.reason is GapReason.ALERT_LATE]
    # The loss index lets no other reason replace `alert_late`.
    losses = [replace(gap, reason=GapReason.RING_OVERRUN) for gap in intersect_gaps(late_losses, facts.timely)]
    if lost := intersect_ranges(facts.requested, gap_ranges):
        losses += _classify_losses(lost, facts, destroyed, is_rebuilding)
    return merge_gaps(losses)


def _find_limit_tick(
    decision: SlotDecision, stream: Stream, facts: LogFacts, final_tick: Tick, losses: list[Gap]
) -> Tick:
    """Return the tick at which the decision must stop to stay within MAX_CHANGE_COUNT, or MAX_TICK."""
    finalized = _list_finalized_extents(decision, stream, facts, final_tick)
    limit_tick = decision.omitted_ticks.get(stream, MAX_TICK)
    for changes in (finalized, losses):
        if len(changes) > MAX_CHANGE_COUNT:
            limit_tick = min(limit_tick, changes[MAX_CHANGE_COUNT].start_tick)
    return limit_tick


def _list_finalized_extents(decision: SlotDecision, stream: Stream, facts: LogFacts, final_tick: Tick) -> list[Extent]:
    """Return the untrimmed extents that `final_tick` would make final."""
    start_tick = max(decision.record.logs[stream].final_tick, decision.trimmed_ticks.get(stream, facts.trimmed_tick))
    extents = decision.extents.get(stream, facts.committed_extents)
    return [
        extent for extent in extents[find_overlap(extents, start_tick, final_tick)] if extent.end_tick <= final_tick
    ]


def _finalize_epochs(decision: SlotDecision, stream: Stream, facts: LogFacts, final_tick: Tick) -> Epoch:
    """Give the extents that become final the epochs that readers show, and return the highest."""
    state, extents = decision.record.logs[stream], decision.extents.get(stream, facts.committed_extents)
    finalized = _list_finalized_extents(decision, stream, facts, final_tick)
    shown = accumulate_epochs(finalized, state.final_epoch)
    if shown != finalized:
        decision.extents[stream] = replace_extents(extents, list_extent_ranges(finalized), shown)
    return shown[-1].epoch if shown else state.final_epoch


def _classify_losses(
    lost: list[TickRange], facts: LogFacts, destroyed: list[TickRange], is_rebuilding: bool
) -> list[Gap]:
    """Give each tick of `lost` the first reason that applies to it."""
    reported_tick = max([MIN_TICK, *(gap.end_tick for gap in facts.reported_losses)])
    # A writer that starts just after an outage has not seen it, and reports its last ticks as an overrun.
    unsavable = [gap for gap in facts.unsavable if gap.reason is not GapReason.STORAGE_FULL]
    unsavable += clip_gaps(facts.unsavable, reported_tick, MAX_TICK)
    explanations = [
        *(Gap(*tick_range, GapReason.ALERT_LATE) for tick_range in subtract_ranges(lost, facts.timely)),
        *(Gap(*tick_range, GapReason.STORAGE_LOST) for tick_range in destroyed),
        *sorted([*facts.reported_losses, *unsavable], key=rank_observation),
        # A hole in a rebuilt log may be any loss that etcd has forgotten, or data whose disks have been replaced.
        Gap(MIN_TICK, MAX_TICK, GapReason.CAUSE_UNKNOWN if is_rebuilding else GapReason.RING_OVERRUN),
    ]
    return intersect_gaps(select_gaps(explanations), lost)
