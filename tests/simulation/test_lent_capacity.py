"""What a lender keeps free for its borrower."""

import asyncio

import pytest

from runctl.protocol.queries import MoveSlots
from runctl.transport.errors import RefusedError
from tests.simulation.faults import kill_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.lending import divide_into_cells, power_off_servers, read_loans, read_owner_servers
from tests.simulation.scenario import wait_until_capturing


def test_lender_does_not_fill_the_room_of_a_loan_that_an_older_store_lacks():
    async def play_script(cluster, operator):
        snapshot = cluster.store.take_snapshot()
        await operator.start_run()
        for _ in power_off_servers(cluster, "r00", "r01", "r02"):
            await asyncio.sleep(6)
            expected_loans = read_loans(cluster)
            for _ in kill_nodes(cluster, cluster.list_controllers(0)):
                cluster.store.restore_snapshot(snapshot)
                await asyncio.sleep(10)
                assert read_loans(cluster) == expected_loans
                assert sorted(read_owner_servers(cluster)[3:]) == ["r10", "r11", "r12"]
                with pytest.raises(RefusedError, match="no other server has capacity"):
                    await operator.controller.call(MoveSlots([3], None, "operator"))
            await asyncio.sleep(10)
            await wait_until_capturing(cluster, operator)

    run_health_script(play_script, edit_spec=divide_into_cells)
