"""When a standby should try to raise the term. The compare-and-swap makes any answer safe; this one avoids duels."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from runctl.etcd.keys import TermRecord
from runctl.protocol.membership import ControllerHeartbeat

# A controller that has just started must first hear the daemons, or it would take them all for dead.
WARM_UP_S = 1.0
# Extra wait of a controller that hears few daemons, or that was itself replaced recently.
CAMPAIGN_DELAY_S = 1.5
# The wait doubles whenever it is replaced again by a controller that it cannot hear, up to 24 s.
MAX_DUEL_COUNT = 5
DUEL_WINDOW_S = 120.0
# The winner of a term has this long to learn of it and become active, provided that it sends heartbeats.
ACTIVATION_TIMEOUT_S = 1.5
# Every change of controller adds load, so after consecutive short terms the timeout grows exponentially.
SHORT_TERM_S = 5.0
BACKOFFS_S = (0.0, 0.0, 0.75, 1.5, 3.0)
BACKOFF_WINDOW_S = 10.0
# A controller that hears less than this fraction of what another hears is partly cut off.
MIN_VISIBILITY_RATIO = 0.75


class PeerHeartbeat(NamedTuple):
    heartbeat: ControllerHeartbeat
    last_heartbeat_time: float


class Election:
    """Times are on the observer's clock, which starts at 0."""

    def __init__(self) -> None:
        self._term = 0
        self._term_time = self._confirmed_time = 0.0
        self._deposed_time = float("-inf")
        # The consecutive depositions by unheard successors, and the peers that were heard at the latest decision.
        self._duel_count = 0
        self._peer_count = 0
        self._short_term_count = 0
        self.heard_term = 0

    def record_deposition(self, now: float) -> None:
        is_repeat = now - self._deposed_time < DUEL_WINDOW_S
        self._duel_count = min(self._duel_count + 1, MAX_DUEL_COUNT) if is_repeat else 1
        self._deposed_time = self._confirmed_time = now

    def decide_campaign(
        self,
        now: float,
        stored: TermRecord | None,
        peers: Sequence[PeerHeartbeat],
        alive_count: int,
        timeout_s: float,
        *,
        is_active_server_down: bool = False,
    ) -> bool:
        stored_term = stored.term if stored else 0
        if stored_term != self._term:
            was_short = self._term > 0 and now - self._term_time < SHORT_TERM_S
            self._short_term_count = min(self._short_term_count + 1, len(BACKOFFS_S) - 1) if was_short else 0
            self._term, self._term_time, self._confirmed_time = stored_term, now, now
        self.heard_term = 0
        is_partly_cut_off = alive_count <= 1
        for heartbeat, last_heartbeat_time in peers:
            is_active = heartbeat.active_term >= max(1, stored_term)
            is_confirming = is_active and heartbeat.alive_count >= MIN_VISIBILITY_RATIO * alive_count
            # An older heartbeat counts too: it may have arrived while the caller waited for the store.
            if is_confirming:
                self._confirmed_time = max(self._confirmed_time, last_heartbeat_time)
            if now - last_heartbeat_time > timeout_s / 2:
                continue
            is_partly_cut_off |= alive_count < MIN_VISIBILITY_RATIO * heartbeat.alive_count
            if stored and heartbeat.incarnation == stored.incarnation and now - self._term_time < ACTIVATION_TIMEOUT_S:
                self._confirmed_time = max(self._confirmed_time, last_heartbeat_time)
            if is_active:
                # Hearing the successor shows that the two are not in a duel.
                self._duel_count = 0
            if is_confirming:
                self.heard_term = heartbeat.active_term
        is_confirmed_by_peer = any(
            heartbeat.heard_term >= max(1, stored_term) and now - last_heartbeat_time < timeout_s / 2
            for heartbeat, last_heartbeat_time in peers
        )
        # After a partition ends, a successor that is still not heard has failed.
        if len(peers) > self._peer_count:
            self._duel_count = min(self._duel_count, 1)
        self._peer_count = len(peers)
        if is_partly_cut_off or self._duel_count:
            timeout_s += CAMPAIGN_DELAY_S * 2 ** max(0, self._duel_count - 1)
        # The backoff protects a controller that is only busy, and the other daemons of its server are then heard.
        if now - self._term_time < BACKOFF_WINDOW_S and not is_active_server_down:
            timeout_s += BACKOFFS_S[self._short_term_count]
        return now > WARM_UP_S and now - self._confirmed_time > timeout_s and not is_confirmed_by_peer


def has_healthy_successor(peers: Sequence[PeerHeartbeat], alive_count: int, min_cpu_fraction: float = math.inf) -> bool:
    """Return whether one of `peers` has CPU time, and hears about `alive_count` daemons or more.

    A peer that was recently starved counts only if its probes got `min_cpu_fraction` of a core.
    """
    return any(
        (not heartbeat.was_recently_starved or heartbeat.cpu_fraction >= min_cpu_fraction)
        and heartbeat.alive_count >= MIN_VISIBILITY_RATIO * alive_count
        for heartbeat, _ in peers
    )
