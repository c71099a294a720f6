"""Requests about slots reach the active controllers of their cells, and the replies are joined."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import Address
from runctl.node.cell_client import CellClient, ControlPlaneClient, build_cell_directory
from runctl.protocol.membership import NOT_ACTIVE, GetLeadership
from runctl.protocol.queries import (
    GetHealth,
    GetLogLayouts,
    GetSlots,
    LogLayoutList,
    MoveSlots,
    RebalanceSlots,
    SlotMoveList,
    SlotOrigin,
    SlotStatusList,
)
from runctl.transport.errors import RefusedError, UnreachableError
from tests.simulation.virtual_cluster import build_spec, replicate_cell
from tests.simulation.virtual_loop import run_on_virtual_time

# Cell N has the slots 3N to 3N + 2.
SPEC = replicate_cell(build_spec(2, 10.0), 3)


class ScriptedControllers:
    """A PeerPool whose peers are the controllers of SPEC's cells."""

    def __init__(self):
        self.active_servers = {0: "c0", 1: "c1", 2: "c2"}
        self.refusals = {}
        self.reply_delays_s = {}
        # Each is a cell, or None for the run controller, and what it was sent apart from the probes.
        self.requests = []
        self.client = ControlPlaneClient(self._call_run_controller, CellClient(self, SPEC))

    def send_request(self, request):
        return run_on_virtual_time(self.client.call(request))

    async def call(self, address, request, _timeout_s):
        [node] = [node for node in SPEC.nodes_by_name.values() if node.address == address]
        cell = node.controlled_cell
        if self.active_servers[cell] != node.server.name:
            raise RefusedError(f"{node.name} is a standby", NOT_ACTIVE)
        if isinstance(request, GetLeadership):
            return None
        self.requests.append((cell, request))
        if cell in self.reply_delays_s:
            await asyncio.sleep(self.reply_delays_s[cell])
        if cell in self.refusals:
            raise RefusedError(self.refusals[cell])
        return build_reply(cell, request)

    async def _call_run_controller(self, request, _timeout_s):
        self.requests.append((None, request))
        return "reply"


def build_reply(cell, request):
    slots = getattr(request, "slots", None) or list(SPEC.select_cell(cell).slots_by_id)
    rows = [SimpleNamespace(slot=slot) for slot in reversed(slots)]
    if isinstance(request, GetSlots):
        return SlotStatusList(rows)
    if isinstance(request, GetLogLayouts):
        return LogLayoutList(rows, {f"storage{cell}": Address("host", cell)}, ["shared", f"down{cell}"])
    return SlotMoveList(rows)


@pytest.fixture
def controllers():
    return ScriptedControllers()


def test_request_about_no_slot_goes_only_to_the_run_controller(controllers):
    assert controllers.send_request(GetHealth()) == "reply"
    assert controllers.requests == [(None, GetHealth())]


def test_slots_of_all_cells_are_listed_in_order(controllers):
    assert [status.slot for status in controllers.send_request(GetSlots()).slots] == list(range(9))


def test_call_of_available_cells_omits_a_cell_without_a_controller(controllers):
    controllers.active_servers[1] = None
    replies = run_on_virtual_time(controllers.client.cells.call_available_cells([1, 2], GetSlots()))
    assert replies == {2: build_reply(2, GetSlots())}


@pytest.mark.parametrize(
    ("max_timeout_s", "delay_s", "expected_cells", "expected_duration_s"),
    [(8, 5, {2}, 5), (8, 100, set(), 8), (0, 5, set(), 2)],
)
def test_controller_that_answers_probes_has_until_the_maximum_timeout(
    controllers, max_timeout_s, delay_s, expected_cells, expected_duration_s
):
    controllers.active_servers[1], controllers.reply_delays_s[2] = None, delay_s

    async def call_cells():
        get_time = asyncio.get_running_loop().time
        start_time = get_time()
        replies = await controllers.client.cells.call_available_cells([1, 2], GetSlots(), 2, max_timeout_s)
        return replies.keys(), get_time() - start_time

    assert run_on_virtual_time(call_cells()) == (expected_cells, pytest.approx(expected_duration_s, abs=0.01))


@pytest.mark.parametrize(("slot", "expected_cell"), [(2, 0), (3, 1), (99, 0)])
def test_request_about_one_slot_goes_to_one_cell(controllers, slot, expected_cell):
    controllers.send_request(request := GetLogLayouts(slots=[slot]))
    assert controllers.requests == [(expected_cell, request)]


def test_layouts_need_only_the_cells_of_the_requested_slots(controllers):
    controllers.active_servers[1] = None
    request = GetLogLayouts(slots=[0, 7, 2], start_tick=5)
    reply = controllers.send_request(request)
    assert dict(controllers.requests) == {0: replace(request, slots=[0, 2]), 2: replace(request, slots=[7])}
    assert sorted(layout.slot for layout in reply.layouts) == [0, 2, 7]
    assert reply.storage_addresses.keys() == {"storage0", "storage2"}
    assert reply.unavailable_nodes == ["down0", "down2", "shared"]


@pytest.mark.parametrize("message", [GetSlots(), GetLogLayouts(slots=[4]), GetLogLayouts()])
def test_request_that_needs_a_cell_without_a_controller_gets_no_partial_reply(controllers, message):
    controllers.active_servers[1] = None
    with pytest.raises(UnreachableError):
        controllers.send_request(message)


def test_request_follows_a_change_of_controller(controllers):
    controllers.send_request(GetLogLayouts(slots=[4]))
    controllers.active_servers[1] = "c0"
    controllers.send_request(GetLogLayouts(slots=[4]))
    assert controllers.requests == [(1, GetLogLayouts(slots=[4]))] * 2


def test_new_directory_adds_a_cell(controllers):
    controllers.client.cells.set_directory(build_cell_directory(replicate_cell(build_spec(2, 10.0), 2)))
    assert len(controllers.send_request(GetSlots()).slots) == 6
    controllers.client.cells.set_directory(build_cell_directory(SPEC))
    assert len(controllers.send_request(GetSlots()).slots) == 9


def test_move_gives_each_cell_only_its_slots_and_their_origins(controllers):
    origins = [SlotOrigin(4, "r0x1", 1), SlotOrigin(1, "r0", 1)]
    reply = controllers.send_request(MoveSlots([4, 1], None, "operator", origins=origins))
    assert [move.slot for move in reply.moves] == [1, 4]
    assert dict(controllers.requests) == {
        0: MoveSlots([1], None, "operator", origins=origins[1:], is_partial=True),
        1: MoveSlots([4], None, "operator", origins=origins[:1], is_partial=True),
    }


@pytest.mark.parametrize(
    ("message", "expected_error"),
    [
        (MoveSlots([4], None, "operator"), "no capacity"),
        (MoveSlots([1, 4], None, "operator"), "only slots 1 have moved: no capacity"),
        (RebalanceSlots("operator"), "only slots 0-2,6-8 have moved: no capacity"),
    ],
)
def test_refused_move_names_the_slots_that_other_cells_have_moved(controllers, message, expected_error):
    controllers.refusals[1] = "no capacity"
    with pytest.raises(RefusedError, match=f"^{expected_error}$"):
        controllers.send_request(message)
