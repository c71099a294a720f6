"""Helpers for storage tests on a real cluster."""

import dataclasses

from runctl.sim.profiles import PROFILES, build_profile
from tests.support.waiting import wait_until


def build_unarchived_config(overrides=None, **profile_fields):
    """Without archivers nothing is trimmed, so the storage nodes hold the only copies."""
    return build_profile(dataclasses.replace(PROFILES["small"], archiver_count=0, **profile_fields), overrides)


def get_condition_keys(cluster):
    return {condition.key for condition in cluster.client.get_status().conditions}


def wait_for_repair(cluster):
    wait_until(lambda: any(event.kind == "copies_repaired" for event in cluster.client.list_events()), 60)
    wait_until(lambda: not {"storage_copy_missing", "storage_unreadable"} & get_condition_keys(cluster), 60)
