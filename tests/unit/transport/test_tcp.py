import asyncio
import contextlib
import socket
import struct

import pytest
import uvloop
from msgspec.structs import replace

from runctl.model.chunks import Blob, is_chunk_intact
from runctl.model.identifiers import Address
from runctl.protocol.base import Done
from runctl.protocol.queries import GetHealth, GetSlots
from runctl.protocol.storage import LogData
from runctl.transport import handshake, tcp
from runctl.transport.buffers import acquire_buffer, get_memory_file
from runctl.transport.connection import DeferredReply, Router
from runctl.transport.datagrams import decode_datagram, encode_datagram
from runctl.transport.errors import AuthenticationError, FrameError, RefusedError, UnreachableError
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION
from runctl.transport.peers import PeerPool
from runctl.transport.standing import MAX_STRIPE_COUNT, StandingConnections
from runctl.transport.tcp import TcpNetwork
from tests.support.loopback import reserve_loopback_host
from tests.support.storage_node import build_chunk, run_in_loop

KEY, OTHER_KEY = b"a" * 32, b"b" * 32


async def start_server(handler, keys=(KEY,), host="127.0.0.1", port=0):
    router = Router()
    router.add(GetHealth, lambda *_: handler())
    return await TcpNetwork(keys).listen(Address(host, port), router)


@pytest.mark.parametrize("size", [0, 100, 3_000_000])
@run_in_loop
async def test_chunks_arrive_unchanged(size):
    reply = LogData([build_chunk(0, 2, size), build_chunk(2, 3, size)])
    listener = await start_server(lambda: reply)
    peers = PeerPool(TcpNetwork([KEY]))
    assert await asyncio.gather(*(peers.call(listener.address, GetHealth(), 20) for _ in range(3))) == [reply] * 3


@pytest.mark.parametrize("is_immediate", [False, True])
@run_in_loop
async def test_deferred_reply_carries_its_message_or_its_refusal(is_immediate):
    def refuse_request():
        raise RefusedError("no report")

    def schedule_reply(send_reply):
        return send_reply() if is_immediate else asyncio.get_running_loop().call_soon(send_reply)

    builders = [refuse_request, lambda: LogData([])]
    listener = await start_server(lambda: DeferredReply(schedule_reply, builders.pop()))
    connection = await TcpNetwork([KEY]).connect(listener.address)
    assert await connection.call(GetHealth(), 20) == LogData([])
    with pytest.raises(RefusedError, match="no report"):
        await connection.call(GetHealth(), 20)


@run_in_loop
async def test_small_and_bulk_messages_keep_their_order_and_their_buffers():
    router, received = Router(), []
    router.add(LogData, lambda _, message: received.append(message))
    listener = await TcpNetwork([KEY]).listen(Address("127.0.0.1", 0), router)
    connection = await TcpNetwork([KEY]).connect(listener.address)
    sizes = [10, 3_000_000, 0, 900_000, 3_000_000, 20_000_000, 10] * 2
    messages = [LogData([build_chunk(index, index + 1, size)]) for index, size in enumerate(sizes)]
    await asyncio.gather(*(connection.call(message, 20) for message in messages))
    assert received == messages
    assert all(is_chunk_intact(message.chunks[0]) for message in received)


@run_in_loop
async def test_relay_sends_any_selection_of_chunks_from_its_receive_buffer():
    chunks = [build_chunk(tick, tick + 1, size) for tick, size in enumerate([9_000_000, 0, 70, 600_000, 8_000_000])]
    source, router, received = await start_server(lambda: LogData(chunks)), Router(), []
    router.add(LogData, lambda _, message: received.append(message.chunks))
    sink = await TcpNetwork([KEY]).listen(Address("127.0.0.1", 0), router)
    relay = PeerPool(TcpNetwork([KEY], is_relay=True))
    relayed = (await relay.call(source.address, GetHealth(), 20)).chunks
    assert get_memory_file(relayed[0].data.view)
    for indexes in ([0, 1, 2, 3, 4], [4, 0, 3], [2]):
        await relay.call(sink.address, LogData([*(relayed[index] for index in indexes), chunks[2]]), 20)
        assert received.pop() == [chunks[index] for index in [*indexes, 2]]


@pytest.mark.parametrize("is_request", [False, True])
@pytest.mark.parametrize("is_closed_early", [False, True])
@run_in_loop
async def test_memory_file_is_reused_only_after_the_peer_has_received_it(is_closed_early, is_request):
    listener, chunk = await start_server(Done), build_chunk(0, 1, 2**20)
    connection = await TcpNetwork([KEY]).connect(listener.address)
    await connection.call(GetHealth(), 20)
    [server], loop = listener._connections, asyncio.get_running_loop()
    loop.remove_reader(server._channel.socket.fileno())

    def acquire_file():
        return get_memory_file(acquire_buffer(len(chunk.data), is_memory_file=True))

    file = acquire_file()
    message = LogData([replace(chunk, data=Blob(acquire_buffer(len(chunk.data), is_memory_file=True)))])
    if is_request:
        connection.call(message, 0.01).cancel()
    else:
        connection.send(message)
    del message
    await asyncio.sleep(0.2)
    assert acquire_file() is not file
    if is_closed_early:
        connection.close()
    else:
        loop.add_reader(server._channel.socket.fileno(), server._handle_readable)
        await connection.call(GetHealth(), 20)
    await asyncio.sleep(0.1)
    assert (acquire_file() is file) != is_closed_early


@run_in_loop
async def test_damaged_bulk_chunk_is_not_intact():
    chunk = build_chunk(0, 1, 3_000_000)
    listener = await start_server(lambda: LogData([replace(chunk, checksum=chunk.checksum ^ 1)]))
    reply = await PeerPool(TcpNetwork([KEY])).call(listener.address, GetHealth(), 20)
    assert not is_chunk_intact(reply.chunks[0])


@pytest.mark.parametrize("damaged_indexes", [(), (0,), (2,), (0, 1), (0, 1, 2)])
@run_in_loop
async def test_only_the_damaged_chunks_of_a_bulk_frame_are_not_intact(damaged_indexes):
    chunks = [build_chunk(tick, tick + 1, 2**20) for tick in range(3)]
    for index in damaged_indexes:
        data = bytearray(chunks[index].data.view)
        data[1000] ^= 1
        chunks[index] = replace(chunks[index], data=Blob(data))
    listener = await start_server(lambda: LogData(chunks))
    reply = await PeerPool(TcpNetwork([KEY])).call(listener.address, GetHealth(), 20)
    assert list(map(is_chunk_intact, reply.chunks)) == [index not in damaged_indexes for index in range(3)]


@run_in_loop
async def test_closing_during_a_bulk_transfer_fails_the_call_and_releases_the_socket():
    listener = await start_server(Done)
    connection = await TcpNetwork([KEY]).connect(listener.address)
    call = connection.call(LogData([build_chunk(0, 1, 2**20)] * 100), 20)
    await asyncio.sleep(0.001)
    listener.close()
    with pytest.raises(UnreachableError, match="the connection was lost"):
        await call
    async with asyncio.timeout(5):
        while connection._channel.socket.fileno() >= 0:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("is_read", [True, False])
@run_in_loop
async def test_long_send_queue_closes_only_a_connection_that_is_too_slow_for_it(is_read, monkeypatch):
    monkeypatch.setattr(tcp, "MAX_SEND_QUEUE_BYTES", 2**20)
    monkeypatch.setattr(tcp, "MAX_FULL_QUEUE_DELAY_S", 20 if is_read else 0.05)
    listener = await start_server(Done)
    connection = await TcpNetwork([KEY]).connect(listener.address)
    await connection.call(GetHealth(), 20)
    [server], loop = listener._connections, asyncio.get_running_loop()
    message = LogData([build_chunk(0, 1, 2**20)] * 60)
    if is_read:
        connection.send(message)
        assert await connection.call(GetHealth(), 20) == Done()
    else:
        loop.remove_reader(server._channel.socket.fileno())
        connection.send(message)
        await asyncio.sleep(0.1)
        with pytest.raises(UnreachableError, match="left more than 1048576 bytes unread"):
            await connection.call(GetHealth(), 20)


@run_in_loop
async def test_only_bulk_messages_leave_a_slow_connection_and_the_stripes_close_with_it():
    router, changed = Router(), asyncio.Event()
    router.add(LogData, lambda *_: None)
    listener = await TcpNetwork([KEY]).listen(Address("127.0.0.1", 0), router)
    standing = StandingConnections(TcpNetwork([KEY]), lambda _: changed.set())
    standing.set_addresses({"node": listener.address})
    await changed.wait()
    first, message, stripes = standing.get_connection("node"), LogData([build_chunk(0, 1, 2**20)] * 50), set()
    async with asyncio.timeout(20):
        while len(stripes) < MAX_STRIPE_COUNT:
            if (stripe := standing.select_stripe("node", 2**21)) not in stripes:
                stripes.add(stripe)
                for server in listener._connections:
                    if server._channel.socket.getpeername() == stripe._channel.socket.getsockname():
                        asyncio.get_running_loop().remove_reader(server._channel.socket.fileno())
                stripe.send(message)
            await asyncio.sleep(0.03)
            assert standing.select_stripe("node", 100) is first
        first.close()
        await asyncio.gather(*(stripe.wait_closed() for stripe in stripes))
    assert {stripe.close_reason for stripe in stripes} == {first.close_reason}


def test_reset_behind_unread_data_closes_the_connection_on_uvloop():
    async def reset_connection():
        listener = await start_server(Done)
        connection = await TcpNetwork([KEY]).connect(listener.address)
        await connection.call(GetHealth(), 20)
        [server] = listener._connections
        server.send(GetHealth())
        server._channel.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        listener.close()
        await asyncio.sleep(0.1)
        assert "reset" in connection.close_reason

    uvloop.run(reset_connection())


@run_in_loop
async def test_client_never_uses_bbr_and_server_only_until_a_bulk_frame():
    listener = await start_server(Done)
    client = await TcpNetwork([KEY]).connect(listener.address)
    [server] = listener._connections

    def get_congestion_control(connection):
        option = connection._channel.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        return option.rstrip(b"\0")

    default = get_congestion_control(server)
    server.send(LogData([build_chunk(0, 2, 2**20)]))
    assert get_congestion_control(server) == default
    server.send(LogData([build_chunk(0, 4, 2**20)]))
    expected = b"reno" if default.startswith(b"bbr") else default
    assert get_congestion_control(server) == get_congestion_control(client) == expected
    assert await client.call(GetHealth(), 20) == Done()


@run_in_loop
async def test_other_clusters_key_is_refused_and_a_rotating_key_is_accepted():
    strict, rotating = await start_server(Done), await start_server(Done, [KEY, OTHER_KEY])
    peers = PeerPool(TcpNetwork([OTHER_KEY]))
    with pytest.raises(AuthenticationError, match="another cluster"):
        await peers.call(strict.address, GetHealth(), 5)
    assert await peers.call(rotating.address, GetHealth(), 5) == Done()


@run_in_loop
async def test_failed_and_unknown_requests_are_refused():
    listener = await start_server(lambda: 1 / 0)
    connection = await TcpNetwork([KEY]).connect(listener.address)
    with pytest.raises(RefusedError, match="ZeroDivisionError"):
        await connection.call(GetHealth(), 5)
    with pytest.raises(RefusedError, match="does not handle GetSlots"):
        await connection.call(GetSlots(), 5)


@run_in_loop
async def test_pool_redials_a_restarted_server():
    host, port = reserve_loopback_host(), 7400
    listener, peers = await start_server(Done, host=host, port=port), PeerPool(TcpNetwork([KEY]))
    await peers.call(listener.address, GetHealth(), 5)
    listener.close()
    with pytest.raises(UnreachableError):
        await peers.call(listener.address, GetHealth(), 5)
    await start_server(Done, host=host, port=port)
    assert await peers.call(listener.address, GetHealth(), 5) == Done()


def test_highest_common_version_is_negotiated():
    handshake.check_version(handshake.HELLO.pack(handshake.MAGIC, 1, 9, b"", b""), 1)
    with pytest.raises(FrameError, match="versions 8 to 9"):
        handshake.check_version(handshake.HELLO.pack(handshake.MAGIC, 8, 9, b"", b""), 1)


def test_daemons_of_different_releases_refuse_each_other():
    class OldNetwork(TcpNetwork):
        protocol_version = 1

    async def connect_networks(client_class, server_class):
        with contextlib.closing(await server_class([KEY]).listen(Address("127.0.0.1", 0), Router())) as listener:
            await client_class([KEY]).connect(listener.address)

    with pytest.raises(AuthenticationError, match=r"versions 1 to 1, .* install the same release"):
        asyncio.run(connect_networks(TcpNetwork, OldNetwork))
    with pytest.raises(AuthenticationError, match=f"versions {DAEMON_PROTOCOL_VERSION} to {DAEMON_PROTOCOL_VERSION}"):
        asyncio.run(connect_networks(OldNetwork, TcpNetwork))


def test_datagram_needs_the_key_and_every_byte():
    datagram = encode_datagram(KEY, GetHealth())
    assert decode_datagram([OTHER_KEY, KEY], datagram) == GetHealth()
    assert decode_datagram([OTHER_KEY], datagram) is None
    for index, byte in enumerate(datagram):
        assert decode_datagram([KEY], datagram[:index] + bytes([byte ^ 1]) + datagram[index + 1 :]) is None
