"""Alerts while an API server is cut off, or etcd has no quorum."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
from runctl.sim.acknowledgements import read_acknowledged_alerts
from tests.support.progress import sleep_until_tick
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert, wait_for_dump, wait_for_run
from tests.support.waiting import wait_until


def test_dump_is_complete_when_the_first_api_server_is_cut_off_from_the_cluster(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 4, "dump.pretrigger_s": 1})
    settings = cluster.client.settings
    target = f"server/{cluster.spec.list_nodes(NodeKind.API)[0].server.name}"
    peers = [f"server/{server.name}" for server in cluster.spec.servers if f"server/{server.name}" != target]
    cluster.inject_fault("network-partition", target, peers=[*peers, "role/frontend"])
    isolated_client = Client(replace(settings, endpoints=settings.endpoints[:1]), failover_timeout_s=0)
    with Client(settings) as client, isolated_client:
        alert = send_numbered_alert(client, "burst")
        assert (alert.disposition, alert.number) == ("accepted", 1)
        assert alert.unconfirmed_slots == []
        with pytest.raises(OutcomeUnknownError, match="keeps trying"):
            isolated_client.send_alert("burst")
    assert wait_for_dump(cluster, 1).state == "complete"
    cluster.restore(target)
    wait_until(lambda: cluster.client.get_status().health == "healthy")
    check_promises(cluster)
    assert [(dump.stop_tick, dump.alert_count) for dump in cluster.client.list_dumps()] == [(alert.stop_tick, 1)]


def test_commands_that_commit_as_etcd_returns_wait_for_the_unrecorded_dump(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 10, "dump.pretrigger_s": 1})
    sleep_until_tick(cluster, cluster.client.start_run().start_tick + to_ticks(1))
    targets = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.ETCD)[:2]]
    cluster.inject_fault("pause", *targets)
    alert = cluster.client.send_alert()
    assert alert.number is None
    # After these restarts, only the agents know of the alert.
    cluster.inject_fault("kill", *(f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.API)))
    with Client(cluster.client.settings, failover_timeout_s=30) as client, ThreadPoolExecutor() as executor:
        commands = [executor.submit(client.exclude_slots, [5], "noisy"), executor.submit(client.stop_run, wait=False)]
        sleep_until_tick(cluster, alert.accepted_tick + to_ticks(5))
        cluster.restore(*targets)
        for command in commands:
            command.result()
    wait_until(cluster.client.list_dumps)
    dump = wait_for_dump(cluster, 1)
    assert (dump.state, dump.saved_ticks) == ("complete", 24 * (alert.stop_tick - alert.start_tick))
    assert wait_for_run(cluster, 1).stop_tick >= alert.stop_tick
    assert cluster.client.get_status().excluded == [5]
    check_promises(cluster)
    assert [item.stop_tick for item in read_acknowledged_alerts(cluster.layout)] == [alert.stop_tick]
