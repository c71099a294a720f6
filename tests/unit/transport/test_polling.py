import asyncio
import time

from runctl.model.identifiers import Address
from runctl.protocol.leases import GetPeerReport
from runctl.transport.connection import Router
from runctl.transport.tcp import MAX_POLLED_BYTES, TcpNetwork
from tests.support.storage_node import run_in_loop

KEY = b"a" * 32


async def connect_polled_pair():
    """Return the sender, the polled receiver, and the queue of the messages that the receiver has handled."""
    router, received = Router(), asyncio.Queue()
    router.add(GetPeerReport, lambda connection, message: received.put_nowait((connection, message.node)))
    listener = await TcpNetwork([KEY]).listen(Address("127.0.0.1", 0), router)
    sender = await TcpNetwork([KEY]).connect(listener.address)
    sender.send(GetPeerReport(""))
    receiver, _ = await received.get()
    # Silence must not be what closes a connection in these tests.
    sender.keepalive_interval_s = receiver.keepalive_interval_s = 1000
    receiver.set_polling(True)
    return sender, receiver, received


@run_in_loop
async def test_small_frames_wait_for_a_poll_and_keep_their_arrival_time():
    sender, receiver, received = await connect_polled_pair()
    await asyncio.sleep(0.3)
    send_time = time.monotonic()
    sender.send(GetPeerReport("first"))
    sender.send(GetPeerReport("second"))
    await asyncio.sleep(0.3)
    assert received.empty()
    receiver.poll_frames()
    assert [received.get_nowait()[1] for _ in range(2)] == ["first", "second"]
    assert 0.1 < receiver.measure_receive_age() < time.monotonic() - send_time + 0.2


@run_in_loop
async def test_waiting_frames_are_handled_when_polling_ends():
    sender, receiver, received = await connect_polled_pair()
    sender.send(GetPeerReport("first"))
    await asyncio.sleep(0.05)
    receiver.set_polling(False)
    await asyncio.wait_for(received.get(), 20)


@run_in_loop
async def test_many_unread_bytes_and_the_end_of_the_connection_need_no_poll():
    sender, receiver, received = await connect_polled_pair()
    sender.send(GetPeerReport("x" * MAX_POLLED_BYTES))
    await asyncio.wait_for(received.get(), 20)
    sender.send(GetPeerReport("last"))
    sender.close()
    await asyncio.wait_for(receiver.wait_closed(), 20)
    assert received.get_nowait()[1] == "last"
