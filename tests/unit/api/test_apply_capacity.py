"""During a run or dump, `apply` counts only the servers and disks that work."""

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.identifiers import NodeKind
from runctl.protocol.capacity import FailedReadoutList, GetFailedReadouts
from runctl.protocol.cells import DrainCapacity, GetDrainCapacity
from runctl.protocol.maintenance import CheckDrain
from runctl.protocol.queries import GetServers, ServerState, ServerStatus, ServerStatusList
from tests.support.api_server import CONFIG_TEXT

SMALLER_CONFIG_TEXT = CONFIG_TEXT.replace("slot_capacity: 16", "slot_capacity: 13", 1)


def set_server_state(api, state):
    server = ServerStatus(
        name="s2", site="underground", rack="r2", row=None, roles=[], state=state, slot_capacity=16, slot_count=0
    )
    api.router.add(GetServers, lambda *_: ServerStatusList([server]))


@pytest.fixture(autouse=True)
def start_dump(api):
    set_server_state(api, ServerState.READY)
    api.client.send_alert()


@pytest.mark.parametrize("is_drained", [True, False])
def test_capacity_of_a_drained_or_failed_server_does_not_count(api, is_drained):
    api.client.apply_config(SMALLER_CONFIG_TEXT, "cluster.yaml", dry_run=True)
    if is_drained:
        api.router.add(CheckDrain, lambda *_: None)
        api.client.drain_server("s2")
    else:
        set_server_state(api, ServerState.DOWN)
    with pytest.raises(CommandRefusedError, match="3 slots would have no capacity"):
        api.client.apply_config(SMALLER_CONFIG_TEXT, "cluster.yaml")


def test_capacity_of_a_readout_process_that_cannot_save_does_not_count(api):
    nodes = [node.name for node in api.spec.list_nodes(NodeKind.READOUT) if node.server.name == "s2"]
    api.router.add(GetFailedReadouts, lambda *_: FailedReadoutList(nodes))
    with pytest.raises(CommandRefusedError, match="3 slots would have no capacity"):
        api.client.apply_config(SMALLER_CONFIG_TEXT, "cluster.yaml")


def test_bandwidth_below_the_rates_of_the_slots_is_refused(api):
    text = CONFIG_TEXT.replace("slots: 0-3", "slots: 0-3\n        raw_bytes_per_s: 1000")
    text = text.replace("slot_capacity: 16", "slot_capacity: 16, bandwidth_bytes_per_s: 1500")
    with pytest.raises(CommandRefusedError, match="2 slots would have no capacity"):
        api.client.apply_config(text, "cluster.yaml")


def test_replica_count_above_the_working_storage_racks_is_refused(api):
    capacity = DrainCapacity(
        unplaced_slots=[],
        owner_servers=[],
        storage_servers=[],
        storage_racks=["r1", "r2"],
        moved_bytes=0,
        spare_bytes=0,
    )
    api.router.add(GetDrainCapacity, lambda *_: capacity)
    with pytest.raises(CommandRefusedError, match="storage works in only 2 racks"):
        api.client.apply_config(CONFIG_TEXT + "replica_count: 3\n", "cluster.yaml")
    capacity.storage_racks.append("r3")
    api.client.apply_config(CONFIG_TEXT + "replica_count: 3\n", "cluster.yaml")
