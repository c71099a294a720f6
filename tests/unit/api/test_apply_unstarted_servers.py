"""During a dump, `apply` must not count the capacity of a server that has never started."""

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.protocol.queries import GetServers, ServerState, ServerStatus, ServerStatusList


def move_capacity_to_new_server(config):
    racks = config["sites"][0]["racks"]
    for rack in racks:
        rack["servers"][0].pop("slot_capacity", None)
    racks[-1]["servers"].append({"name": "s4", "host": "s4.invalid", "slot_capacity": 32})


@pytest.mark.xfail(
    reason="the check omits only the servers that the controller lists as down, and it does not list an added one",
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="^DID NOT RAISE .*CommandRefusedError"),
)
def test_capacity_of_a_server_that_has_never_started_does_not_count(api):
    fields = {"row": None, "roles": [], "state": ServerState.READY, "slot_count": 0}
    servers = [
        ServerStatus(name=server.name, site=server.site, rack=server.rack, slot_capacity=server.slot_capacity, **fields)
        for server in api.spec.servers
    ]
    api.router.add(GetServers, lambda *_: ServerStatusList(servers))
    api.client.send_alert()
    with pytest.raises(CommandRefusedError, match="16 slots would have no capacity"):
        api.apply_edit(move_capacity_to_new_server)
