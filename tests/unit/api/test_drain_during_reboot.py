from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.process_tables import RESTART
from runctl.model.directives import Directives
from runctl.model.processes import RestartRecord
from tests.unit.api.test_every_command import put_record


def test_cancelled_reboot_keeps_the_drain_that_an_operator_requested_meanwhile(api):
    batch = ("s2", "s3")
    fields = {"operator": "admin", "start_time": 1.0, "rack_count": 1, "remaining_racks": ("r2",), "is_reboot": True}
    put_record(api, RESTART, RestartRecord(batch=batch, drained_servers=batch, **fields))
    put_record(api, DIRECTIVES, Directives(draining_servers=batch))
    api.client.drain_server("s2")
    api.create_http_client(api.expert_token).post(
        "/api/v1/restart/cancel", json={"restart_id": "r3e8"}
    ).raise_for_status()
    assert DIRECTIVES.decode(api.store.get_entry(DIRECTIVES.prefix).value).draining_servers == ("s2",)
    assert len(api.client.list_events(kind="drain_requested")) == 1
