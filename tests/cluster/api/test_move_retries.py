"""Attempts of one `move` request that find no stored result still move each slot only once."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.client.client import Client


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def test_concurrent_attempts_on_all_api_servers_move_a_slot_once(cluster):
    settings = cluster.client.settings
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(replace(settings, endpoints=[url]))) for url in settings.endpoints * 2]
        executor = stack.enter_context(ThreadPoolExecutor(len(clients)))
        for before in cluster.client.list_slots()[:5]:
            request_id = f"move-{before.slot}"
            futures = [executor.submit(client.move_slots, [before.slot], request_id=request_id) for client in clients]
            moves = [move for future in futures for move in future.result().moves]
            after = cluster.client.describe_slot(before.slot)
            assert after.move_count == before.move_count + 1 and after.epoch > before.epoch
            expected_move = (before.server, after.server, after.epoch)
            assert [(move.source_server, move.target_server, move.epoch) for move in moves] == [expected_move] * 6


def test_late_retry_does_not_undo_a_newer_move(cluster):
    client = cluster.client
    with pytest.raises(CommandRefusedError, match="no capacity"):
        client.move_slots([20], "surface-s1", request_id="late")
    (move,) = client.move_slots([20]).moves
    with pytest.raises(CommandRefusedError, match="no capacity"):
        client.move_slots([20], "surface-s1", request_id="late")
    assert client.describe_slot(20).epoch == move.epoch
