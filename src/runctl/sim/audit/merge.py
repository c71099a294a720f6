"""The audit's decision, as a pure function of the cluster's state, the digests and the ledgers."""

from collections import Counter
from collections.abc import Iterator

from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, clip_ranges, count_ticks, intersect_ranges
from runctl.sim.audit.digest import MachineDigest
from runctl.sim.audit.inventory import FileInventory
from runctl.sim.audit.log_assembly import AssembledLog
from runctl.sim.audit.log_checks import (
    SourceHistory,
    check_frontend_losses,
    check_loss_index,
    check_loss_records,
    check_loss_totals,
    check_production,
    check_requests,
    count_unreadable_gap_ticks,
    index_ledgers,
    list_data_ranges,
    list_losses,
)
from runctl.sim.audit.record_checks import LogRequests, check_dumps, check_runs, collect_capture_starts, index_requests
from runctl.sim.audit.report import AuditError, AuditReport, Violation, ViolationKind
from runctl.sim.audit.state import ClusterState
from runctl.sim.audit.trigger_checks import check_file_entries, index_ledger_entries
from runctl.sim.frontend.ledger import Ledger
from runctl.sim.frontend.settings import index_traffic

MAX_LISTED_PER_KIND = 10


def merge_digests(
    state: ClusterState, digests: list[MachineDigest], ledgers: list[Ledger], present_tick: Tick
) -> AuditReport:
    # Their data is real, so no ledger says what it should be. Its copies and its coverage are still checked.
    real_slots = {slot.slot for slot in state.spec.slots if slot.frontend in state.spec.supervised_frontends}
    if not real_slots.issuperset(state.spec.slots_by_id) or not real_slots:
        _check_traffic(digests, ledgers)
    inventory = FileInventory(digests, state.catalogue)
    sources, requests = index_ledgers(ledgers, present_tick), index_requests(state)
    capture_starts = collect_capture_starts(state)
    archive_copy_count = min(state.spec.replica_count, len(state.spec.list_nodes(NodeKind.ARCHIVER)))
    violations = [
        violation
        for violation in inventory.violations
        if violation.kind is not ViolationKind.ALTERED or violation.slot not in real_slots
    ]
    violations += (violation for violation in _check_entries(digests, ledgers) if violation.slot not in real_slots)
    violations += [*check_dumps(state), *check_runs(state)]
    lost_ticks: Counter[str] = Counter()
    verified_ticks = pending_ticks = excused_ticks = 0
    recorded_ids = [(slot, stream) for slot, record in state.slot_records.items() for stream in record.logs]
    log_ids = {*recorded_ids, *state.extents, *state.layouts, *state.trimmed_ticks, *inventory.traced, *requests}
    for log_id in sorted(log_ids):
        log = AssembledLog(log_id, state, inventory, archive_copy_count)
        source = sources.get(log_id, SourceHistory([], {}, MAX_TICK))
        log_requests = requests.get(log_id, LogRequests([], [], [], []))
        if log_id[0] not in real_slots:
            check_production(log, source)
            check_loss_records(log, source, state, capture_starts)
            check_frontend_losses(log, source)
        check_loss_index(log)
        check_loss_totals(log)
        check_requests(log, log_requests)
        violations += log.violations
        for loss in list_losses(log, log_requests):
            # A `storage_lost` range that was migrated from store format 1 can include the idle time since tick 0.
            is_declared = loss.gap_reason is GapReason.STORAGE_LOST
            lost_ranges = clip_ranges(log_requests.requested, *loss[:2]) if is_declared else [loss[:2]]
            lost_ticks[str(loss.gap_reason)] += count_ticks(lost_ranges)
            if loss.gap_reason is GapReason.CAUSE_UNKNOWN:
                excused_ticks += count_ticks(intersect_ranges(lost_ranges, source.outage_ranges))
        if tick_count := count_unreadable_gap_ticks(log):
            lost_ticks[str(GapReason.PACKET_LOSS)] += tick_count
        verified_ticks += count_ticks(list_data_ranges(log))
        pending = clip_ranges(log.pending, MIN_TICK, present_tick)
        pending_ticks += count_ticks(intersect_ranges(log_requests.requested, pending))
    counts: Counter[ViolationKind] = Counter()
    listed: list[Violation] = []
    for violation in dict.fromkeys(violations):
        counts[violation.kind] += 1
        if counts[violation.kind] <= MAX_LISTED_PER_KIND:
            listed.append(violation)
    return AuditReport(
        ok=not violations,
        violations=listed,
        violation_counts=dict(counts),
        lost_ticks=lost_ticks.total(),
        lost_ticks_by_reason=dict(lost_ticks),
        frontend_lost_ticks=lost_ticks[GapReason.FRONTEND_DOWN] + excused_ticks,
        verified_ticks=verified_ticks,
        pending_ticks=pending_ticks,
        compared_bytes=inventory.compared_bytes,
        log_count=len(log_ids),
    )


def _check_entries(digests: list[MachineDigest], ledgers: list[Ledger]) -> Iterator[Violation]:
    produced = index_ledger_entries(ledgers)
    for file in (file for digest in digests for node in digest.nodes for file in node.files):
        content = dict(file.logs)
        for log, entries in file.entries:
            yield from check_file_entries(file.name, log, content[log], entries, produced)


def _check_traffic(digests: list[MachineDigest], ledgers: list[Ledger]) -> None:
    if not ledgers:
        raise AuditError("found no front-end ledger; digest the --directory of each `runctl sim frontend` too")
    recorded = index_traffic([ledger.plan for ledger in ledgers])
    for traffic in {traffic for digest in digests for traffic in digest.traffic}:
        if recorded.get((traffic.slot, traffic.stream)) != traffic:
            raise AuditError(
                f"no ledger records the traffic with which slot {traffic.slot} was digested; collect the ledgers of "
                "all front-ends, and digest with the configuration file that they were started with"
            )
