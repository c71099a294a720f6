"""A `move` that has a result is never applied afterwards."""

import contextlib

import pytest
from msgspec.structs import replace

from runctl.etcd.shift_tables import COMMANDS, CommandRecord
from runctl.etcd.store import Transaction
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import MoveSlots, RebalanceSlots
from runctl.transport.errors import RefusedError
from tests.simulation.scenario import run_script
from tests.simulation.test_lost_move_events import read_origin

COMMAND_KEY = COMMANDS.build_key("move")


def store_command(cluster, final_response="", begun_by=()):
    record = CommandRecord("fingerprint", "{}", final_response, begun_by=begun_by)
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


def test_retry_of_a_rebalance_that_another_controller_began_does_not_undo_a_later_move():
    async def play_script(cluster, operator):
        message = RebalanceSlots("operator", COMMAND_KEY)
        store_command(cluster, begun_by=(f"cell {FIRST_CELL}",))
        await operator.controller.call(MoveSlots([0], None, "operator"))
        moved = read_origin(cluster)
        with pytest.raises(RefusedError, match="earlier attempt"):
            await operator.controller.call(message)
        assert read_origin(cluster) == moved
        assert "failed" in [record.error_kind for record in cluster.read_table(COMMANDS).values()]

    run_script(play_script)
