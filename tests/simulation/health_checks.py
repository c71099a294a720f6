"""Scripts that observe health and alarms as a client does."""

import asyncio
import contextlib
from itertools import groupby
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import patch

from runctl.etcd.shift_tables import ALARMS
from runctl.model.health import compute_health
from runctl.model.live_time import ReadinessSummary
from runctl.process_control.trigger_readiness import TriggerReadiness
from runctl.protocol.queries import GetHealth
from runctl.transport.errors import TransportError
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.faults import restart_nodes
from tests.simulation.virtual_cluster import CONTROLLER_KINDS


class HealthSample(NamedTuple):
    elapsed_s: float
    health: str
    conditions: list


def run_health_script(play_script, seed=1, **options):
    """Await `play_script(cluster, operator)` on an idle, healthy cluster with a 10 s ring. No oracle checks it."""

    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await asyncio.sleep(1)
        await play_script(cluster, operator)

    replacement = patch.multiple(
        scenario, play_and_check_properties=play_scenario, Oracle=lambda _: SimpleNamespace(counts={})
    )
    result = scenario.run_seed(seed, is_tolerated=True, mutate=replacement.start, **options)
    assert not result.failure, result.failure


async def sample_health(cluster, operator, duration_s):
    start_time, samples = cluster.loop.time(), []
    while cluster.loop.time() < start_time + duration_s:
        with contextlib.suppress(TransportError):
            conditions = (await operator.controller.call(GetHealth())).conditions
            samples.append(HealthSample(cluster.loop.time() - start_time, compute_health(conditions), conditions))
        await asyncio.sleep(0.02)
    return samples


def list_health_changes(samples, after_s=0.0):
    return [health for health, _ in groupby(sample.health for sample in samples if sample.elapsed_s >= after_s)]


def read_alarms(cluster):
    return {alarm.condition.key: alarm for alarm in cluster.read_table(ALARMS).values()}


def restart_active_controllers(cluster, cells=CONTROLLER_KINDS):
    restart_nodes(cluster, [cluster.read_term(cell).node for cell in cells])


def ignore_triggers(monkeypatch):
    """Let only the slots decide the live time. The simulation has no API server, so no tick would be live."""
    monkeypatch.setattr(TriggerReadiness, "build_summary", lambda _, present_tick: ReadinessSummary(present_tick, []))
