import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.client.combining import CallCombiner
from tests.support.waiting import wait_until


def submit_behind_one_request(send_items, call_count):
    """Return the futures of `call_count` calls that were queued while a first request was in progress."""
    started, released = threading.Event(), threading.Event()

    def hold_first_request(items):
        if items != ["first"]:
            return send_items(items)
        started.set()
        released.wait(30)
        return items

    combiner = CallCombiner(hold_first_request, max_size=6, concurrency=1)
    with ThreadPoolExecutor(call_count + 1) as executor:
        executor.submit(combiner.submit_items, ["first"], 1)
        started.wait(30)
        futures = [executor.submit(combiner.submit_items, [index, -index], 2) for index in range(call_count)]
        wait_until(lambda: len(combiner._queue) == call_count)
        released.set()
    return futures


def test_queued_calls_share_requests_up_to_the_size_and_get_their_own_results():
    request_sizes = []

    def send_items(items):
        request_sizes.append(len(items))
        return list(map(str, items))

    futures = submit_behind_one_request(send_items, 7)
    assert [future.result() for future in futures] == [[str(index), str(-index)] for index in range(7)]
    assert request_sizes == [6, 6, 2]


@pytest.mark.parametrize(
    ("error_type", "expected_types"),
    [(UnavailableError, {UnavailableError}), (KeyboardInterrupt, {KeyboardInterrupt, OutcomeUnknownError})],
)
def test_a_failed_request_fails_all_its_calls_and_the_queue_goes_on(error_type, expected_types):
    def send_items(_):
        raise error_type

    assert {type(future.exception()) for future in submit_behind_one_request(send_items, 5)} == expected_types


def test_many_threads_get_their_own_results():
    combiner = CallCombiner(lambda items: [2 * item for item in items], max_size=5, concurrency=2)
    with ThreadPoolExecutor(16) as executor:
        results = list(executor.map(lambda index: combiner.submit_items([index], 1), range(2000)))
    assert results == [[2 * index] for index in range(2000)]
