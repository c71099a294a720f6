"""One check of all the promises, for the end of any test on a cluster from the fixtures."""

import time

from runctl.model.timing import derive_timing
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.promises import (
    RESUME_BOUND_S,
    collect_evidence,
    finish_captures,
    iterate_capture_violations,
    list_losses,
)
from runctl.sim.properties.headroom import list_lossless_saves
from tests.support.headroom import assert_ring_headroom
from tests.support.waiting import wait_until

MOVE_MARGIN_S = 1.0


def check_promises(cluster, initial_slots=None, *, movable_slots=(), loss_reasons=(), headroom_exemption=None):
    """Let the dumps end, stop the runs, assert P1 to P6, and return the audit's report.

    `initial_slots` is an earlier result of `list_slots`: since then, only `movable_slots` may have changed owner.
    Ticks may be lost only for one of `loss_reasons`. A `headroom_exemption` lets saves take longer than the ring.
    """
    finish_captures(cluster)
    if initial_slots is not None:
        assert list_moved_slots(cluster, initial_slots) <= set(movable_slots), "a healthy slot changed owner"
    losses = list_losses(cluster)
    assert [gap for gap in losses if gap.reason not in loss_reasons] == []
    assert list(iterate_capture_violations(cluster)) == []
    audit = audit_cluster(cluster)
    assert audit.ok, "\n".join(map(str, audit.violations))
    assert audit.verified_ticks > 0
    assert audit.pending_ticks == 0
    assert {reason for reason, tick_count in audit.lost_ticks_by_reason.items() if tick_count} <= set(loss_reasons)
    saves = list_lossless_saves(collect_evidence(cluster, losses))
    assert headroom_exemption or [save for save in saves if save.unsaved_age_s >= RESUME_BOUND_S] == []
    assert_ring_headroom(saves, headroom_exemption)
    return audit


def check_cluster_headroom(cluster):
    """For a test that expects no loss and does not end with `check_promises`."""
    assert_ring_headroom(list_lossless_saves(collect_evidence(cluster, list_losses(cluster))))


def count_moves(cluster, initial_slots):
    """Return the number of moves since `initial_slots`, for each slot that has moved."""
    move_counts = {slot.slot: slot.move_count for slot in cluster.client.list_slots()}
    changes = {slot.slot: move_counts.get(slot.slot, slot.move_count) - slot.move_count for slot in initial_slots}
    return {slot: count for slot, count in changes.items() if count}


def list_moved_slots(cluster, initial_slots):
    return set(count_moves(cluster, initial_slots))


def wait_for_moves(cluster, initial_slots, orphans, fault_time):
    """Require that exactly `orphans` have moved, once each, within the eviction timeout plus 1 s from `fault_time`."""
    timeout_s = fault_time + derive_timing(cluster.spec).eviction_timeout_s + MOVE_MARGIN_S - time.monotonic()
    wait_until(lambda: list_moved_slots(cluster, initial_slots) >= orphans, timeout_s)
    assert count_moves(cluster, initial_slots) == dict.fromkeys(orphans, 1)


def list_owned_slots(slots, servers):
    return {slot.slot for slot in slots if slot.server in servers}
