"""Passes schedules and proposals on to the other writers of this process's slots.

Invariant: before a writer confirms a slot, it has sent its schedule to the slot's other writers. A proposal goes to all
peers, unless its outcome is being confirmed, or a working controller publishes that first.

Every writer normally gets both from its agent, and has about 30 peers. So forwarding everything at once would multiply
the messages of a start by that number, while the command waits for the same processes.
"""

import math
from collections.abc import Callable, Iterable

from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.windows import ShareWindows
from runctl.runs.proposals import HeldProposals

# Longer than a commit and its publication normally take, and far shorter than the ring.
PROPOSAL_SHARING_DELAY_S = 0.75


class ScheduleSharing:
    def __init__(self, proposals: HeldProposals, send_message: Callable[[str, ShareWindows], None]) -> None:
        self._proposals = proposals
        self._send_message = send_message
        # By peer: the highest schedule version that it has been sent.
        self._sent_versions: dict[str, int] = {}
        # When the peers get the latest proposal, and the lowest schedule version that replaces it.
        self._due_time, self._proposed_version = math.inf, 0

    @property
    def has_pending_proposal(self) -> bool:
        return self._due_time < math.inf or bool(self._proposals.proposals)

    def share_schedule(self, update: ScheduleUpdate, peers: Iterable[str]) -> None:
        """Call this before a confirmation. Its sender goes on until a writer of every slot has `update`."""
        if update.schedule.version >= self._proposed_version:
            self._due_time = math.inf
        for peer in peers:
            if self._sent_versions.get(peer, 0) < update.schedule.version:
                self._sent_versions[peer] = update.schedule.version
                self._send_message(peer, ShareWindows([], update))

    def record_proposal(self, now: float) -> None:
        self._due_time = min(self._due_time, now + PROPOSAL_SHARING_DELAY_S)
        self._proposed_version = self._proposals.proposed_version

    def share_overdue_proposals(
        self, update: ScheduleUpdate | None, published_version: int, peers: Iterable[str], now: float
    ) -> None:
        """Call this periodically. `published_version` is 0 unless its controller has since answered this process.

        A controller that has answered has also finished sending that version to the peers.
        """
        if published_version >= self._proposed_version:
            self._due_time = math.inf
        elif now >= self._due_time:
            self._due_time = math.inf
            for peer in peers:
                self._send_message(peer, ShareWindows([], update, self._proposals.proposals))
