from types import SimpleNamespace

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import to_ticks
from runctl.node.cell_client import CellClient
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from tests.support.api_server import CONFIG_TEXT
from tests.support.waiting import wait_until
from tests.unit.api.test_run_commands import store_configured_partition

SAVED_TICK = to_ticks(4e9)


@pytest.fixture
def saved_slots(monkeypatch):
    async def get_slots(*_):
        return SimpleNamespace(slots=[SimpleNamespace(slot=0, saved_ticks={"reduced": SAVED_TICK})])

    monkeypatch.setattr(CellClient, "get_slots", get_slots)


def test_slot_with_a_pending_range_below_its_saved_tick_is_not_removed(saved_slots, api):
    store_configured_partition(api)
    tick = api.client.start_run(wait=False).start_tick
    wait_until(lambda: api.client.get_clock().present_tick > tick + api.spec.grid_ticks)
    api.client.exclude_slots([0], reason="broken")
    pending = [Gap(tick, tick + api.spec.grid_ticks, GapReason.PENDING)]
    api.router.add(GetLogProgress, lambda *_: LogProgressList(None, [LogProgress(0, "reduced", SAVED_TICK, pending)]))
    text = CONFIG_TEXT.replace("slots: 0-3", "slots: 1-3")
    with pytest.raises(CommandRefusedError, match="not saved yet"):
        api.client.apply_config(text)
    pending.clear()
    assert api.client.apply_config(text).changes == ["slot 0 removed"]
