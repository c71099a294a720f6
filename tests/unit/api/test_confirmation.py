"""The rounds in which an API server collects confirmations, and the leases that a writer checks in each."""

import asyncio
from types import SimpleNamespace

import pytest

from runctl.api_server.confirmation import collect_confirmations
from runctl.model.extents import StorageReplica
from runctl.model.leases import Lease, WriterRole
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt, EpochStatus
from runctl.readout.confirmation import confirm_leases, select_leases
from tests.simulation.virtual_loop import run_on_virtual_time

# Agent N owns slot N, and is the standby of the next one.
AGENT_COUNT = 4


def run_rounds(get_owned_slots, get_leased_slots=lambda agent: [agent, (agent + 1) % AGENT_COUNT]):
    """`get_owned_slots` returns None for a silent agent. Return the unconfirmed slots, and the later requests."""
    requests = []

    async def send_request(agent, request):
        if request.slots is not None:
            requests.append((agent, request.slots))
        await asyncio.sleep(0.01)
        if (owned_slots := get_owned_slots(agent)) is None:
            return None
        leased_slots = get_leased_slots(agent)
        slots = owned_slots if request.slots is None else [slot for slot in request.slots if slot in leased_slots]
        return DeliveryReceipt(None, slots, leased_slots=leased_slots)

    agents = range(AGENT_COUNT)
    collect = collect_confirmations(send_request, agents, DeliverWindows(), set(agents), 5, poll_interval_s=1)
    return run_on_virtual_time(collect).list_unconfirmed_slots(), requests


def test_healthy_owners_confirm_in_one_round():
    assert run_rounds(lambda agent: [agent]) == ([], [])


def test_standbys_are_not_asked_while_slow_owners_keep_confirming():
    agents, requests = range(20), []

    async def send_request(agent, request):
        requests.append(request.slots)
        await asyncio.sleep(0.05 * agent)
        return DeliveryReceipt(None, [agent], leased_slots=list(agents))

    collect = collect_confirmations(send_request, agents, DeliverWindows(), set(agents), 5, poll_interval_s=1)
    assert run_on_virtual_time(collect).is_complete and requests == [None] * len(agents)


def test_only_the_standby_of_a_silent_owner_is_asked_again_and_only_for_that_slot():
    assert run_rounds(lambda agent: None if agent == 2 else [agent]) == ([], [(1, [2])])


def test_writer_that_gets_a_lease_later_confirms_it_and_earlier_confirmations_remain():
    call_counts = dict.fromkeys(range(AGENT_COUNT), 0)

    def get_leased_slots(agent):
        """After its first reply, no writer answers its agent in time, except the new writer of slot 2."""
        call_counts[agent] += 1
        if call_counts[agent] == 1:
            return [agent]
        return [2] if agent == 0 and call_counts[agent] == 3 else []

    unconfirmed_slots, requests = run_rounds(lambda agent: None if agent == 2 else [agent], get_leased_slots)
    assert unconfirmed_slots == []
    assert all(slots == [2] for _, slots in requests)


def test_slot_without_a_writer_stays_unconfirmed():
    assert run_rounds(lambda agent: None if agent in (1, 2) else [agent])[0] == [2]


@pytest.mark.parametrize(
    ("slots", "expected_slots", "expected_nodes"),
    [(None, [0], {"0a", "0b"}), ([1, 7], [1], {"1a", "1b"}), ([], [], set())],
)
def test_writer_asks_storage_only_about_the_selected_leases(slots, expected_slots, expected_nodes):
    leases = {
        slot: Lease(1, role, None, tuple(StorageReplica(f"{slot}{rack}", 1, rack) for rack in "ab"), 2)
        for slot, role in enumerate((WriterRole.OWNER, WriterRole.STANDBY))
    }
    nodes = set()

    async def check_epochs(*_):
        return EpochStatus(1, [])

    def get_connection(node):
        nodes.add(node)
        return SimpleNamespace(call=check_epochs)

    confirmed_slots = run_on_virtual_time(confirm_leases(select_leases(leases, slots), get_connection, None))
    assert (confirmed_slots, nodes) == (expected_slots, expected_nodes)
