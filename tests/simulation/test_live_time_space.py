"""A moment is live only if the disks have room for a whole dump."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.runs.live_time_records import LIVE_TIME
from tests.simulation.health_checks import ignore_triggers, run_health_script
from tests.simulation.virtual_cluster import use_two_replicas

DUMP_BYTES = 200_000_000


def declare_rates(spec):
    spec = use_two_replicas(spec)
    bytes_per_s = round(DUMP_BYTES / len(spec.slots) / (spec.dump.pretrigger_s + spec.dump.duration_s))
    return replace(spec, slots=tuple(replace(slot, raw_bytes_per_s=bytes_per_s) for slot in spec.slots))


@pytest.mark.parametrize(
    ("free_fractions", "expected_state"),
    [([0.8] * 4, "live"), ([0.4] * 4, "slots_unavailable"), ([3, 0.3, 0.3, 0.3], "slots_unavailable")],
)
def test_live_time_needs_room_for_each_copy_of_a_dump(free_fractions, expected_state, monkeypatch):
    ignore_triggers(monkeypatch)
    monkeypatch.setattr("runctl.slot_control.capacity_monitor.CapacityMonitor._is_load_light", lambda _: False)

    async def play_script(cluster, _operator):
        for disk, fraction in zip(cluster.disks.values(), free_fractions, strict=True):
            await disk.allocate_file("other", disk.total_bytes - round(fraction * DUMP_BYTES))
        await asyncio.sleep(10)
        [segments] = cluster.read_table(LIVE_TIME).values()
        assert list(segments[-1].tick_counts) == [expected_state]

    run_health_script(play_script, edit_spec=declare_rates)
