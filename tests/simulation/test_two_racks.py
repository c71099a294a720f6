"""Every slot has a third writer in a third rack, so any two racks may fail while the control plane is down."""

import asyncio
from contextlib import ExitStack, contextmanager

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SLOTS
from runctl.model.identifiers import NodeKind
from tests.simulation.faults import cut_power, pause_control_plane
from tests.simulation.rack_scenario import (
    MAX_AGE_S,
    MIXTURES,
    count_tolerated_racks,
    run_rack_seed,
    use_six_roomy_racks,
)
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_rack_detection import list_rack_nodes
from tests.simulation.virtual_cluster import scale_spec


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mixture", MIXTURES)
def test_rack_faults_without_a_control_plane_lose_nothing(mixture, seed):
    run_rack_seed(seed, mixture)


def test_tolerated_rack_count_follows_the_working_racks():
    async def play_script(cluster, _operator):
        async def check_rack_counts(expected_counts):
            await asyncio.sleep(8)
            assert count_tolerated_racks(cluster) == expected_counts[0]
            if expected_counts[1:]:
                for _ in cut_power(cluster, list_rack_nodes(cluster, f"rack{len(expected_counts)}")):
                    await asyncio.sleep(2)
                    assert count_tolerated_racks(cluster) == 0
                    await check_rack_counts(expected_counts[1:])

        # With four racks, two have no room for all slots.
        await check_rack_counts([2, 2, 1])
        await wait_until(lambda: count_tolerated_racks(cluster) == 2)

    run_script(play_script, edit_spec=lambda spec: scale_spec(use_six_roomy_racks(spec), 14, 6))


def use_five_racks(spec):
    """Any one rack has room for all slots."""
    spec = scale_spec(use_six_roomy_racks(spec), 6, 6)
    return replace(spec, servers=tuple(server for server in spec.servers if server.rack != "rack5"))


@pytest.mark.parametrize("interval_s", [0, 6])
def test_racks_that_return_after_the_control_plane_has_failed_replace_two_others(interval_s):
    async def play_script(cluster, _operator):
        await wait_until(lambda: count_tolerated_racks(cluster) == 2)
        with ExitStack() as outage:
            with ExitStack() as failures:
                for rack, delay_s in (("rack3", interval_s), ("rack4", 8)):
                    failures.enter_context(contextmanager(cut_power)(cluster, list_rack_nodes(cluster, rack)))
                    await asyncio.sleep(delay_s)
                outage.enter_context(contextmanager(pause_control_plane)(cluster))
            await asyncio.sleep(8)
            for _ in cut_power(cluster, [*list_rack_nodes(cluster, "rack0"), *list_rack_nodes(cluster, "rack1")]):
                await asyncio.sleep(cluster.spec.ring_depth_s + 2)

    run_script(play_script, max_age_s=MAX_AGE_S, edit_spec=use_five_racks)


def test_leases_stay_unchanged_and_each_process_has_one_nodeset():
    async def play_script(cluster, _operator):
        await asyncio.sleep(3)
        leases = [record.leases for record in cluster.read_table(SLOTS).values()]
        await asyncio.sleep(10)
        assert [record.leases for record in cluster.read_table(SLOTS).values()] == leases
        for slot_leases in leases:
            assert len({cluster.nodes[lease.writer.node].server.rack for lease in slot_leases}) == len(slot_leases) == 3
        terms = {(lease.writer, lease.nodeset) for slot_leases in leases for lease in slot_leases}
        assert len(terms) == len(cluster.list_names(NodeKind.READOUT))

    run_script(play_script, edit_spec=use_six_roomy_racks)
