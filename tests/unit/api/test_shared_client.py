"""One client that many threads use at once."""

from concurrent.futures import ThreadPoolExecutor

from runctl.api.schemas.replicas import FollowRequest
from runctl.api_server.routes import following
from tests.support.waiting import wait_until

THREAD_COUNT = 150


def test_waiting_reads_delay_no_other_request(api, monkeypatch):
    waiting_requests, read_saved_blocks = [], following._read_saved_blocks

    async def hold_request(context, unread, _wait_s):
        waiting_requests.append(unread)
        while waiting_requests:
            batch = await read_saved_blocks(context, unread, 0.2)
        return batch

    monkeypatch.setattr(following, "_read_saved_blocks", hold_request)
    # The server shares this process, so a probe's duration says nothing about it.
    monkeypatch.setattr("runctl.client.base.INITIAL_PROBE_TIMEOUT_S", 60)
    client = api.create_client()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        try:
            reads = [executor.submit(client.read_unread_ranges, FollowRequest(unread={})) for _ in range(THREAD_COUNT)]
            wait_until(lambda: len(waiting_requests) == THREAD_COUNT)
            assert client.add_note("text").text == "text"
            assert not any(read.done() for read in reads)
        finally:
            monkeypatch.setattr(following, "_read_saved_blocks", read_saved_blocks)
            waiting_requests.clear()
