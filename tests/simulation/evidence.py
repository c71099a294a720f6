"""Collects the evidence for `runctl.sim.properties` from the saves, the schedule and the losses."""

from collections import defaultdict
from itertools import pairwise

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.store import Outcome
from runctl.model.ticks import MAX_TICK, intersect_ranges
from runctl.runs.coverage import compute_coverage, iterate_logs
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.properties.alerts import iterate_alert_violations
from runctl.sim.properties.evidence import CaptureEvidence, RangeEvent
from runctl.sim.properties.health import iterate_health_violations, list_outages


class EvidenceRecorder:
    def __init__(self, cluster):
        self._cluster = cluster
        # What the clients sent and were told.
        self.claims, self.alerts, self.exclusions = [], [], {}
        # For each slot and stream, the fragments that the oracle has read back.
        self.stored_ranges = {}
        self._saves = []
        # Each is the tick of a commit and its control record.
        self._commits = []
        apply_transaction = cluster.store.apply_transaction

        def observe_transaction(transaction):
            result = apply_transaction(transaction)
            if result.outcome is Outcome.APPLIED and CONTROL.prefix in transaction.puts:
                self._commits.append((cluster.get_present_tick(), CONTROL.decode(transaction.puts[CONTROL.prefix])))
            return result

        cluster.store.apply_transaction = observe_transaction

    def record_save(self, slot, stream, start_tick, end_tick):
        """Storage has just acknowledged fragments, and no gap record, for [start_tick, end_tick)."""
        self._saves.append(((slot, stream), RangeEvent(start_tick, end_tick, self._cluster.get_present_tick())))

    def collect_evidence(self):
        evidence = CaptureEvidence(self._cluster.spec)
        for log, save in self._saves:
            evidence.acknowledgements[log].append(save)
        for key, gap in self._cluster.read_table(LOSSES).items():
            evidence.losses[parse_log_key(LOSSES, key)].append(gap)
        for log, request in self._iterate_requests():
            evidence.requests[log].append(request)
        return evidence

    def check_replies(self, evidence, counts):
        """Assert that the clients were told the truth, and add to `counts` how much was checked."""
        outages = list_outages(evidence, self._collect_scheduled_exclusions())
        counts.update(outages=len(outages), health_claims=len(self.claims), acknowledged_alerts=len(self.alerts))
        violation = next(iterate_health_violations(outages, self.claims), None)
        assert not violation, f"P5: {violation}"
        violation = next(iterate_alert_violations(evidence, self.alerts, self.stored_ranges, self.exclusions), None)
        assert not violation, f"P6: {violation}"

    def _collect_scheduled_exclusions(self):
        ranges = defaultdict(list)
        for (commit_tick, control), (next_commit_tick, _) in pairwise([*self._commits, (MAX_TICK, None)]):
            for exclusion in control.exclusions:
                for slot in exclusion.slots if exclusion.stop_tick == MAX_TICK else ():
                    ranges[slot].append((commit_tick, next_commit_tick))
        return ranges

    def _iterate_requests(self):
        """A tick is requested from the first commit in which a run or dump has it, if it has it in the end."""
        records = [*self._cluster.read_table(RUNS).values(), *self._cluster.read_table(DUMPS).values()]
        final_records = {(type(record), record.number): record for record in records}
        for commit_tick, control in self._commits:
            for record in control.list_records():
                final_record = final_records.get((type(record), record.number), record)
                for slot, stream, coverage in iterate_logs(record):
                    for part in intersect_ranges(
                        coverage.requested, compute_coverage(final_record, slot)[stream].requested
                    ):
                        yield (slot, stream), RangeEvent(*part, commit_tick)
