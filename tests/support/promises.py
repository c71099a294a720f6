"""One check of all the promises, for the end of any test on a cluster from the fixtures."""

from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.promises import RESUME_BOUND_S, finish_captures, iterate_capture_violations, iterate_saves, list_losses


def check_promises(cluster, initial_slots=None, *, movable_slots=(), loss_reasons=()):
    """Let the dumps end, stop the runs, assert P1 to P6, and return the audit's report.

    `initial_slots` is an earlier result of `list_slots`: since then, only `movable_slots` may have changed owner.
    Ticks may be lost only for one of `loss_reasons`.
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
    # A slot that was allowed to lose data had no capacity to resume on, so the bound does not apply to it.
    exempt_slots = {gap.slot for gap in losses if gap.reason != "alert_late"}
    saves = (save for save in iterate_saves(cluster, ()) if save.slot not in exempt_slots)
    assert [save for save in saves if save.unsaved_age_s >= RESUME_BOUND_S] == []
    return audit


def list_moved_slots(cluster, initial_slots):
    epochs = {slot.slot: slot.epoch for slot in cluster.client.list_slots()}
    return {slot.slot for slot in initial_slots if epochs.get(slot.slot, slot.epoch) != slot.epoch}


def list_owned_slots(slots, servers):
    return {slot.slot for slot in slots if slot.server in servers}
