"""Names are stored in NFC form, and commands accept any equivalent form."""

import pytest

from runctl.api.errors import NotFoundError
from runctl.api.schemas.tokens import Role
from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.store import Transaction
from runctl.model.events import Event
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.processes import GetProcesses
from runctl.transport.errors import RefusedError

COMPOSED_NAME = "z\u00fcrich"
DECOMPOSED_NAME = "zu\u0308rich"


def test_declare_lost_normalizes_a_server_that_has_left_the_configuration(api):
    def estimate_loss(_, request):
        return LossEstimate([f"storage-{request.server}"], [1] if request.server == COMPOSED_NAME else [])

    api.router.add(CheckDeclareLost, estimate_loss)
    declaration = api.client.declare_lost(DECOMPOSED_NAME)
    assert (declaration.server, declaration.affected_slots) == (COMPOSED_NAME, [1])


@pytest.mark.parametrize(
    ("method_name", "arguments"), [("get_process", ()), ("read_process_output", ()), ("restart_process", (1,))]
)
def test_process_name_is_normalized(api, method_name, arguments):
    def refuse_name(_, request):
        raise RefusedError(f"unknown process {request.name}", "not_found")

    api.router.add(GetProcesses, refuse_name)
    with pytest.raises(NotFoundError, match=COMPOSED_NAME):
        getattr(api.client, method_name)(DECOMPOSED_NAME, *arguments)


def test_token_is_revoked_by_the_name_that_created_it(api):
    api.client.create_token(DECOMPOSED_NAME, Role.VIEWER)
    assert api.client.revoke_token(DECOMPOSED_NAME).name == COMPOSED_NAME


def test_server_filter_of_events_is_normalized(api):
    event = Event(time=1000, kind="test", actor="a", message="text", servers=(COMPOSED_NAME,))
    api.store.apply_transaction(Transaction({}, {build_event_key(event): EVENTS.encode(event)}))
    assert [item.message for item in api.client.list_events(server=DECOMPOSED_NAME)] == ["text"]
