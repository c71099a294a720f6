import asyncio
import ssl

import pytest
from grpclib.exceptions import StreamTerminatedError
from grpclib.utils import Wrapper

from runctl.etcd.gateway import Gateway, NoAnswerError, StatusResponse
from tests.support.storage_node import run_in_loop


@pytest.mark.parametrize("is_cancelled", [False, True])
@run_in_loop
async def test_lost_connection_leaves_only_the_callers_cancellation(is_cancelled, monkeypatch):
    wrapper = Wrapper()

    async def wait_for_reply(*_, **__):
        with wrapper:
            await asyncio.Event().wait()

    monkeypatch.setattr("grpclib.client.UnaryUnaryMethod.__call__", wait_for_reply)
    gateway = Gateway(None, ssl.create_default_context())
    task = asyncio.create_task(gateway.call("https://127.0.0.1:1", "maintenance/status", {}, StatusResponse, 10))
    await asyncio.sleep(0)
    wrapper.cancel(StreamTerminatedError("Connection lost"))
    if is_cancelled:
        task.cancel()
    with pytest.raises(asyncio.CancelledError if is_cancelled else NoAnswerError):
        await task
    assert task.cancelling() == is_cancelled
