"""The documented test vector is what the transport sends."""

import re
from pathlib import Path

import pytest
from crc32c import crc32c

from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.identifiers import Stream
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from runctl.transport.codec import encode_value
from runctl.transport.frames import FrameKind, FrameWriter
from runctl.transport.handshake import FRONTEND_PROTOCOL_VERSION, check_version, derive_session_key, find_key

PAGE_PATH = Path(__file__).parents[3] / "docs" / "frontend-protocol.md"
KEY = bytes(range(32))
REQUEST = ReadRings([RingRead(7, Stream.RAW, 1_250_000, 2_500_000, 65536)])
CHUNK = build_data_chunk([Fragment(1_250_000, 2_500_000, crc32c(b"abc"), b"abc")])
REPLY = RingData(2_600_000, 0, 2_500_000, [[CHUNK]])


@pytest.mark.parametrize(
    ("sender", "receiver", "kind", "message"),
    [("client", "frontend", FrameKind.REQUEST, REQUEST), ("frontend", "client", FrameKind.REPLY, REPLY)],
)
def test_documented_vector_matches_the_transport(sender, receiver, kind, message):
    block = PAGE_PATH.read_text().split("## Test vector")[1].split("```")[1]
    vector = {name: bytes.fromhex(digits) for name, digits in re.findall(r"^(\w+)((?: .*\n)+)", block, re.MULTILINE)}
    hello = vector[f"{sender}_hello"]
    assert find_key([KEY], hello) == KEY
    check_version(hello, FRONTEND_PROTOCOL_VERSION)
    session_key = derive_session_key(KEY, hello, vector[f"{receiver}_hello"], is_from_client=sender == "client")
    assert session_key == vector[f"{sender}_key"]
    writer = FrameWriter(session_key)
    assert b"".join(writer.build_frame(FrameKind.PING, 0, 0, b"", [])) == vector[f"{sender}_ping"]
    frame = writer.build_frame(kind, 1, message.type_code, *encode_value(message))
    assert b"".join(frame) == vector[kind.name.lower()]
