"""Collects the evidence for `runctl.sim.properties` from the saves, the schedule and the losses."""

from itertools import pairwise

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.store import Outcome
from runctl.model.schedule import compute_requested_ranges
from runctl.model.ticks import MAX_TICK, MIN_TICK, clip_ranges, intersect_ranges
from runctl.runs.coverage import derive_schedule, iterate_logs
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.properties.evidence import CaptureEvidence, RangeEvent


class EvidenceRecorder:
    def __init__(self, world):
        self._world = world
        self._saves = []
        # Each is the tick of a commit and the encoded control record.
        self._control_commits = []
        apply_transaction = world.store.apply_transaction

        def observe_transaction(transaction):
            result = apply_transaction(transaction)
            if result.outcome is Outcome.APPLIED and CONTROL.prefix in transaction.puts:
                self._control_commits.append((world.get_present_tick(), transaction.puts[CONTROL.prefix]))
            return result

        world.store.apply_transaction = observe_transaction

    def record_save(self, slot, stream, start_tick, end_tick):
        """Storage has just acknowledged fragments, and no gap record, for [start_tick, end_tick)."""
        self._saves.append(((slot, stream), RangeEvent(start_tick, end_tick, self._world.get_present_tick())))

    def collect_evidence(self):
        evidence = CaptureEvidence(self._world.spec)
        for log, save in self._saves:
            evidence.acknowledgements[log].append(save)
        for key, gap in self._world.read_table(LOSSES).items():
            evidence.losses[parse_log_key(LOSSES, key)].append(gap)
        for log, request in self._iterate_requests():
            evidence.requests[log].append(request)
        return evidence

    def _iterate_requests(self):
        """A tick of a run or dump is requested from the first commit that schedules it."""
        world = self._world
        schedules = [(tick, derive_schedule(CONTROL.decode(value))) for tick, value in self._control_commits]
        records = [*world.read_table(RUNS).values(), *world.read_table(DUMPS).values()]
        logs = [log for record in records for log in iterate_logs(record)]
        for (commit_tick, schedule), (next_commit_tick, _) in pairwise([*schedules, (MAX_TICK, None)]):
            for slot, stream, coverage in logs:
                scheduled = compute_requested_ranges(schedule, world.spec.slots_by_id[slot], stream)
                for part in intersect_ranges(coverage.requested, clip_ranges(scheduled, MIN_TICK, next_commit_tick)):
                    yield (slot, stream), RangeEvent(*part, commit_tick)
