"""What an operator is told about losses, overload and outages."""

import re
import time

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import wait_for_capture
from tests.support.run_checks import wait_for_dump
from tests.support.storage_cluster import get_condition_keys
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster("small", {"dump.duration_s": 1, "dump.pretrigger_s": 0.1})


@pytest.fixture
def cluster(shared_cluster):
    wait_until(lambda: shared_cluster.client.get_status().health == "healthy", 60)
    return shared_cluster


def find_alarm(cluster, text):
    return next((alarm for alarm in cluster.client.list_alarms() if text in alarm.cause), None)


def test_slow_etcd_follower_is_named_before_any_failure(cluster):
    leader = wait_until(lambda: cluster.client.get_status().store_leader)
    follower = next(node.server.name for node in cluster.spec.list_nodes(NodeKind.ETCD) if node.server.name != leader)
    cluster.inject_fault("slow-disk", f"server/{follower}", delay_s=0.5)
    try:
        wait_until(
            lambda: f"etcd members on {follower} take up to" in " ".join(cluster.client.get_status().reasons), 10
        )
        assert cluster.client.get_status().health == "at_risk"
    finally:
        cluster.restore(f"server/{follower}")


def test_wrong_payload_checksums_raise_an_alarm_and_export_says_so(cluster, tmp_path):
    run = cluster.client.start_run()
    cluster.inject_fault("frontend-corrupt", "site/underground", corruption="payload-checksum", slots=[2])
    try:
        assert wait_until(lambda: find_alarm(cluster, "payload checksums"), 10).slots == [2]
    finally:
        cluster.restore("site/underground")
        cluster.client.stop_run()
    result = run_cli(cluster, "export", "--run", run.number, "--output", tmp_path)
    assert "fragments of slots 2 do not match their CRC-32C" in result.stderr


def test_cut_surface_link_comes_first_and_leaves_unknown_figures_blank(cluster):
    cluster.client.start_run()
    wait_for_capture(cluster)
    cluster.inject_fault("network-partition", "site/surface")
    try:
        wait_until(lambda: {disk.state for disk in cluster.client.list_storage() if disk.site == "surface"} == {"down"})
        archivers = [disk for disk in run_cli_json(cluster, "get", "storage") if disk["kind"] == "archiver"]
        assert [(disk["write_bytes_per_s"], disk["time_to_full_s"]) for disk in archivers] == [(None, None)] * 2
        assert not re.search(r"surface-s1 .*\d", run_cli(cluster, "get", "storage").stdout)
        wait_until(lambda: "site surface is unreachable" in cluster.client.get_status().conditions[0].cause)
    finally:
        cluster.restore("site/surface")
        cluster.client.stop_run()


def test_dump_that_lost_everything_shows_in_alarms_events_metrics_and_verify(cluster):
    client = cluster.client
    cluster.inject_fault("frontend-link-down", "site/underground")
    try:
        wait_until(lambda: client.get_status().health == "degraded", 3)
        with pytest.raises(CommandRefusedError, match="degraded"):
            client.start_run()
        client.send_alert()
        assert wait_for_dump(cluster, 1, 30).state == "incomplete"
    finally:
        cluster.restore("site/underground")

    alarm = find_alarm(cluster, "dump 1 lost")
    assert (alarm.state, alarm.severity) == ("active", "critical")
    events = [event for event in client.list_events() if event.kind in ("dump_ended", "dump_settled")]
    assert "incomplete" in events[-1].message
    assert run_cli(cluster, "verify", "--dump", 1).stdout.startswith("DATA LOST")
    series = re.escape('runctl_lost_slot_seconds_total{kind="dump",reason="frontend_down"}')
    [value] = re.findall(series + r" (\S+)", client.get_bytes("/metrics", {}).decode())
    assert float(value) == pytest.approx(to_seconds(client.list_dumps()[0].lost_ticks))


def test_drained_server_raises_no_alarm_and_a_shelved_server_does_not_hide_its_rack(cluster):
    client = cluster.client
    run_cli(cluster, "drain", "r4-s3")
    cluster.inject_fault("power-loss", "server/r4-s3")
    try:
        wait_until(lambda: {server.name: server.state for server in client.list_servers()}["r4-s3"] == "off")
        # Longer than the three seconds after which a rack's alarm is raised.
        time.sleep(4)
        assert "rack_down/r4" not in {*get_condition_keys(cluster), *(alarm.key for alarm in client.list_alarms())}
        client.undrain_server("r4-s3")
        client.shelve_alarm(wait_until(lambda: find_alarm(cluster, "r4-s3 are down")).key, 3600, "a part is on order")
        cluster.inject_fault("power-loss", "rack/r4")
        assert wait_until(lambda: find_alarm(cluster, "rack r4 is down")).state == "active"
    finally:
        cluster.restore("rack/r4")


def test_lost_quorum_comes_before_the_slots_that_cannot_move(cluster):
    client = cluster.client
    targets = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.ETCD)[1:]]
    slot = client.list_slots()[0]
    targets += [f"process/readout-{server}-0" for server in (slot.server, slot.standby_server, slot.auxiliary_server)]
    cluster.inject_fault("pause", *targets)
    try:
        wait_until(lambda: "slots_unowned" in get_condition_keys(cluster))
        wait_until(lambda: not client.get_status().is_store_available)
        reasons = client.get_status().reasons
        assert "cannot reach a quorum" in reasons[0] and "apply the configuration" not in " ".join(reasons)
    finally:
        cluster.restore(*targets)
