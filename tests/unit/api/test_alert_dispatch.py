import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from runctl.api_server import alert_dispatch
from runctl.runs.tables import build_alert_key
from tests.support.waiting import wait_until


def test_frozen_request_does_not_extend_the_dump_of_its_retry(api, monkeypatch):
    second_client = api.create_client(endpoints=[api.start_server("second")])
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(alert_dispatch, "time", clock)
    # A frozen process reaches neither timeout.
    monkeypatch.setattr(alert_dispatch, "DIRECT_PATH_DELAY_S", 30)
    monkeypatch.setattr(alert_dispatch, "RECORD_TIMEOUT_S", 30)
    frozen, resumed, get_keys = threading.Event(), threading.Event(), api.store.get_keys

    async def freeze_first_request(keys, *arguments):
        if build_alert_key("burst", False) in keys and not frozen.is_set():
            frozen.set()
            await asyncio.to_thread(resumed.wait, 30)
        return await get_keys(keys, *arguments)

    monkeypatch.setattr(api.store, "get_keys", freeze_first_request)
    with ThreadPoolExecutor(1) as executor:
        first_attempt = executor.submit(api.client.send_alert, "burst")
        wait_until(frozen.is_set)
        retry = second_client.send_alert("burst")
        assert not first_attempt.done()
        clock.monotonic = lambda: 40.0
        resumed.set()
        assert first_attempt.result().accepted_tick == retry.accepted_tick
    [dump] = api.client.list_dumps()
    assert (dump.start_tick, dump.alert_count) == (retry.start_tick, 1)
