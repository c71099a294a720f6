"""`runctl explain` and `runctl logs` on real processes, while etcd and all controllers are frozen."""

from datetime import UTC, datetime, timedelta

import pytest

from runctl.model.identifiers import NodeKind
from runctl.sim.faults import list_process_targets
from tests.support.cli import run_cli, run_cli_json
from tests.support.progress import start_capturing
from tests.support.waiting import wait_until

RACK_SERVERS = ["r4-s1", "r4-s2", "r4-s3"]


def find_incident(cluster, since, resource, servers, taken_over_slots):
    for incident in cluster.client.report_incidents(since).incidents:
        causes = (cause for cause in incident.causes if cause.resource == resource)
        has_cause = any(set(servers) <= set(cause.servers) for cause in causes)
        if has_cause and incident.first_save_s is not None and taken_over_slots <= set(incident.taken_over_slots):
            return incident
    return None


@pytest.mark.parametrize(
    ("kind", "target", "resource", "servers"),
    [
        ("power-loss", "rack/r4", "server", RACK_SERVERS),
        ("slow-disk", "process/storage-r4-s1", "disk", ["r4-s1"]),
        ("network-partition", "server/r4-s3", "network", ["r4-s3"]),
        ("slow-cpu", "process/readout-r4-s3-0", "cpu", ["r4-s3"]),
    ],
)
def test_fault_is_explained_without_a_control_plane(cluster, kind, target, resource, servers):
    start_capturing(cluster)
    slots = [slot for slot in cluster.client.list_slots() if slot.server in servers]
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.ETCD, NodeKind.CONTROLLER))

    start_time = datetime.now(UTC)
    cluster.inject_fault(kind, target, duration_s=4, **({"cpu_percent": 1} if kind == "slow-cpu" else {}))
    expected_slots = {slot.slot for slot in slots if resource in ("server", "network")}
    incident = wait_until(lambda: find_incident(cluster, start_time, resource, servers, expected_slots))

    assert incident.fault_time < start_time + timedelta(seconds=4)
    assert 0 <= incident.detection_s <= incident.first_save_s
    assert 0 < incident.peak_unsaved_age_s < cluster.spec.ring_depth_s
    assert "first save" in run_cli(cluster, "explain", "--since", start_time.isoformat()).stdout

    names = [node.name for node in cluster.spec.list_nodes(NodeKind.READOUT) if node.server.rack != "r4"]
    arguments = "logs", *names, "--since", start_time.isoformat()
    lines = wait_until(lambda: [line for line in run_cli_json(cluster, *arguments) if "an episode" in line["text"]])
    assert all(datetime.fromisoformat(line["time"]) >= start_time and line["process"] in names for line in lines)
