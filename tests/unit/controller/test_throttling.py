import asyncio
from unittest.mock import patch

import pytest

from runctl.controller.term import TermRouter
from runctl.controller.throttling import MAX_DELAY_S, MAX_LOOP_FRACTION, QueryThrottle
from runctl.protocol.membership import NOT_ACTIVE
from runctl.protocol.queries import GetSlots
from runctl.transport.connection import UNSUPPORTED
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop


async def measure_virtual_duration(cost_s, request_count):
    loop, yield_control, now = asyncio.get_running_loop(), asyncio.sleep, 0.0

    def advance_clock(duration_s):
        nonlocal now
        now += duration_s

    async def sleep(delay_s):
        advance_clock(delay_s)
        await yield_control(0)

    throttle = QueryThrottle(lambda _: advance_clock(cost_s))
    with patch.object(asyncio, "sleep", sleep), patch.object(loop, "time", lambda: now):
        for _ in range(request_count):
            await throttle(None, GetSlots())
    return now


def test_continuous_queries_get_a_fraction_of_the_time():
    assert asyncio.run(measure_virtual_duration(0.01, 1000)) == pytest.approx(10 / MAX_LOOP_FRACTION, rel=0.01)


def test_short_burst_is_not_delayed_and_no_delay_exceeds_the_limit():
    assert asyncio.run(measure_virtual_duration(0.01, 4)) == pytest.approx(0.04)
    assert asyncio.run(measure_virtual_duration(5, 2)) == pytest.approx(10 + MAX_DELAY_S)


@run_in_loop
async def test_only_equal_waiting_requests_share_a_reply():
    computed_slots = []

    def compute_reply(request):
        computed_slots.append(request.slot)
        return len(computed_slots) / request.slot

    throttle = QueryThrottle(compute_reply)
    cancelled, *replies = [throttle(None, GetSlots(slot)) for slot in (1, 1, 0, 1)]
    cancelled.cancel()
    first, error, repeated = await asyncio.gather(*replies, return_exceptions=True)
    assert (first, type(error), repeated) == (1, ZeroDivisionError, 1)
    assert await throttle(None, GetSlots(1)) == 3


@pytest.mark.parametrize(("is_complete", "expected_code"), [(False, NOT_ACTIVE), (True, UNSUPPORTED)])
def test_request_before_the_reconcilers_exist_is_retried(is_complete, expected_code):
    router = TermRouter()
    router.is_complete = is_complete
    with pytest.raises(RefusedError) as caught:
        router.dispatch_message(None, GetSlots())
    assert caught.value.code == expected_code
