"""The faults that accompany a burst, and the verdict on its dump."""

import random
from itertools import combinations
from types import SimpleNamespace

from runctl.model.ticks import to_ticks
from runctl.sim.bench.chaos.bursts import REPLICA_NAMES, Burst, BurstScheduler, Scenario, find_first_alert
from runctl.sim.bench.chaos.tolerance import Impact
from runctl.sim.faults import FaultKind
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document

SPEC = validate_document(build_profile("small"))[0]


def test_healthy_cluster_allows_a_fault_of_the_trigger_servers_wherever_the_replicas_run():
    scheduler = BurstScheduler(SPEC, random.Random(0), list(FaultKind))
    for servers in combinations([server for server in SPEC.servers if server.site == "underground"], 2):
        scheduler.working_replicas = {name: server.name for name, server in zip(REPLICA_NAMES, servers, strict=True)}
        actions = scheduler.draw_scenario_actions(Scenario.TRIGGER_SERVERS, Impact())
        hold_etcd_quorum = all("etcd" in server.roles for server in servers)
        assert len(actions) == (1 if hold_etcd_quorum else 2)
        assert {action.target for action in actions} <= {f"server/{server.name}" for server in servers}


def test_latency_ends_at_the_first_alert_for_that_burst():
    def build_dump(*times_s):
        alerts = [
            SimpleNamespace(trigger_tick=to_ticks(trigger), accepted_tick=to_ticks(at)) for trigger, at in times_s
        ]
        return SimpleNamespace(alerts=alerts)

    late_dump, extended_dump = build_dump((20, 35)), build_dump((10, 12), (20, 20.5))
    burst = Burst(Scenario.NO_FAULT, to_ticks(20), to_ticks(20.5))
    assert find_first_alert(burst, [late_dump, extended_dump]) == (to_ticks(20.5), extended_dump)
    assert find_first_alert(burst, [build_dump((10, 12))]) is None
