import asyncio
import time
from contextlib import nullcontext

import pytest
from grpclib.client import Channel

from runctl.etcd.protobuf_messages import MESSAGE_CLASSES
from runctl.etcd.rpc import NoAnswerError, RpcClient, StatusResponse
from tests.support.storage_node import run_in_loop

URL = "https://member"
TIMEOUT_S = 60


async def fetch_status(rpc):
    await rpc.call(URL, "Maintenance/Status", {}, StatusResponse, TIMEOUT_S)


async def read_watch(rpc):
    await anext(rpc.watch(URL, {"key": b"/key"}, TIMEOUT_S))


@pytest.mark.parametrize("send_request", [fetch_status, read_watch])
@pytest.mark.parametrize("is_cancelled", [False, True])
@run_in_loop
async def test_lost_connection_leaves_only_the_callers_cancellation(send_request, is_cancelled, monkeypatch):
    connections = asyncio.Queue()
    async with await asyncio.start_server(lambda _, writer: connections.put_nowait(writer), "127.0.0.1", 0) as server:
        channel = Channel(*server.sockets[0].getsockname())
        processor = (await channel.__connect__()).processor
        monkeypatch.setattr(RpcClient, "_create_channel", lambda *_: channel)
        monkeypatch.setattr("runctl.etcd.rpc._create_tls_context", lambda *_: None)
        task = asyncio.create_task(send_request(RpcClient(None)))
        while not (processor.streams or task.done()):
            await asyncio.sleep(0)
        processor.close("Connection lost")
        processor.close("Connection closed")
        if is_cancelled:
            task.cancel()
        with pytest.raises(asyncio.CancelledError if is_cancelled else NoAnswerError):
            await task
        assert task.cancelling() == is_cancelled
        (await connections.get()).close()


@pytest.mark.parametrize("is_answered", [False, True])
@run_in_loop
async def test_stalls_of_the_callers_event_loop_do_not_count_toward_the_timeout(is_answered, monkeypatch):
    timeout_s = 0.4

    async def reply_after_stalls(*_, **__):
        for _ in range(3):
            time.sleep(timeout_s / 2)
            await asyncio.sleep(0)
        if not is_answered:
            await asyncio.Event().wait()
        return MESSAGE_CLASSES["StatusResponse"](version="3.5.0")

    monkeypatch.setattr("runctl.etcd.rpc.UnaryUnaryMethod", lambda *_: reply_after_stalls)
    monkeypatch.setattr("runctl.etcd.rpc._create_tls_context", lambda *_: None)
    with nullcontext() if is_answered else pytest.raises(NoAnswerError):
        status = await RpcClient(None).call(URL, "Maintenance/Status", {}, StatusResponse, timeout_s)
        assert status.version == "3.5.0"
