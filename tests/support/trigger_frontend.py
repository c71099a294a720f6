"""A model of a front-end's answers to SubmitDecisions, as docs/frontend-protocol.md describes them."""

from collections import Counter

from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import MAX_DECISION_LEAD_TICKS, SubmissionResult, SubmissionResults, SubmissionStatus

RING_DEPTH_TICKS = to_ticks(10)


class ModelFrontend:
    def __init__(self, get_present_tick):
        self._get_present_tick = get_present_tick
        self.is_full = False
        # By ID.
        self.held = {}
        self.recorded = {}
        self.refusals = {}

    def submit_decisions(self, _connection, request):
        found_decisions = [self.held.get(trigger_id) for trigger_id in request.lookup_ids]
        self.refusals |= {entry.id: entry for entry in request.refusals}
        results = list(map(self._hold_decision, request.submissions))
        return SubmissionResults(results, found_decisions, Counter(item.type for item in self.recorded.values()))

    def _hold_decision(self, submission):
        decision, present_tick = submission.decision, self._get_present_tick()
        if decision.id in self.held:
            result = SubmissionResult(SubmissionStatus.DUPLICATE, self.held[decision.id])
        elif decision.start_tick < present_tick - RING_DEPTH_TICKS:
            return SubmissionResult(SubmissionStatus.EXPIRED)
        elif decision.tick > present_tick + MAX_DECISION_LEAD_TICKS:
            return SubmissionResult(SubmissionStatus.EARLY)
        elif self.is_full:
            return SubmissionResult(SubmissionStatus.FULL)
        else:
            result, self.held[decision.id] = SubmissionResult(SubmissionStatus.HELD), decision
        if submission.is_recorded:
            self.recorded[decision.id] = self.held[decision.id]
        return result


def count_refusals(frontends):
    counts = Counter()
    for entry in {key: entry for frontend in frontends for key, entry in frontend.refusals.items()}.values():
        counts[entry.reason] += entry.count
    return counts
