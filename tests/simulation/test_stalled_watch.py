"""A controller whose watch of etcd has stalled does not take included slots for excluded."""

import asyncio
from itertools import groupby

from runctl.model.health import compute_health
from runctl.model.ticks import to_ticks
from runctl.protocol.queries import GetHealth, GetSlots
from runctl.runs import exclusions
from runctl.runs.tables import CONTROL
from tests.simulation.health_checks import run_health_script
from tests.simulation.store import RemoteStore

SLOTS = frozenset({1, 2})


class StalledMember:
    """While `is_stalled`, it serves no earlier watch. Unless `has_successor`, it serves no listing either."""

    def __init__(self, monkeypatch, has_successor):
        self.is_stalled = False
        watch_range, get_ranges = RemoteStore.watch_range, RemoteStore.get_ranges

        async def watch_until_stalled(*arguments):
            is_affected = not self.is_stalled
            async for batch in watch_range(*arguments):
                while is_affected and self.is_stalled:
                    await asyncio.sleep(0.1)
                yield batch

        async def get_ranges_unless_stalled(*arguments, **options):
            while self.is_stalled and not has_successor:
                await asyncio.sleep(0.1)
            return await get_ranges(*arguments, **options)

        monkeypatch.setattr(RemoteStore, "watch_range", watch_until_stalled)
        monkeypatch.setattr(RemoteStore, "get_ranges", get_ranges_unless_stalled)


async def include_slots_during_stall(cluster, operator, member):
    await operator.start_run()
    await operator.commit_change(lambda change: exclusions.exclude_slots(change, SLOTS, True, "noisy"))
    await asyncio.sleep(2)
    member.is_stalled = True
    await operator.commit_change(lambda change: exclusions.include_slots(change, SLOTS, ""))


async def poll_health(cluster, operator, duration_s):
    """Return the changes of health, as an API server that has read the control record sees them."""
    request, healths = GetHealth(cluster.read_table(CONTROL)[CONTROL.prefix].schedule_version), []
    for _ in range(round(10 * duration_s)):
        healths.append(compute_health((await operator.controller.call(request)).conditions))
        await asyncio.sleep(0.1)
    return [health for health, _ in groupby(healths)]


def test_controller_that_cannot_catch_up_is_degraded(monkeypatch):
    member = StalledMember(monkeypatch, has_successor=False)

    async def play_script(cluster, operator):
        await include_slots_during_stall(cluster, operator, member)
        await poll_health(cluster, operator, 1)
        assert await poll_health(cluster, operator, 5) == ["degraded"]
        member.is_stalled = False
        assert (await poll_health(cluster, operator, 8))[-1] == "healthy"

    run_health_script(play_script)


def test_controller_replaces_its_stalled_watch_and_the_slots_resume(monkeypatch):
    member = StalledMember(monkeypatch, has_successor=True)

    async def play_script(cluster, operator):
        await include_slots_during_stall(cluster, operator, member)
        await poll_health(cluster, operator, 2.5)
        slots = (await operator.controller.call(GetSlots())).slots
        assert min(max(slot.saved_ticks.values()) for slot in slots) > cluster.get_present_tick() - to_ticks(1)

    run_health_script(play_script)
