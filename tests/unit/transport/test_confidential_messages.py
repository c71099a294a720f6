"""The commands and environments of declared processes can hold secrets, so they cross the network encrypted."""

import importlib
import pkgutil

import msgspec.inspect

import runctl.protocol
from runctl.protocol.base import MESSAGE_TYPES
from runctl.protocol.processes import PackedSpec
from runctl.transport.frames import FrameKind, FrameReader, FrameWriter

SECRET = b"KAFKA_PASSWORD=correct horse"


def list_types_with_process_specs():
    for module in pkgutil.iter_modules(runctl.protocol.__path__):
        importlib.import_module(f"runctl.protocol.{module.name}")
    return [kind for kind in MESSAGE_TYPES.values() if "ProcessSpec" in repr(msgspec.inspect.type_info(kind))]


def test_messages_with_process_specs_are_unreadable_on_the_wire():
    writer, reader = FrameWriter(bytes(32)), FrameReader(bytes(32))
    message_types = [PackedSpec, PackedSpec, *list_types_with_process_specs()]
    list(reader.parse_frames(memoryview(b"".join(writer.build_frame(FrameKind.PING, 0, 0, b"", [])))))
    ciphertexts = set()
    for message_type in message_types:
        data = b"".join(writer.build_frame(FrameKind.REPLY, 1, message_type.type_code, SECRET, []))
        assert SECRET[:8] not in data, message_type
        assert [bytes(frame.header) for frame in reader.parse_frames(memoryview(data))] == [SECRET]
        ciphertexts.add(data[-len(SECRET) :])
    assert len(ciphertexts) == len(message_types) > 2
