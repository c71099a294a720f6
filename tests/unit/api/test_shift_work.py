"""The control lock, the logbook and the event log."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from runctl.api.errors import BadInputError, CommandRefusedError
from runctl.api.schemas.tokens import Role
from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.store import Transaction
from runctl.model.events import Event
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.queries import MoveSlots, SlotMove, SlotMoveList
from tests.support.command_results import get_state_entries
from tests.unit.api.test_run_commands import store_configured_partition


def test_lock_refuses_other_operators_until_a_logged_takeover(api):
    api.router.add(MoveSlots, lambda _, request: SlotMoveList([SlotMove(request.slots[0], "s1", "s2", 2)]))
    day, night = (api.create_user(name, Role.OPERATOR) for name in ("day-shift", "night-shift"))
    lock = day.acquire_lock()
    assert night.list_locks() == [lock]
    for send_command in (night.acquire_lock, night.release_lock, lambda: night.move_slots([1])):
        with pytest.raises(CommandRefusedError, match=f"day-shift .* since {lock.acquired_time:%Y-%m-%dT%H:%M}"):
            send_command()
    with pytest.raises(BadInputError, match="reason"):
        night.acquire_lock(force=True)

    night.acquire_lock(force=True, reason="the day shift has left", expected_holder="day-shift")

    event = night.list_events()[-1]
    assert event.actor == "night-shift"
    assert event.message.endswith("over from day-shift: the day shift has left")
    assert night.move_slots([1]).moves[0].target_server == "s2"
    with pytest.raises(CommandRefusedError, match="night-shift"):
        day.move_slots([1])
    assert night.release_lock().holder is None
    assert day.move_slots([1]).moves


def test_lock_refuses_a_loss_declaration_of_another_operator(api):
    api.create_user("day-shift", Role.OPERATOR).acquire_lock()
    entries = get_state_entries(api.store)
    with pytest.raises(CommandRefusedError, match="day-shift has held"):
        api.client.declare_lost("s2")
    assert get_state_entries(api.store) == entries


def test_only_the_holder_of_the_lock_cancels_a_rolling_restart(api):
    restart = api.client.start_rolling_restart()
    holder = api.create_user("day-shift", Role.OPERATOR)
    holder.acquire_lock()
    with pytest.raises(CommandRefusedError, match="day-shift has held"):
        api.client.cancel_rolling_restart(restart_id=restart.id)
    assert holder.cancel_rolling_restart(restart_id=restart.id).state == "cancelled"


def test_loss_declaration_loses_a_race_with_the_acquisition_of_the_lock(api):
    holder = api.create_user("day-shift", Role.EXPERT)

    async def acquire_lock_during_check(*_):
        await asyncio.to_thread(holder.acquire_lock)
        return LossEstimate(nodes=["storage-s2"], slots=[])

    api.router.add(CheckDeclareLost, acquire_lock_during_check)
    with pytest.raises(CommandRefusedError, match="day-shift has held"):
        api.client.declare_lost("s2")
    holder.declare_lost("s2")
    assert [event.actor for event in holder.list_events(kind="declared_lost")] == ["day-shift"]


def test_exactly_one_of_racing_operators_gets_the_lock(api):
    clients = [api.create_user(f"operator-{index}", Role.OPERATOR) for index in range(6)]
    api.store.get_delay_s = lambda: 0.01
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(client.acquire_lock) for client in clients]
    winners = [future.result() for future in futures if not isinstance(future.exception(), CommandRefusedError)]
    assert winners == api.client.list_locks()


def test_events_are_filtered_across_pages(api):
    events = [Event(time=1000 + n, kind="test", actor="a", message=str(n), slots=(n % 2000,)) for n in range(5000)]
    puts = {build_event_key(event): EVENTS.encode(event) for event in events}
    api.run_coroutine(api.store.commit(Transaction({}, puts)))

    def list_numbers(**filters):
        return [int(event.message) for event in api.client.list_events(**filters)]

    since, until = (datetime.fromtimestamp(seconds, UTC) for seconds in (1010, 5500))
    assert list_numbers(since=since, until=until) == list(range(10, 4500))
    assert list_numbers(slot=0) == [0, 2000, 4000]
    assert list_numbers(kind="test", limit=2) == [4998, 4999]


def test_text_of_users_stays_text_in_the_terminal(api, run_command):
    text = "[bold red]Größe[/x] :smile: \x1b[2J\x9b\u202e\nsecond line"
    store_configured_partition(api, last_run_number=2)
    api.client.start_run(wait=False)
    assert run_command("logbook", "add", text, "--run", 3).exit_code == 0
    assert run_command("logbook", "--run", 3, "--json").parse_json()[0]["text"] == text
    assert run_command("logbook", "--run", 4, "--json").parse_json() == []
    _heading, row = run_command("logbook").stdout.splitlines()
    assert row.endswith(r"[bold red]Größe[/x] :smile: \x1b[2J\x9b\u202e\nsecond line")
