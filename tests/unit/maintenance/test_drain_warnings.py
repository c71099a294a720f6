import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from runctl.config import load_config
from runctl.maintenance.run.hazards import DrainHazards
from runctl.model.identifiers import Address
from runctl.model.schedule import Exclusion
from runctl.model.spec import ClusterSpec, PlacementSpec, ServerSpec, SlotSpec
from runctl.protocol.capacity import FailedReadoutList
from tests.support.api_server import CONFIG_TEXT


def list_warnings(spec, server, exclusions=(), failed_nodes=()):
    membership = SimpleNamespace(
        spec=spec, peers=[], list_live_servers=lambda: set(spec.servers_by_name), list_members=lambda _: []
    )
    cells = MagicMock()
    cells.client.call_available_cells = AsyncMock(return_value={0: FailedReadoutList(list(failed_nodes))})
    store = SimpleNamespace(control=SimpleNamespace(exclusions=exclusions))

    async def collect_warnings():
        return [item async for item in DrainHazards(store, membership, cells, MagicMock()).list_warnings(server, [])]

    return asyncio.run(collect_warnings())


def test_drain_warns_of_a_shortage_that_comes_from_cabling():
    text = CONFIG_TEXT.replace("s3.invalid,", "s3.invalid, slot_capacity: 16,").replace(
        "modules:",
        "      - name: r4\n        servers: [{name: s4, host: s4.invalid, slot_capacity: 16}]\nmodules:",
    )
    for host in ("s1.invalid,", "s2.invalid,"):
        text = text.replace(host, host + " labels: {fibre: m1},")
    spec = load_config(text.replace("slots: 0-3", "slots: 0-3\n        placement: {labels: {fibre: m1}}"))
    assert "losing rack r1 would leave no capacity for 4 slots" in list_warnings(spec, "s2")
    assert list_warnings(spec, "s4") == []
    exclusions = [
        Exclusion(slots=frozenset({0, 1, 2}), start_tick=0, applies_to_dumps=True, operator="operator", reason="")
    ]
    assert "losing rack r1 would leave no capacity for 1 slot" in list_warnings(spec, "s2", exclusions)


def build_overlapping_spec():
    """Each server has its own rack. Slots 0 and 1 are cabled to a, b, c and x, and slots 2 and 3 to b, c, d and x."""
    fibres = {"a": "p", "b": "pq", "c": "pq", "d": "q", "x": "pq", "y": ""}
    servers = [
        ServerSpec(
            name=name,
            site="site",
            rack=name,
            host=name,
            slot_capacity=1 if fibres[name] else 9,
            labels=dict.fromkeys(fibres[name], "yes"),
        )
        for name in fibres
    ]
    slots = [
        SlotSpec(slot=slot, module="m", frontend=Address(fibre, 1), placement=PlacementSpec(labels={fibre: "yes"}))
        for slot, fibre in enumerate("ppqq")
    ]
    return ClusterSpec(name="test", servers=tuple(servers), slots=tuple(slots))


def test_drain_warns_of_a_shortage_that_shows_only_in_the_union_of_overlapping_cablings():
    assert list_warnings(build_overlapping_spec(), "y") == []
    assert list_warnings(build_overlapping_spec(), "x") == ["losing rack a would leave no capacity for 1 slot"]


def test_warning_counts_no_room_on_a_process_that_cannot_save():
    warnings = list_warnings(build_overlapping_spec(), "y", failed_nodes=["readout-x-0"])
    assert warnings == ["losing rack a would leave no capacity for 1 slot"]
