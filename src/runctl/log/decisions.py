"""A bounded record of one writer's decisions, from which an operator can learn why it acted. There is no I/O here.

A steady flush is no decision, so recording costs nothing while all is well, and the record reaches far back.
"""

import math
from collections import deque

from runctl.protocol.history import DecisionKind, WriterDecision

MAX_DECISION_COUNT = 1024
# A decision that equals one of the latest REPETITION_SEARCH_COUNT, and follows it within this time, is only counted.
REPETITION_INTERVAL_S = 2.0
REPETITION_SEARCH_COUNT = 32
# With these, a writer reacts to a fault, or to its end.
REACTION_KINDS = frozenset(
    {
        DecisionKind.PEER_LOST,
        DecisionKind.TOOK_OVER,
        DecisionKind.YIELDED,
        DecisionKind.HELPED,
        DecisionKind.NODE_AVOIDED,
        DecisionKind.LOSS_RECORDED,
    }
)


class DecisionRecord:
    def __init__(self) -> None:
        self._decisions: deque[WriterDecision] = deque(maxlen=MAX_DECISION_COUNT)
        # The latest occurrence of any of REACTION_KINDS.
        self.reaction_time = -math.inf

    def add_decision(self, kind: DecisionKind, subject: int | str, detail: str, now: float) -> None:
        if kind in REACTION_KINDS:
            self.reaction_time = now
        for _, decision in zip(range(REPETITION_SEARCH_COUNT), reversed(self._decisions), strict=False):
            if decision.kind is kind and decision.subject == subject:
                if decision.detail == detail and now - decision.last_time < REPETITION_INTERVAL_S:
                    decision.last_time, decision.count = now, decision.count + 1
                    return
                break
        self._decisions.append(WriterDecision(kind, subject, detail, now, now))

    def list_decisions(self, start_time: float = -math.inf) -> list[WriterDecision]:
        """Return those of the latest MAX_DECISION_COUNT that have occurred since `start_time`, oldest first."""
        return [decision for decision in self._decisions if decision.last_time >= start_time]
