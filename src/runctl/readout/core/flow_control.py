"""Decides how much a process may claim, from how quickly its earlier claims were saved."""

from collections.abc import Container

from runctl.log.batches import Batch
from runctl.log.replication import BatchRouter
from runctl.model.identifiers import SlotId
from runctl.model.leases import WriterRole
from runctl.model.timing import JITTER_S
from runctl.protocol.leases import Bottleneck
from runctl.readout.core.claims import (
    HELP_DELAY_S,
    NEGLIGIBLE_WINDOW_FRACTION,
    ReadCandidate,
    ReadStep,
    TakeoverTimeouts,
    grant_candidates,
    limit_slots,
)
from runctl.readout.core.groups import MIN_READ_STEP_BYTES, READ_STEP_S
from runctl.readout.core.slot_table import SlotTable

# A process counts as helped for this long after another writer has saved a part of one of its slots.
HELP_MEMORY_S = 5.0
# A writer takes over a claim only if that is this many times as old as its own claims become.
CLAIM_TAKEOVER_FACTOR = 2
# A slot is stalled while its oldest claim is older than this multiple of the time in which the window should be saved.
# Saturated links and disks often reach three times that, and the slot that is furthest behind must not then go last.
STALLED_CLAIM_FACTOR = 5
# For this long, the duration of the last saved claim is evidence of the process's speed.
CLAIM_SAMPLE_LIFETIME_S = 2.0
# From this size on, a flush costs more for its bytes than for its messages and decisions.
MIN_BULK_FLUSH_BYTES = 2**20


class FlowControl:
    def __init__(self, slots: SlotTable, router: BatchRouter) -> None:
        self._slots = slots
        self._router = router
        # The duration of the latest saved claim, and when that was saved.
        self._claim_s = self._save_time = 0.0
        # For the slots that this writer leads it follows the window, and for the others it is the least.
        self.read_step = self.min_read_step = ReadStep(READ_STEP_S, MIN_READ_STEP_BYTES)
        # At the latest grant, the leading slots' rate filled MIN_BULK_FLUSH_BYTES in one flush interval.
        self.is_bulk = False

    def record_save(self, batch: Batch, now: float) -> None:
        self._claim_s, self._save_time = now - batch.claim_time, now

    def measure_claim_duration(self, now: float) -> float:
        ages_s = [capture.measure_claim_age(now) for capture in self._slots.captures.values() if not capture.is_blocked]
        return max([*ages_s, self._claim_s if now - self._save_time < CLAIM_SAMPLE_LIFETIME_S else 0.0])

    def measure_timeouts(self, now: float) -> TakeoverTimeouts:
        """A process that is short of CPU time has slow claims itself, so it does not repeat the work of another.

        The delays ignore the measured jitter. A lossy peer inflates that, and is the very writer that needs help.
        """
        window, timing = self._router.window, self._slots.timing
        delay_s = HELP_DELAY_S + timing.jitter_s - JITTER_S
        own_claim_s = max(self.measure_claim_duration(now), self._router.monitor.estimate_append_duration(now))
        return TakeoverTimeouts(
            help_delay_s=delay_s + timing.flush_interval_s + window.latency_s,
            claim_timeout_s=delay_s + max(window.duration_s, CLAIM_TAKEOVER_FACTOR * own_claim_s),
        )

    def find_bottleneck(self, now: float) -> Bottleneck | None:
        """Return what limits this process, if its claims take clearly longer than their latency."""
        claim_s = self.measure_claim_duration(now)
        if claim_s < self._router.window.duration_s / 2:
            return None
        # A claim is a read and then an append, so the read takes the rest of its duration.
        append_s = self._router.monitor.estimate_append_duration(now)
        return Bottleneck.APPENDS if append_s > claim_s - append_s else Bottleneck.READS

    def find_stalled_slots(self, now: float) -> set[SlotId]:
        max_age_s = STALLED_CLAIM_FACTOR * self._router.window.duration_s
        return {
            slot
            for slot, capture in self._slots.captures.items()
            if capture.is_blocked or (capture.has_claims and capture.measure_claim_age(now) > max_age_s)
        }

    def select_grants(
        self, candidates: list[ReadCandidate], stalled_slots: Container[SlotId], now: float
    ) -> list[ReadCandidate]:
        """Return the parts of `candidates` that fit the window and the capacity.

        A stalled slot gets only what the others leave of the window, and its claims do not count against theirs. Its
        ticks are the oldest, so one slot with slow storage nodes would otherwise hold back all slots of the process.
        """
        window_bytes, grid_ticks = self._resize_window(now), self._slots.ring.grid_ticks
        captures, limit_bytes = self._slots.captures, self._router.window.get_memory_limit(now)
        claims = {slot: capture.count_claimed_bytes() for slot, capture in captures.items() if capture.has_claims}
        busy_slots = [slot for slot in claims if slot not in stalled_slots]
        flowing = [candidate for candidate in candidates if candidate.slots[0] not in stalled_slots]
        superseded_bytes = self._router.count_superseded_bytes()
        claimed_bytes = superseded_bytes + sum([claims[slot] for slot in busy_slots])
        grants = grant_candidates(
            self._limit_to_capacity(flowing, busy_slots), window_bytes, limit_bytes, claimed_bytes, grid_ticks
        )
        if stalled := [candidate for candidate in candidates if candidate.slots[0] in stalled_slots]:
            claimed_bytes = superseded_bytes + sum(claims.values()) + sum([grant.byte_count for grant in grants])
            stalled = self._limit_stalled_candidates(
                stalled, [*claims, *[slot for each in grants for slot in each.slots]]
            )
            grants += grant_candidates(stalled, window_bytes, limit_bytes, claimed_bytes, grid_ticks)
        return grants

    def _limit_stalled_candidates(
        self, candidates: list[ReadCandidate], claimed_slots: list[SlotId]
    ) -> list[ReadCandidate]:
        """A stalled slot of another owner waits in the ring while any claims fill the capacity, until it is forced."""
        captures = self._slots.captures
        first = [
            each for each in candidates if each.is_forced or captures[each.slots[0]].lease.role is WriterRole.OWNER
        ]
        others = [candidate for candidate in candidates if candidate not in first]
        busy_slots = [*claimed_slots, *[slot for candidate in first for slot in candidate.slots]]
        return first + limit_slots(others, busy_slots, self._count_usable_capacity())

    def _count_usable_capacity(self) -> int:
        return max(self._slots.slot_capacity, sum([capture.is_leading for capture in self._slots.captures.values()]))

    def _limit_to_capacity(self, candidates: list[ReadCandidate], busy_slots: list[SlotId]) -> list[ReadCandidate]:
        """A slot that this process has given up occupies its capacity until its claims are saved.

        A stalled claim can take very long. So owned slots and forced reads wait only for the `busy_slots`, whose
        claims are not stalled.
        """
        captures = self._slots.captures
        involved_slots = [*busy_slots, *[candidate.slots[0] for candidate in candidates]]
        if all(captures[slot].lease.role is WriterRole.OWNER for slot in involved_slots):
            return candidates
        owned_slots = [
            slot
            for slot, capture in captures.items()
            if capture.lease.role is WriterRole.OWNER and capture.needs_capacity
        ]
        slot_count = self._count_usable_capacity()
        claimed_slots = [slot for slot, capture in captures.items() if capture.has_claims and not capture.is_blocked]
        first = [candidate for candidate in candidates if candidate.slots[0] in owned_slots or candidate.is_forced]
        others = [candidate for candidate in candidates if candidate not in first]
        others = limit_slots(others, [*owned_slots, *claimed_slots], slot_count)
        return limit_slots(first + others, busy_slots, slot_count)

    def _resize_window(self, now: float) -> float:
        log_count, bytes_per_s, dump_bytes_per_s, is_helped = 0, 0.0, 0.0, False
        for capture in self._slots.captures.values():
            if capture.is_leading and not capture.is_blocked:
                log_count += len(capture.logs)
                bytes_per_s += capture.estimate_rate()
                dump_bytes_per_s += capture.spec.dump_bytes_per_s
                is_helped |= now - capture.statistics.help_time < HELP_MEMORY_S
        self.is_bulk = bytes_per_s * self._slots.timing.flush_interval_s >= MIN_BULK_FLUSH_BYTES
        self._router.window.set_minimum(log_count, bytes_per_s, self._slots.timing.flush_interval_s, is_helped)
        window_bytes = self._router.window.get_size(now)
        # One step of all slots fills half of the window. Shorter steps would make a look-back wait for round trips.
        if log_count:
            self.read_step = ReadStep(
                max(READ_STEP_S, window_bytes / 2 / max(1.0, bytes_per_s, dump_bytes_per_s)),
                # Beside a fast slot each round trip is long, so a slow one takes the largest step that need not wait.
                max(MIN_READ_STEP_BYTES, 0.9 * NEGLIGIBLE_WINDOW_FRACTION * window_bytes),
            )
        return window_bytes
