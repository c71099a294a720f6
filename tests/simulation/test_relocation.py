"""A slot that fits only on servers that are full gets their room, if the slots there can go elsewhere."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, LOSSES
from runctl.model.capacity import Resource
from runctl.model.health import Health
from runctl.model.spec import PlacementSpec
from runctl.protocol.capacity import MeasuredRates
from runctl.protocol.queries import MoveSlots
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.lending import monitor_capacity
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.test_bandwidth_limits import SLOT_BYTES_PER_S
from tests.simulation.test_cell_growth import apply_spec
from tests.simulation.test_excluded_capacity import cut_power, exclude_slots, list_owned_slots
from tests.simulation.virtual_cluster import scale_spec

CABLING = PlacementSpec(labels={"fabric": "f2"})


def label_servers(spec, names):
    servers = (replace(server, labels=CABLING.labels) if server.name in names else server for server in spec.servers)
    return replace(spec, servers=tuple(servers))


def test_slots_that_apply_adds_displace_the_uncabled_slots_of_their_server():
    async def play_script(cluster, operator):
        monitor_capacity(cluster)
        spec, displaced_slots = cluster.spec, list_owned_slots(cluster, "readout-r0-0")
        assert len(displaced_slots) == 2
        added = [replace(spec.slots[1], slot=slot, placement=CABLING) for slot in (6, 7, 8)]
        await cluster.extend_cluster(await apply_spec(cluster, operator, replace(spec, slots=(*spec.slots, *added))))
        await asyncio.sleep(2)
        assert list_owned_slots(cluster, "readout-r0-0") == {6, 7, 8}
        await asyncio.sleep(spec.ring_depth_s)
        assert {slot for slot in range(6) if cluster.read_slot_record(slot).move_count} == displaced_slots
        assert not cluster.read_table(LOSSES)
        events = [event for event in cluster.read_table(EVENTS).values() if "another slot needed" in event.message]
        assert {slot for event in events for slot in event.slots} == displaced_slots

    run_script(play_script, edit_spec=lambda spec: label_servers(scale_spec(spec, 6, 3), ["r0"]))


def cable_last_slot(spec):
    spec = label_servers(scale_spec(spec, 4, 4), ["r0", "r1"])
    return replace(spec, slots=(*spec.slots[:-1], replace(spec.slots[-1], placement=CABLING)))


@pytest.mark.parametrize("applies_to_dumps", [False, True])
def test_excluded_slot_without_an_owner_is_a_risk_only_if_dumps_request_it(applies_to_dumps):
    async def play_script(cluster, operator):
        await exclude_slots(operator, frozenset([3]), applies_to_dumps)
        await operator.start_run()
        assert not any(3 in item.slots for item in (await sample_health(cluster, operator, 2))[-1].conditions)
        with cut_power(cluster, ["readout-r0-0", "readout-r1-0"]):
            await wait_until(lambda: cluster.read_slot_record(3).owner is None)
            conditions = (await sample_health(cluster, operator, 8))[-1].conditions
            assert [(item.health, item.slots) for item in conditions if item.key == "slots_failing_for_dumps"] == (
                [] if applies_to_dumps else [(Health.AT_RISK, (3,))]
            )
            assert Health.DEGRADED not in [item.health for item in conditions]

    run_health_script(play_script, edit_spec=cable_last_slot)


def limit_first_server(spec):
    """Slot 0 is cabled to r0 and uses all its bandwidth. The other slots fill all other servers."""
    spec = label_servers(spec, ["r0"])
    server_count = sum(server.slot_capacity > 0 for server in spec.servers)
    spec = scale_spec(spec, server_count, 1)
    fast_slot = replace(spec.slots[0], raw_bytes_per_s=5 * SLOT_BYTES_PER_S, placement=CABLING)
    slow_slots = (replace(slot, raw_bytes_per_s=SLOT_BYTES_PER_S) for slot in spec.slots[1:])
    servers = (
        replace(server, slot_capacity=3, bandwidth_bytes_per_s=fast_slot.dump_bytes_per_s)
        if server.name == "r0"
        else server
        for server in spec.servers
    )
    return replace(spec, servers=tuple(servers), slots=(fast_slot, *slow_slots))


def test_slot_that_apply_adds_gets_the_bandwidth_of_an_exchanged_slot(monkeypatch):
    # The rate probe would measure the real machine.
    monkeypatch.setattr(
        "runctl.capacity.probes.measure_rates", AsyncMock(return_value=MeasuredRates({Resource.NETWORK: 1e9}))
    )

    async def play_script(cluster, operator):
        monitor_capacity(cluster)
        spec = cluster.spec
        assert list_owned_slots(cluster, "readout-r0-0") == {0}
        added = replace(spec.slots[1], slot=len(spec.slots))
        slots = (replace(spec.slots[0], placement=None), *spec.slots[1:], added)
        await cluster.extend_cluster(await apply_spec(cluster, operator, replace(spec, slots=slots)))
        await asyncio.sleep(2)
        assert added.slot in list_owned_slots(cluster, "readout-r0-0")
        await asyncio.sleep(spec.ring_depth_s)
        assert sum(cluster.read_slot_record(slot.slot).move_count for slot in spec.slots) == 2
        assert not cluster.read_table(LOSSES)

    run_script(play_script, edit_spec=limit_first_server)


def test_cabled_slot_keeps_its_server_when_apply_lowers_the_capacity_there():
    def edit_spec(spec):
        spec = label_servers(scale_spec(spec, 4, 2), ["r0"])
        return replace(spec, slots=(*spec.slots[:-1], replace(spec.slots[-1], placement=CABLING)))

    async def play_script(cluster, operator):
        spec = cluster.spec
        if len(list_owned_slots(cluster, "readout-r0-0")) == 1:
            await operator.controller.cells.move_slots(MoveSlots([0], "r0", "operator"), 5)
        assert len(list_owned_slots(cluster, "readout-r0-0")) == 2
        servers = (replace(server, slot_capacity=1) if server.name == "r0" else server for server in spec.servers)
        await apply_spec(cluster, operator, replace(spec, servers=tuple(servers)))
        await asyncio.sleep(spec.ring_depth_s + 2)
        assert list_owned_slots(cluster, "readout-r0-0") == {3}
        assert not cluster.read_table(LOSSES)

    run_script(play_script, edit_spec=edit_spec)
