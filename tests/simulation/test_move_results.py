"""A `move` that has a result is never applied afterwards."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SLOTS
from runctl.etcd.shift_tables import COMMANDS, CommandRecord
from runctl.etcd.store import Transaction
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import MoveSlots, RebalanceSlots
from runctl.transport.errors import RefusedError
from tests.simulation.lending import read_owner_servers, wait_until
from tests.simulation.scenario import run_script
from tests.simulation.test_lost_move_events import read_origin

COMMAND_KEY = COMMANDS.build_key("move")


def store_command(cluster, final_response=""):
    record = CommandRecord("fingerprint", "{}", final_response)
    cluster.store.apply_transaction(Transaction({}, {COMMAND_KEY: COMMANDS.encode(record)}))


def test_move_that_lacks_capacity_fails_and_is_not_applied_by_a_retry():
    async def play_script(cluster, operator):
        origin = read_origin(cluster)
        message = MoveSlots([0], None, "operator", origins=[origin], command_key=COMMAND_KEY)
        store_command(cluster)
        with pytest.raises(RefusedError, match="no other server has capacity"):
            await operator.controller.call(replace(message, excluded_servers=list(cluster.spec.servers_by_name)))
        with contextlib.suppress(RefusedError):
            await operator.controller.call(message)
        assert read_origin(cluster) == origin
        assert "refused" in [record.error_kind for record in cluster.read_table(COMMANDS).values()]

    run_script(play_script)


def test_delayed_attempt_of_a_finished_move_does_not_undo_a_move_back():
    async def play_script(cluster, operator):
        origin = read_origin(cluster)
        message = MoveSlots([0], None, "operator", origins=[origin], command_key=COMMAND_KEY)
        store_command(cluster)
        await operator.controller.call(message)
        store_command(cluster, final_response="{}")
        await operator.controller.call(MoveSlots([0], origin.server, "operator"))
        with contextlib.suppress(RefusedError):
            await operator.controller.call(message)
        assert read_origin(cluster).server == origin.server

    run_script(play_script)


def test_retry_of_an_applied_move_without_a_result_does_not_undo_a_move_back():
    async def play_script(cluster, operator):
        origin = read_origin(cluster)
        message = MoveSlots([0], None, "operator", origins=[origin], command_key=COMMAND_KEY)
        store_command(cluster)
        await operator.controller.call(message)
        await operator.controller.call(MoveSlots([0], origin.server, "operator"))
        with contextlib.suppress(RefusedError):
            await operator.controller.call(message)
        assert read_origin(cluster).server == origin.server

    run_script(play_script)


def test_retry_of_an_applied_rebalance_returns_its_moves_and_does_not_undo_a_later_move():
    async def play_script(cluster, operator):
        message = RebalanceSlots("operator", COMMAND_KEY)
        await operator.controller.call(MoveSlots([0], None, "operator"))
        store_command(cluster)
        first = await operator.controller.call(message)
        assert first.moves
        assert await operator.controller.call(message) == first
        await operator.controller.call(MoveSlots([0], None, "operator"))
        moved = read_origin(cluster)
        assert await operator.controller.call(message) == first
        assert read_origin(cluster) == moved

    run_script(play_script)


async def begin_rebalance_and_kill_controller(cluster, operator, fatal_prefix):
    """Kill the cell's controller as etcd applies its first put below `fatal_prefix`. Return the slots' old servers."""
    await operator.controller.call(MoveSlots([0], None, "operator"))
    await asyncio.sleep(2)
    store_command(cluster)
    old_servers, apply_transaction = read_owner_servers(cluster), cluster.store.apply_transaction

    def apply_and_kill(transaction):
        result = apply_transaction(transaction)
        has_moved = fatal_prefix == COMMAND_KEY or read_owner_servers(cluster) != old_servers
        if has_moved and any(key.startswith(fatal_prefix) for key in transaction.puts):
            cluster.store.apply_transaction = apply_transaction
            cluster.kill_node(cluster.read_term(FIRST_CELL).node)
        return result

    cluster.store.apply_transaction = apply_and_kill
    attempt = asyncio.create_task(operator.controller.call(RebalanceSlots("operator", COMMAND_KEY)))
    await wait_until(lambda: cluster.store.apply_transaction is not apply_and_kill)
    attempt.cancel()
    await asyncio.gather(attempt, return_exceptions=True)
    await asyncio.sleep(4)
    return old_servers


@pytest.mark.parametrize("fatal_prefix", [COMMAND_KEY, SLOTS.prefix], ids=["before_moves", "after_a_move"])
def test_next_controller_finishes_a_rebalance_and_returns_all_its_moves(fatal_prefix):
    async def play_script(cluster, operator):
        old_servers = await begin_rebalance_and_kill_controller(cluster, operator, fatal_prefix)
        result = await operator.controller.call(RebalanceSlots("operator", COMMAND_KEY))
        pairs = enumerate(zip(old_servers, read_owner_servers(cluster), strict=True))
        expected_moves = [(slot, source, target) for slot, (source, target) in pairs if source != target]
        assert expected_moves
        assert [(move.slot, move.source_server, move.target_server) for move in result.moves] == expected_moves

    run_script(play_script)


def test_retry_of_a_rebalance_that_another_controller_began_does_not_undo_a_later_move():
    async def play_script(cluster, operator):
        old_servers = await begin_rebalance_and_kill_controller(cluster, operator, SLOTS.prefix)
        slot = next(slot for slot, server in enumerate(read_owner_servers(cluster)) if server != old_servers[slot])
        await operator.controller.call(MoveSlots([slot], old_servers[slot], "operator"))
        servers = read_owner_servers(cluster)
        with pytest.raises(RefusedError, match="after this rebalance was planned"):
            await operator.controller.call(RebalanceSlots("operator", COMMAND_KEY))
        assert read_owner_servers(cluster) == servers
        assert "failed" in [record.error_kind for record in cluster.read_table(COMMANDS).values()]

    run_script(play_script)
