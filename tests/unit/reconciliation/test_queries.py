import asyncio
import itertools
from functools import partial

import pytest

from runctl.controller.term import TermRouter
from runctl.node.shared_fetch import share_replies
from runctl.protocol.membership import NOT_ACTIVE
from runctl.protocol.queries import GetSlots
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.transport.connection import UNSUPPORTED
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop


@run_in_loop
async def test_grant_overtakes_a_large_query():
    clock, handled = itertools.count(step=0.001), []
    work = WorkQueue(lambda: next(clock))
    runner = asyncio.create_task(work.run())

    def describe_slot(slot):
        handled.append(slot)
        if slot == 10:
            work.add_item(handled.append, "grant", WorkPriority.LEASES)
        return -slot

    assert await work.map_keys(describe_slot, range(1000), WorkPriority.QUERIES) == [-slot for slot in range(1000)]
    assert handled.index("grant") <= 13
    with pytest.raises(RuntimeError, match="1 of 3"):
        await work.map_keys(lambda divisor: 1 / divisor, [1, 0, 2], WorkPriority.QUERIES)
    runner.cancel()


@run_in_loop
async def test_only_equal_waiting_requests_share_a_reply():
    computed_slots = []

    async def build_reply(request):
        computed_slots.append(request.slot)
        return len(computed_slots) / request.slot

    share_reply = partial(share_replies(build_reply), None)
    cancelled, *replies = [share_reply(GetSlots(slot)) for slot in (1, 1, 0, 1)]
    cancelled.cancel()
    first, error, repeated = await asyncio.gather(*replies, return_exceptions=True)
    assert (first, type(error), repeated) == (1, ZeroDivisionError, 1)
    assert await share_reply(GetSlots(1)) == 3


@pytest.mark.parametrize(("is_complete", "expected_code"), [(False, NOT_ACTIVE), (True, UNSUPPORTED)])
def test_request_before_the_reconcilers_exist_is_retried(is_complete, expected_code):
    router = TermRouter()
    router.is_complete = is_complete
    with pytest.raises(RefusedError) as caught:
        router.dispatch_message(None, GetSlots())
    assert caught.value.code == expected_code
