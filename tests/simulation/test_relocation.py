"""A slot that fits only on servers that are full gets their room, if the slots there can go elsewhere."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, LOSSES
from runctl.model.health import Health
from runctl.model.spec import PlacementSpec
from tests.simulation.health_checks import run_health_script, sample_health
from tests.simulation.lending import monitor_capacity
from tests.simulation.scenario import run_script, wait_until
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
