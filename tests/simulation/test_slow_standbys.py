"""A server that is too slow for a dump does not count as a standby until it has been measured as fast again."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from runctl.model.capacity import Resource
from runctl.model.health import Health
from runctl.model.spec import ServerSpec
from runctl.protocol.capacity import MeasuredRates
from runctl.transport.errors import RefusedError
from tests.simulation import faults
from tests.simulation.health_checks import (
    list_health_changes,
    restart_active_controllers,
    run_health_script,
    sample_health,
)
from tests.simulation.scenario import wait_until
from tests.simulation.virtual_cluster import FRONTEND

SLOW_WRITER = "readout-r0-0"
SLOT_BYTES_PER_S = 1e6


@pytest.fixture
def network_rates(monkeypatch):
    """The result of each node's measurement. None makes it time out."""
    rates = {}

    async def measure_rates(context, _request):
        if (bytes_per_s := rates.get(context.node.name, 1e9)) is None:
            raise RefusedError("the transfer timed out")
        return MeasuredRates({Resource.NETWORK: bytes_per_s})

    monkeypatch.setattr("runctl.capacity.probes.measure_rates", measure_rates)
    return rates


def declare_rates(spec, has_spare_server):
    spare_server = ServerSpec(name="r3", host="r3", site="site", rack="rack3", slot_capacity=2)
    slots = tuple(replace(slot, raw_bytes_per_s=SLOT_BYTES_PER_S) for slot in spec.slots)
    return replace(spec, slots=slots, servers=spec.servers + (spare_server,) * has_spare_server)


def list_roles(cluster, node):
    records = map(cluster.read_slot_record, cluster.spec.slots_by_id)
    return [lease.role for record in records for lease in record.list_valid_leases() if lease.writer.node == node]


async def read_health_changes(cluster, operator):
    await asyncio.sleep(30)
    return list_health_changes(await sample_health(cluster, operator, 1))


@pytest.mark.parametrize("measured_bytes_per_s", [None, SLOT_BYTES_PER_S])
def test_evicted_server_is_no_spare_capacity_until_it_is_measured_as_fast(measured_bytes_per_s, network_rates):
    async def play_script(cluster, operator):
        await operator.start_run()
        assert await read_health_changes(cluster, operator) == [Health.HEALTHY]
        network_rates[SLOW_WRITER] = measured_bytes_per_s
        for _ in faults.cut_links(cluster, ["r0"], [FRONTEND.host]):
            await wait_until(lambda: "owner" not in list_roles(cluster, SLOW_WRITER))
        await asyncio.sleep(1)
        restart_active_controllers(cluster)
        assert await read_health_changes(cluster, operator) == [Health.AT_RISK]
        network_rates.clear()
        assert await read_health_changes(cluster, operator) == [Health.HEALTHY]

    run_health_script(play_script, edit_spec=partial(declare_rates, has_spare_server=False))


@pytest.mark.parametrize("measured_bytes_per_s", [None, SLOT_BYTES_PER_S])
def test_standby_that_is_measured_as_too_slow_is_replaced(measured_bytes_per_s, network_rates):
    async def play_script(cluster, operator):
        assert set(list_roles(cluster, "readout-r3-0")) - {"auxiliary"} == {"standby"}
        await asyncio.sleep(15)
        assert await read_health_changes(cluster, operator) == [Health.HEALTHY]
        assert not list_roles(cluster, "readout-r3-0")

    network_rates["readout-r3-0"] = measured_bytes_per_s
    run_health_script(play_script, edit_spec=partial(declare_rates, has_spare_server=True))
