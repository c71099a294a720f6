"""What clients of `/slots` get, and when, while a cell's controller is slow or absent."""

import asyncio
import math

import msgspec
import pytest

from runctl.api.schemas.slots import SlotInfo
from runctl.api_server.slot_statuses import CellSlotReader, SlotSnapshot, encode_snapshots
from runctl.etcd.store import StoreUnavailableError
from runctl.model.identifiers import Stream
from runctl.protocol.leases import CaptureState
from runctl.protocol.queries import SlotStatus
from runctl.transport.errors import UnreachableError
from tests.simulation.virtual_loop import run_on_virtual_time

STORE_EPOCH = 1000


def build_status(slot=0, epoch=1, state=CaptureState.CAPTURING):
    return SlotStatus(
        slot=slot,
        module="m1",
        epoch=epoch,
        state=state,
        server="s1",
        process="readout-s1",
        pid=7,
        standby_server=None,
        move_count=0,
        storage_servers=["s2"],
        saved_ticks={Stream.REDUCED: 2**60, Stream.RAW: 5},
        final_ticks={Stream.REDUCED: 3},
        bytes_per_s={Stream.REDUCED: 1.5},
        unsaved_age_s=0.1,
        ring_headroom_s=9.9,
    )


class ScriptedCell:
    def __init__(self):
        self.epoch, self.delay_s, self.request_count, self.has_store = 1, 0.2, 0, True
        self.reader = CellSlotReader(self._ask_controller, self._read_store)

    async def read_slot(self, wait_s=None):
        """Return the slot's state, epoch and age, and the duration of the read."""
        start_time = asyncio.get_running_loop().time()
        snapshot = await self.reader.read_snapshot(wait_s)
        (status,) = snapshot.statuses
        return (status.state, status.epoch, snapshot.age_s), asyncio.get_running_loop().time() - start_time

    async def _ask_controller(self):
        self.request_count += 1
        status, delay_s = build_status(epoch=self.epoch), self.delay_s
        await asyncio.sleep(min(delay_s, 8))
        return None if delay_s == math.inf else [status]

    async def _read_store(self):
        await asyncio.sleep(0.05)
        if not self.has_store:
            raise StoreUnavailableError("no quorum")
        return [build_status(epoch=STORE_EPOCH, state=None)]


def test_polling_clients_share_requests_and_see_earlier_changes():
    async def run_script():
        cell = ScriptedCell()

        async def poll_slot(index):
            await asyncio.sleep(index / 50)
            for _ in range(10):
                cell.epoch = epoch = cell.epoch + 1
                (state, shown_epoch, age_s), duration_s = await cell.read_slot()
                assert (state, age_s) == (CaptureState.CAPTURING, 0)
                assert shown_epoch >= epoch
                await asyncio.sleep(1 - duration_s)

        await asyncio.gather(*map(poll_slot, range(50)))
        assert cell.request_count <= 11 / 0.2

    run_on_virtual_time(run_script())


@pytest.mark.parametrize("delay_s", [5, math.inf])
def test_late_controller_delays_no_client_and_each_answer_has_its_age(delay_s):
    async def run_script():
        cell = ScriptedCell()
        await cell.read_slot()
        await asyncio.sleep(0.01)
        cell.delay_s, cell.epoch = delay_s, 2
        assert await cell.read_slot() == ((None, 1, 1), pytest.approx(0.6))
        assert await cell.read_slot() == ((None, 1, 1), pytest.approx(0.12))
        for _ in range(60):
            await asyncio.sleep(0.3)
            (state, epoch, age_s), duration_s = await cell.read_slot()
            assert (state, duration_s <= 0.61, 1 <= age_s <= 11) == (None, True, True)
        if delay_s == math.inf:
            assert epoch == STORE_EPOCH
        cell.delay_s = 0.2
        assert (await cell.read_slot(wait_s=30))[0] == (CaptureState.CAPTURING, 2, 0)

    run_on_virtual_time(run_script())


def test_first_client_gets_the_records_of_etcd_and_an_error_without_them():
    async def run_script():
        cell = ScriptedCell()
        cell.delay_s, cell.has_store = math.inf, False
        with pytest.raises(UnreachableError, match="neither an active controller nor etcd"):
            await cell.read_slot()
        cell.has_store = True
        assert (await cell.read_slot())[0] == (None, STORE_EPOCH, 1)
        await asyncio.sleep(100)
        cell.has_store = False
        assert (await cell.read_slot())[0] == (None, STORE_EPOCH, 101)

    run_on_virtual_time(run_script())


def test_encoded_rows_equal_those_of_the_schema():
    current = SlotSnapshot([build_status(0), build_status(2)], 0)
    rows = msgspec.json.decode(encode_snapshots([current, SlotSnapshot([build_status(1)], 0).mark_outdated(4)]))
    assert rows == [SlotInfo.model_validate(row).model_dump(mode="json") for row in rows]
    assert [(row["slot"], row["state"], row["age_s"], row["ring_headroom_s"]) for row in rows] == [
        (0, "capturing", 0, 9.9),
        (1, "unknown", 4, None),
        (2, "capturing", 0, 9.9),
    ]
    assert rows[0]["saved_tick"] == str(2**60)
