"""The commands, environments and output of processes can hold secrets, so they cross the network encrypted."""

import importlib
import pkgutil

import msgspec.inspect

import runctl.protocol
from runctl.model.identifiers import NodeKind
from runctl.process_control.absence_observer import describe_absence
from runctl.protocol.base import MESSAGE_TYPES
from runctl.protocol.processes import OutputPage, PackedSpec, ProcessState, ProcessStatus, RebootCommandStatus
from runctl.protocol.queries import HealthReport
from runctl.transport.codec import encode_value
from runctl.transport.frames import FrameKind, FrameReader, FrameWriter

SECRET = b"KAFKA_PASSWORD=correct horse"


def list_types_that_hold(*names):
    for module in pkgutil.iter_modules(runctl.protocol.__path__):
        importlib.import_module(f"runctl.protocol.{module.name}")
    return [
        kind for kind in MESSAGE_TYPES.values() if any(name in repr(msgspec.inspect.type_info(kind)) for name in names)
    ]


def test_messages_with_process_specs_or_output_are_unreadable_on_the_wire():
    writer, reader = FrameWriter(bytes(32)), FrameReader(bytes(32))
    message_types = [PackedSpec, PackedSpec, OutputPage, RebootCommandStatus, HealthReport]
    message_types += list_types_that_hold("ProcessSpec", "ProcessStatus", "FailureReport")
    list(reader.parse_frames(memoryview(b"".join(writer.build_frame(FrameKind.PING, 0, 0, b"", [])))))
    ciphertexts = set()
    for message_type in message_types:
        data = b"".join(writer.build_frame(FrameKind.REPLY, 1, message_type.type_code, SECRET, []))
        assert SECRET[:8] not in data, message_type
        assert [bytes(frame.header) for frame in reader.parse_frames(memoryview(data))] == [SECRET]
        ciphertexts.add(data[-len(SECRET) :])
    assert len(ciphertexts) == len(message_types) > 8


def test_output_is_in_the_encrypted_header_of_its_frame():
    header, body = encode_value(OutputPage(10_000 * SECRET, "cursor"))
    assert SECRET in header and body == []


def test_absence_in_a_run_record_quotes_no_output():
    error = f"exited with code 1: {SECRET.decode()}"
    status = ProcessStatus(name="a-0", kind=NodeKind.DECLARED, server="s", state=ProcessState.BACKOFF, last_error=error)
    assert describe_absence(status) == "exited with code 1"
