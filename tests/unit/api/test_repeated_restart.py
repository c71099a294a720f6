"""The retry of a `restart process` whose outcome is unknown."""

from runctl.transport.errors import RefusedError
from tests.unit.api.test_every_command import Command


def test_retry_restarts_nothing_during_a_dump(api):
    command = Command(api, "/processes/{name}/restart")
    command.allow_request()
    command.controller_error = RefusedError("the agent did not confirm the restart", "unavailable")
    assert command.send_request()[0] == 504
    command.controller_error = None
    api.client.send_alert()
    assert (command.send_request()[0], len(command.controller_changes)) == (504, 1)


def test_undelivered_restart_has_no_event(api):
    command = Command(api, "/processes/{name}/restart")
    command.allow_request()
    command.controller_error = RefusedError("the agent is unreachable")
    command.send_request()
    assert not api.client.list_events(kind="process_restarted")
    command.controller_error = None
    assert [command.send_request()[0] for _ in range(2)] == [200, 200]
    for kind in ("process_restart_requested", "process_restarted"):
        assert [event.actor for event in api.client.list_events(kind=kind)] == ["caller"]
