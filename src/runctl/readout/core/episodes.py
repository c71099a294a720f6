"""One writer's bounded history of trouble, from which `runctl explain` is answered without a controller. No I/O.

A reaction to a fault, a late tick or a stall opens an episode, which closes after a quiet period. While none is open,
a batch costs three comparisons.
"""

import logging
import math
from collections import deque
from collections.abc import Iterable

from msgspec.structs import replace

from runctl.log.decisions import REACTION_KINDS, DecisionRecord
from runctl.model.identifiers import SlotId
from runctl.protocol.history import DecisionKind, Episode, WriterDecision
from runctl.protocol.leases import Bottleneck

logger = logging.getLogger(__name__)

MAX_EPISODE_COUNT = 256
MAX_EPISODE_DECISION_COUNT = 200
QUIET_PERIOD_S = 2.0
# A tick is late once it has waited this much longer than is normal.
LATE_AGE_S = 0.4
# A shorter sum of stalls explains no failover, so it is not kept by itself.
MIN_STALLED_S = 0.1
_OMITTED_KINDS = (DecisionKind.LEASE_ACCEPTED, DecisionKind.COPYSET_CHOSEN)


class EpisodeRecorder:
    def __init__(self, decisions: DecisionRecord, now: float) -> None:
        self.start_time = now
        self._decisions = decisions
        self._closed_episodes: deque[Episode] = deque(maxlen=MAX_EPISODE_COUNT)
        self._episode: Episode | None = None
        # The latest reaction that an episode has.
        self._reaction_time = -math.inf
        # The slots that this writer has taken over, and has not saved since.
        self._awaited_slots: set[int | str] = set()

    def is_recording(self, age_s: float) -> bool:
        """Return False if the lag of a tick that has waited for `age_s` certainly changes nothing."""
        return bool(self._episode) or age_s > LATE_AGE_S or self._decisions.reaction_time > self._reaction_time

    def record_save(self, slot: SlotId, age_s: float, normal_age_s: float, headroom_s: float, now: float) -> None:
        self._record_lag(slot, age_s, normal_age_s, headroom_s, now)
        if (episode := self._episode) is None or episode.detection_time is None:
            return
        # The first save after a reaction has the tick that has waited since the fault.
        if slot in self._awaited_slots or (episode.first_save_time is None and not self._awaited_slots):
            self._awaited_slots.discard(slot)
            episode.start_time, episode.first_save_time = min(episode.start_time, now - age_s), now

    def record_wait(self, slot: SlotId, age_s: float, normal_age_s: float, headroom_s: float, now: float) -> None:
        """A new process takes the ticks before its start for unsaved, until it has heard from the other writers."""
        if age_s <= now - self.start_time:
            self._record_lag(slot, age_s, normal_age_s, headroom_s, now)

    def _record_lag(self, slot: SlotId, age_s: float, normal_age_s: float, headroom_s: float, now: float) -> None:
        """`normal_age_s` is the sum of the flush interval and the front-end's latency."""
        self._observe_reactions()
        if age_s > normal_age_s + LATE_AGE_S:
            self._extend_episode(now - age_s, now).late_time = now
        if episode := self._episode:
            if age_s > episode.peak_age_s:
                episode.worst_slot, episode.peak_age_s = slot, age_s
            episode.min_headroom_s = min(episode.min_headroom_s, headroom_s)

    def record_stall(self, delay_s: float, now: float) -> None:
        self._extend_episode(now - delay_s, now).stalled_s += delay_s

    def finish_interval(self, bottleneck: Bottleneck | None, now: float) -> None:
        """Call this periodically, after `record_wait` for each slot that the writer saves."""
        self._observe_reactions()
        if (episode := self._episode) is None:
            return
        if bottleneck and episode.late_time == now:
            episode.bottleneck_counts[bottleneck] = episode.bottleneck_counts.get(bottleneck, 0) + 1
        if now - episode.end_time > QUIET_PERIOD_S:
            self._episode = None
            self._awaited_slots.clear()
            if (
                episode.detection_time is not None
                or episode.late_time is not None
                or episode.stalled_s >= MIN_STALLED_S
            ):
                self._closed_episodes.append(replace(self._add_decisions(episode), is_open=False))
                _log_episode(self._closed_episodes[-1], now)

    def list_episodes(self, min_end_time: float) -> list[Episode]:
        episodes = [episode for episode in self._closed_episodes if episode.end_time >= min_end_time]
        return [*episodes, self._add_decisions(self._episode)] if self._episode else episodes

    def _observe_reactions(self) -> None:
        if self._decisions.reaction_time <= self._reaction_time:
            return
        for decision in self._decisions.list_decisions(math.nextafter(self._reaction_time, math.inf)):
            if decision.kind is DecisionKind.YIELDED:
                self._cancel_takeover(decision.subject)
            elif decision.kind in REACTION_KINDS:
                is_new = decision.first_time > self._reaction_time
                time = decision.first_time if is_new else decision.last_time
                episode = self._extend_episode(time, decision.last_time)
                if episode.detection_time is None:
                    episode.detection_time = time
                if decision.kind is DecisionKind.TOOK_OVER and episode.first_save_time is None:
                    self._awaited_slots.add(decision.subject)
        self._reaction_time = self._decisions.reaction_time

    def _cancel_takeover(self, slot: int | str) -> None:
        """A takeover that ends before its first save has changed nothing. One follows most new leases."""
        if slot in self._awaited_slots and (episode := self._episode):
            self._awaited_slots.remove(slot)
            has_effect = episode.first_save_time is not None or episode.late_time is not None
            if not (self._awaited_slots or has_effect or episode.stalled_s >= MIN_STALLED_S):
                self._episode = None

    def _extend_episode(self, start_time: float, end_time: float) -> Episode:
        episode = self._episode = self._episode or Episode(start_time=start_time, end_time=end_time)
        episode.start_time, episode.end_time = min(episode.start_time, start_time), max(episode.end_time, end_time)
        return episode

    def _add_decisions(self, episode: Episode) -> Episode:
        return replace(episode, decisions=_select_distinct(self._decisions.list_decisions(episode.start_time)))


def _select_distinct(decisions: Iterable[WriterDecision]) -> list[WriterDecision]:
    """Return the first of each kind, subject and detail."""
    distinct: dict[object, WriterDecision] = {}
    for decision in decisions:
        if decision.kind not in _OMITTED_KINDS:
            distinct.setdefault((decision.kind, decision.subject, decision.detail), decision)
    return list(distinct.values())[:MAX_EPISODE_DECISION_COUNT]


def _log_episode(episode: Episode, now: float) -> None:
    """The log outlives the process."""
    logger.info(
        "an episode began %.2f s ago and lasted %.2f s: worst_slot=%s peak_age_s=%.2f stalled_s=%.2f decisions=[%s]",
        now - episode.start_time,
        episode.end_time - episode.start_time,
        episode.worst_slot,
        episode.peak_age_s,
        episode.stalled_s,
        ", ".join(f"{item.kind} {item.subject} {item.detail}".strip() for item in episode.decisions),
    )
