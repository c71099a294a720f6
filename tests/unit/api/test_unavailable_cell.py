"""An API server of a cluster with two cells, of which only the first has a controller."""

import asyncio
import contextlib

import pytest
import yaml

from runctl.api.errors import UnavailableError
from runctl.api.schemas.replicas import FollowRequest
from runctl.capacity.drills import list_drill_margins
from runctl.capacity.tables import DRILLS
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import Transaction
from runctl.model.capacity import DrillReport
from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Stream
from runctl.model.leases import LogState, SlotRecord
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.queries import GetLogLayouts, GetSlots, LogLayout, LogLayoutList, SlotStatusList
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from runctl.protocol.storage import LogData, ReadLog
from runctl.sim.profiles import build_profile
from tests.support.api_server import CONTROLLER_ADDRESS, ApiHarness
from tests.support.archive import build_chunk
from tests.support.cells import list_cell_slots
from tests.support.memory_store import MemoryStore


@pytest.fixture
def api(tmp_path):
    config = build_profile("two-cells")
    for server in (server for site in config["sites"] for rack in site["racks"] for server in rack["servers"]):
        server["host"] = CONTROLLER_ADDRESS.host if server["name"] == "r1-s1" else f"{server['name']}.invalid"
    for module, host in zip(config["modules"], ("frontend.invalid", "other-frontend.invalid"), strict=True):
        for frontend in module["frontends"]:
            frontend["address"] = f"{host}:7300"
    text = yaml.safe_dump(config)
    with contextlib.closing(ApiHarness(tmp_path, MemoryStore(), text)) as harness:
        harness.client.apply_config(text)
        yield harness


def test_slots_of_the_unavailable_cell_are_unknown_and_show_their_committed_ticks(api):
    api.router.add(GetSlots, lambda *_: SlotStatusList([]))
    slots = list_cell_slots(api, 1)
    record = SlotRecord(slots[0], move_count=3, logs={Stream.REDUCED: LogState(500)})
    api.store.apply_transaction(Transaction({}, {SLOTS.build_key(record.slot): SLOTS.encode(record)}))
    assert {slot.slot: slot.state for slot in api.client.list_slots()} == dict.fromkeys(slots, "unknown")
    description = api.client.describe_slot(record.slot)
    assert (description.saved_tick, description.move_count, description.ring_headroom_s) == (500, 3, None)


def test_only_the_ticks_of_the_unavailable_cell_are_unknown(api):
    logs = [LogProgress(slot, Stream.RAW, MAX_TICK, []) for slot in list_cell_slots(api, 0)]
    api.router.add(GetLogProgress, lambda *_: LogProgressList(None, logs))
    gaps = api.client.list_gaps(dump_number=api.client.send_alert().number)
    assert {gap.slot: gap.reason for gap in gaps} == dict.fromkeys(list_cell_slots(api, 1), "unknown")


def test_wait_for_the_unavailable_cell_makes_no_saved_tick_pending(api):
    async def answer_with_delay(*_):
        """The cell has saved every tick up to the request, and the API server uses its reply only later."""
        saved_tick = to_ticks(1.8e9 + asyncio.get_running_loop().time())
        await asyncio.sleep(0.3)
        return LogProgressList(
            None, [LogProgress(slot, Stream.RAW, saved_tick, []) for slot in list_cell_slots(api, 0)]
        )

    api.router.add(GetLogProgress, answer_with_delay)
    gaps = api.client.list_gaps(dump_number=api.client.send_alert().number)
    assert {gap.reason for gap in gaps} == {"unknown"}


def test_follower_of_both_cells_gets_the_data_that_the_available_controller_locates(api):
    extent = Extent(0, 5, 1, (StorageReplica("node", 1, "r1"),))
    layout = LogLayout(slot=0, stream=Stream.REDUCED, trimmed_tick=0, saved_tick=5, extents=[extent], losses=[])
    api.router.add(GetLogLayouts, lambda *_: LogLayoutList([layout], {"node": CONTROLLER_ADDRESS}, []))
    api.router.add(ReadLog, lambda _, request: LogData([build_chunk(request.start_tick, request.end_tick)]))
    request = FollowRequest(unread={slot: [(0, MAX_TICK)] for slot in (0, list_cell_slots(api, 1)[0])}, wait_s=5)
    # The first request opens the circuit breaker of the unavailable cell.
    for _ in range(2):
        assert [(block.slot, block.start_tick) for block in api.client.read_unread_ranges(request)] == [(0, 0)]


def test_drill_shows_the_lowest_margin_and_headroom_of_all_cells(api):
    number = api.client.send_alert(is_drill=True).number
    for cell, bytes_per_s, headroom_s in ((0, 2000, 1.5), (1, 1000, 4.0)):
        [margin] = list_drill_margins(api.spec.select_cell(cell), bytes_per_s)
        report = DrillReport(bottleneck=margin, min_ring_headroom_s=headroom_s)
        api.store.apply_transaction(Transaction({}, {DRILLS.build_key(number, cell): DRILLS.encode(report)}))
    drill = api.client.get_dump(number)
    assert (drill.bottleneck, drill.min_ring_headroom_s) == ("throughput of cell 1", 1.5)


def test_move_and_rebalance_do_not_wait_for_the_unavailable_cell(api):
    for send_command in (api.client.rebalance_slots, lambda: api.client.move_slots(list_cell_slots(api, 1)[:1])):
        with pytest.raises(UnavailableError, match="no active controller of cell 1 answers, so no slot was moved"):
            send_command()
