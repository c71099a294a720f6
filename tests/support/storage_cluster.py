"""Helpers for storage tests on a real cluster."""

import dataclasses

from runctl.model.ticks import to_ticks
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.profiles import PROFILES, build_profile
from tests.support.waiting import wait_until


def build_unarchived_config(overrides=None, **profile_fields):
    """Without archivers nothing is trimmed, so the storage nodes hold the only copies."""
    return build_profile(dataclasses.replace(PROFILES["small"], archiver_count=0, **profile_fields), overrides)


def get_condition_keys(cluster):
    return {condition.key for condition in cluster.client.get_status().conditions}


def wait_for_capture(cluster, run, duration_s=1.0):
    """Wait until every slot has saved `duration_s` more of `run` than any slot has now."""
    tick = max(run.start_tick, *(slot.saved_tick for slot in cluster.client.list_slots())) + to_ticks(duration_s)
    wait_until(lambda: all(slot.saved_tick >= tick for slot in cluster.client.list_slots()))


def wait_for_repair(cluster):
    wait_until(lambda: any(event.kind == "copies_repaired" for event in cluster.client.list_events()), 60)
    wait_until(lambda: not {"storage_copy_missing", "storage_unreadable"} & get_condition_keys(cluster), 60)


def stop_and_audit(cluster):
    """Return the reasons for which ticks were lost."""
    assert cluster.client.stop_run().pending_ticks == 0
    report = audit_cluster(cluster)
    assert report.ok, report.violations
    assert report.verified_ticks > 0
    return {reason for reason, tick_count in report.lost_ticks_by_reason.items() if tick_count}
