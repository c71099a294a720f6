import asyncio
import ssl

import pytest
from grpclib.exceptions import StreamTerminatedError
from grpclib.utils import Wrapper

from runctl.etcd.gateway import Gateway, NoAnswerError, StatusResponse
from tests.support.storage_node import run_in_loop


@run_in_loop
async def test_lost_connection_leaves_no_cancellation(monkeypatch):
    wrapper = Wrapper()

    async def wait_for_reply(*_, **__):
        with wrapper:
            await asyncio.Event().wait()

    monkeypatch.setattr("grpclib.client.UnaryUnaryMethod.__call__", wait_for_reply)
    gateway = Gateway(None, ssl.create_default_context())
    task = asyncio.create_task(gateway.call("https://127.0.0.1:1", "maintenance/status", {}, StatusResponse, 10))
    await asyncio.sleep(0)
    wrapper.cancel(StreamTerminatedError("Connection lost"))
    wrapper.cancel(StreamTerminatedError("Connection closed"))
    with pytest.raises(NoAnswerError):
        await task
    assert task.cancelling() == 0
