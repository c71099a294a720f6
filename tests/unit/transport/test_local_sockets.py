"""A request to a listener on the same server passes its memory files, which stay unchanged while they may be read."""

import asyncio
import contextlib
import gc
import os
import socket
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Blob, is_chunk_intact
from runctl.model.identifiers import Address
from runctl.protocol.queries import GetHealth
from runctl.protocol.storage import LogData
from runctl.transport import buffers, bulk, local
from runctl.transport.buffers import acquire_buffer, get_memory_file
from runctl.transport.codec import MAX_SHARED_FILE_COUNT, MIN_SHARED_BYTES, decode_blobs
from runctl.transport.connection import Router
from runctl.transport.errors import AuthenticationError, FrameError, UnreachableError
from runctl.transport.frames import FrameKind
from runctl.transport.tcp import TcpNetwork
from tests.support.storage_node import build_chunk, run_in_loop

KEY, HOST = b"a" * 32, "127.0.0.1"
TIMEOUT_S = 20


@pytest.fixture(autouse=True)
def empty_pool(monkeypatch):
    monkeypatch.setattr(buffers, "_free_buffers", {})


async def connect_to_handler(handler, local_hosts=(HOST,)):
    router = Router()
    router.add(LogData, lambda _, message: handler(message))
    router.add(GetHealth, lambda *_: None)
    listener = await TcpNetwork([KEY], listens_locally=True).listen(Address(HOST, 0), router)
    connection = await TcpNetwork([KEY], local_hosts=local_hosts).connect(listener.address)
    return listener, connection


def build_shared_chunk(tick, size=2**20):
    chunk = build_chunk(tick, tick + 1, size)
    view = acquire_buffer(len(chunk.data) + tick, is_memory_file=True)[tick:]
    view[:] = chunk.data.view
    return replace(chunk, data=Blob(view))


def get_inode(chunk):
    return os.fstat(get_memory_file(chunk.data.view).descriptor).st_ino


def list_open_inodes():
    """Return the inodes of the files that this process has open or mapped."""
    inodes = {int(line.split()[4]) for line in Path("/proc/self/maps").read_text().splitlines() if "memfd:" in line}
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:" in os.readlink(path):
                inodes.add(path.stat().st_ino)
    return inodes


def set_reading(listener, is_reading):
    [server], loop = listener._connections, asyncio.get_running_loop()
    if is_reading:
        server._channel._watch_readable()
    else:
        loop.remove_reader(server._channel.socket.fileno())


@run_in_loop
async def test_handler_reads_the_senders_own_memory():
    received, chunk = [], build_shared_chunk(3)
    _, connection = await connect_to_handler(received.append)
    await connection.call(LogData([chunk]), TIMEOUT_S)
    assert received == [LogData([chunk])]
    chunk.data.view[-1] ^= 1
    assert received == [LogData([chunk])]


@run_in_loop
async def test_shared_and_copied_chunks_keep_their_order_and_their_checksums():
    received = []
    _, connection = await connect_to_handler(received.append)
    shared = [build_shared_chunk(tick, size) for tick, size in enumerate([9_000_000, 70, MIN_SHARED_BYTES, 600_000])]
    copied = [build_chunk(0, 1, size) for size in (0, 10, 3_000_000)]
    many = [build_shared_chunk(tick, MIN_SHARED_BYTES) for tick in range(MAX_SHARED_FILE_COUNT + 2)]
    selections = [shared, copied[:2], [shared[3], *copied, shared[0], shared[3]], copied, shared[1:2], many, []] * 2
    messages = [LogData(chunks) for chunks in selections]
    await asyncio.gather(*(connection.call(message, TIMEOUT_S) for message in messages))
    assert received == messages
    assert all(is_chunk_intact(chunk) for message in received for chunk in message.chunks)


@run_in_loop
async def test_more_files_than_one_call_can_pass_wait_behind_a_full_socket(monkeypatch):
    monkeypatch.setattr(local, "MAX_DESCRIPTORS_PER_CALL", 3)
    received = []
    listener, connection = await connect_to_handler(received.append)
    set_reading(listener, False)
    chunks = [build_shared_chunk(tick, MIN_SHARED_BYTES) for tick in range(3)]
    connection._channel.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    messages = [LogData([chunks[index % 3]]) for index in range(50)]
    calls = [connection.call(message, TIMEOUT_S) for message in messages]
    assert len(connection._channel._unsent_files) > 20
    set_reading(listener, True)
    await asyncio.gather(*calls)
    assert [message.chunks[0].data.compute_checksum() for message in received] == [
        message.chunks[0].checksum for message in messages
    ]


@run_in_loop
async def test_only_the_damaged_shared_chunk_is_not_intact():
    results, chunks = [], [build_shared_chunk(tick) for tick in range(3)]
    _, connection = await connect_to_handler(lambda message: results.extend(map(is_chunk_intact, message.chunks)))
    # The sender's own checksum must not count.
    chunks[1].data.checksum = chunks[1].checksum
    chunks[1].data.view[1000] ^= 1
    await connection.call(LogData(chunks), TIMEOUT_S)
    assert results == [True, False, True]


@pytest.mark.parametrize(
    ("state", "expected_results"),
    [
        ("verified", [True, True, True]),
        ("refilled", [False, True, True]),
        ("verified as damaged", [True, False, True]),
        ("damaged and unverified", [True, False, True]),
    ],
)
@run_in_loop
async def test_receiver_rereads_the_first_chunk_of_a_file_and_those_without_a_checksum(
    state, expected_results, monkeypatch
):
    results, read_sizes, size = [], [], len(build_chunk(0, 1, 2**20).data)
    memory, chunks = acquire_buffer(3 * size, is_memory_file=True), []
    for tick in range(3):
        chunk, view = build_chunk(tick, tick + 1, 2**20), memory[tick * size :][:size]
        view[:] = chunk.data.view
        chunks.append(replace(chunk, data=Blob(view)))
    chunks[1].data.view[1000] ^= "damaged" in state
    for chunk in chunks:
        chunk.data.checksum = None if "unverified" in state else chunk.data.compute_checksum()
    memory[1000] ^= state == "refilled"
    monkeypatch.setattr(bulk, "compute_crc32c", lambda view: read_sizes.append(len(view)) or compute_crc32c(view))
    _, connection = await connect_to_handler(lambda message: results.extend(map(is_chunk_intact, message.chunks)))
    await connection.call(LogData(chunks), TIMEOUT_S)
    assert (results, read_sizes) == (expected_results, [size] * (3 if "unverified" in state else 1))


@pytest.mark.parametrize("event", ["timeout", "sender closes", "receiver closes"])
@run_in_loop
async def test_buffer_is_not_reused_while_the_handler_may_read_it(event):
    loop = asyncio.get_running_loop()
    request, reply = loop.create_future(), loop.create_future()
    listener, connection = await connect_to_handler(lambda message: request.set_result(message) or reply)
    chunk = build_shared_chunk(0)
    inode, call = get_inode(chunk), connection.call(LogData([chunk]), 0.01 if event == "timeout" else TIMEOUT_S)
    del chunk
    [received] = (await request).chunks
    if event == "timeout":
        # Its PONG would release the buffer of a notification.
        connection._transmit(FrameKind.PING, 0, None)
    else:
        (connection if event == "sender closes" else listener).close()
    with pytest.raises(UnreachableError):
        await call
    assert get_inode(build_shared_chunk(1)) != inode
    assert received == build_chunk(0, 1, 2**20)
    reply.set_result(None)
    await asyncio.sleep(0)
    if event == "timeout":
        await connection.call(GetHealth(), TIMEOUT_S)
    assert (get_inode(build_shared_chunk(1)) == inode) == (event == "timeout")


@pytest.mark.parametrize("state", ["unread", "partly read", "answered"])
@run_in_loop
async def test_no_process_keeps_a_file_after_its_connection_has_ended(state):
    listener, connection = await connect_to_handler(lambda _: None)
    await connection.call(GetHealth(), TIMEOUT_S)
    [server], chunks = listener._connections, [build_shared_chunk(tick) for tick in range(4)]
    inodes = set(map(get_inode, chunks))
    calls = [connection.call(LogData([chunk]), TIMEOUT_S) for chunk in chunks]
    del chunks
    assert inodes <= list_open_inodes()
    if state == "answered":
        await asyncio.gather(*calls)
        buffers._free_buffers.clear()
    elif state == "partly read":
        server._channel.receive_bytes(memoryview(bytearray(1)))
    gc.disable()
    try:
        server.close()
        await connection.wait_closed()
        await asyncio.gather(*calls, return_exceptions=True)
        async with asyncio.timeout(TIMEOUT_S):
            while inodes & list_open_inodes():
                await asyncio.sleep(0.01)
    finally:
        gc.enable()


@run_in_loop
async def test_local_connection_needs_the_key():
    listener, connection = await connect_to_handler(lambda _: None)
    assert connection._channel.socket.family == socket.AF_UNIX
    with pytest.raises(AuthenticationError, match="credentials of another cluster"):
        await TcpNetwork([b"b" * 32], local_hosts=[HOST]).connect(listener.address)


@pytest.mark.parametrize("cause", ["other host", "other user", "no local listener"])
@run_in_loop
async def test_other_connections_use_tcp(cause, monkeypatch):
    received, message = [], LogData([build_shared_chunk(0)])
    with socket.socket(socket.AF_UNIX) as other_socket:
        if cause == "other user":
            monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        elif cause == "no local listener":
            # The listener then finds its name in use.
            other_socket.bind(name := f"\0runctl-test-{os.getpid()}")
            monkeypatch.setattr("runctl.transport.tcp.build_local_name", lambda _: name)
        _, connection = await connect_to_handler(received.append, ["127.0.0.2" if cause == "other host" else HOST])
        await connection.call(message, TIMEOUT_S)
    assert (connection._channel.socket.family, received) == (socket.AF_INET, [message])


@run_in_loop
async def test_listener_closes_a_local_connection_of_another_user(monkeypatch):
    listener, _ = await connect_to_handler(lambda _: None)
    with local.connect_locally(listener.address) as client:
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        client.setblocking(False)
        assert await asyncio.wait_for(asyncio.get_running_loop().sock_recv(client, 1), 2) == b""


REFERENCE_FIELDS = st.integers(-2, 12) | st.sampled_from([None, 0.5, "1", []])


@given(st.lists(REFERENCE_FIELDS, max_size=5) | st.tuples(*[st.integers(0, 3)] * 3, REFERENCE_FIELDS).map(list))
def test_reference_is_inside_its_file_or_refused(reference):
    files = [memoryview(bytes(range(10))), memoryview(bytes(range(20, 23)))]
    expected = {
        repr([index, offset, size, checksum]): file[offset : offset + size]
        for index, file in enumerate(files)
        for offset in range(len(file) + 1)
        for size in range(len(file) - offset + 1)
        for checksum in [None, *range(-2, 13)]
    }.get(repr(reference))
    header = msgspec.msgpack.encode(reference)
    with pytest.raises(FrameError, match="malformed Blob") if expected is None else contextlib.nullcontext():
        assert decode_blobs(Blob, header, memoryview(b""), files)[0].view == expected


@run_in_loop
async def test_buffer_of_an_interrupted_transfer_is_freed_without_the_garbage_collector():
    listener = await TcpNetwork([KEY], is_relay=True).listen(Address(HOST, 0), Router())
    connection = await TcpNetwork([KEY]).connect(listener.address)
    await asyncio.gather(connection.call(GetHealth(), TIMEOUT_S), return_exceptions=True)
    [server], send_buffers = listener._connections, connection._channel.send_buffers
    connection._channel.send_buffers = lambda parts: send_buffers([parts[0], parts[1][:1000]])
    gc.disable()
    try:
        connection.send(LogData([build_chunk(0, 1, 2**20)]))
        async with asyncio.timeout(TIMEOUT_S):
            while not server.partial_frame_time:
                await asyncio.sleep(0.01)
            [free_buffers] = buffers._free_buffers.values()
            assert not free_buffers
            connection.close()
            while not free_buffers:
                await asyncio.sleep(0.01)
    finally:
        gc.enable()
