"""What a front-end that is built on `runctl.ring` must know: one entry of `frontends`, and the cluster's timing."""

import re
from collections import Counter
from itertools import combinations
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from runctl.model.addresses import MAX_PORT, parse_address, validate_host
from runctl.model.frame_formats import NAMED_FORMATS, FrameFormat
from runctl.model.identifiers import FRONTEND_STREAMS, SlotId, Stream, StreamName
from runctl.model.names import describe_unknown_name, parse_slots
from runctl.model.ticks import ceil_to_grid, to_ticks

# The agent sets these for the process of a front-end, besides FRONTEND_SETTINGS_VARIABLE.
KEY_VARIABLE = "RUNCTL_FRONTEND_KEY"
DIRECTORY_VARIABLE = "RUNCTL_RING_DIRECTORY"

DEFAULT_LATENCY_S = 0.2
# Readers count rings that do not advance for 1 s as stopped.
MAX_LATENCY_S = 0.5
# The `max_fragment_s` that a cluster with `trigger_types` gives its front-ends. It does not depend on the types'
# windows, because a change restarts the front-end.
TRIGGERED_FRAGMENT_S = 0.001

StreamKey = tuple[SlotId, Stream]
Rate = Annotated[float, Meta(ge=0, le=1e11)]


class UdpSource(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The frames whose fields have the values of `header` belong to `slot`."""

    slot: int
    # A string is a decimal or a hexadecimal number, such as 0x1f.
    header: dict[str, int | str] = {}


class UdpPort(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    port: Annotated[int, Meta(ge=1, le=MAX_PORT)]
    # The local address to receive on. None means the host of the front-end's `address`.
    host: str | None = None
    format: str | FrameFormat
    stream: StreamName = "raw"
    sources: Annotated[tuple[UdpSource, ...], Meta(min_length=1, max_length=256)]
    # Added to a frame's timestamp to give its tick.
    tick_offset: Annotated[int, Meta(gt=-(2**62), lt=2**62)] = 0
    # A frame that arrives later than this after its tick may be refused.
    latency_s: Annotated[float, Meta(gt=0, le=MAX_LATENCY_S)] = DEFAULT_LATENCY_S

    def __post_init__(self) -> None:
        if self.host is not None:
            validate_host(self.host)
        if isinstance(self.format, str) and self.format not in NAMED_FORMATS:
            raise ValueError(describe_unknown_name("format", self.format, NAMED_FORMATS))
        check_latency(self.latency_s, self.frame_format.frame_ticks)
        patterns = [(source.slot, *self.build_pattern(source)) for source in self.sources]
        for (slot, mask, value), (other_slot, other_mask, other_value) in combinations(patterns, 2):
            if not (value ^ other_value) & mask & other_mask:
                raise ValueError(f"one frame could match the headers of both slot {slot} and slot {other_slot}")

    @property
    def frame_format(self) -> FrameFormat:
        return NAMED_FORMATS[self.format] if isinstance(self.format, str) else self.format

    def build_pattern(self, source: UdpSource) -> tuple[int, int]:
        """Return the mask and the value that select the frames of `source`, which are read as little-endian."""
        frame_format, mask, pattern = self.frame_format, 0, 0
        for name, text in source.header.items():
            if (field := frame_format.fields.get(name)) is None:
                raise ValueError(describe_unknown_name("header field", name, frame_format.fields))
            is_number = re.fullmatch("[0-9]{1,20}|0x[0-9a-fA-F]{1,16}", str(text))
            if not is_number or (value := int(str(text), 16 if "x" in str(text) else 10)) >= field.modulus:
                raise ValueError(f"{name}={text} of slot {source.slot} is not within 0 to {field.modulus - 1}")
            mask |= field.build_byte_mask(field.modulus - 1, frame_format.byte_order)
            pattern |= field.build_byte_mask(value, frame_format.byte_order)
        return mask, pattern


class FrontendSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The keys have the meanings and the defaults of the cluster's configuration file, and must have its values."""

    address: str
    slots: str | int | tuple[str | int, ...]
    streams: Annotated[tuple[StreamName, ...], Meta(min_length=1)] = ("reduced", "raw")
    reduced_bytes_per_s: Rate = 0.0
    raw_bytes_per_s: Rate = 0.0
    ring_depth_s: Annotated[float, Meta(gt=0, le=86400)] = 10.0
    grid_ticks: Annotated[int, Meta(ge=6_250, le=62_500_000)] = 1_250_000
    utc_offset_s: Annotated[int, Meta(ge=-1000, le=1000)] = 0
    udp: tuple[UdpPort, ...] = ()
    # Triggers cut whole fragments, so this limits by how much a record exceeds its window. None means the grid.
    max_fragment_s: Annotated[float, Meta(ge=1e-4, le=1)] | None = None

    def __post_init__(self) -> None:
        parse_address(self.address)
        for stream in self.streams:
            if stream not in FRONTEND_STREAMS:
                raise ValueError(describe_unknown_name("stream", stream, FRONTEND_STREAMS))
            if self.get_rate(Stream(stream)) <= 0:
                raise ValueError(f"set {stream}_bytes_per_s, which sizes the rings, or remove {stream!r} from streams")
        keys = self.list_streams()
        if self.udp:
            self._check_sources(keys)

    @property
    def depth_ticks(self) -> int:
        return ceil_to_grid(to_ticks(self.ring_depth_s), self.grid_ticks)

    @property
    def cut_stream(self) -> Stream:
        return Stream.RAW if Stream.RAW in self.streams else Stream.REDUCED

    def get_fragment_ticks(self, stream: Stream) -> int:
        """Return the longest time for which frames of `stream` are added to one fragment."""
        limit_s = self.max_fragment_s if stream is self.cut_stream else None
        return min(self.grid_ticks, to_ticks(limit_s)) if limit_s else self.grid_ticks

    def list_slots(self) -> list[SlotId]:
        parts = self.slots if isinstance(self.slots, tuple | list) else (self.slots,)
        return sorted(set(parse_slots(",".join(map(str, parts)))))

    def list_streams(self) -> list[StreamKey]:
        return [(slot, stream) for slot in self.list_slots() for stream in FRONTEND_STREAMS if stream in self.streams]

    def get_rate(self, stream: Stream) -> float:
        return self.raw_bytes_per_s if stream is Stream.RAW else self.reduced_bytes_per_s

    def _check_sources(self, keys: list[StreamKey]) -> None:
        for (_, port), count in Counter((entry.host, entry.port) for entry in self.udp).items():
            if count > 1:
                raise ValueError(f"udp lists port {port} twice")
        counts = Counter((SlotId(source.slot), Stream(entry.stream)) for entry in self.udp for source in entry.sources)
        for slot, stream in sorted(counts.keys() - keys):
            raise ValueError(f"udp has a source for stream {stream} of slot {slot}, which the front-end does not list")
        for slot, stream in keys:
            if counts[slot, stream] != 1:
                raise ValueError(f"stream {stream} of slot {slot} has {counts[slot, stream]} udp sources; expected 1")


def check_latency(latency_s: float, frame_ticks: int | None) -> None:
    if not 0 < latency_s <= MAX_LATENCY_S:
        raise ValueError(f"latency_s={latency_s} must be above 0 and at most {MAX_LATENCY_S}")
    if frame_ticks is not None and not 0 < frame_ticks < to_ticks(latency_s):
        raise ValueError(f"frame_ticks={frame_ticks} must be positive and shorter than latency_s={latency_s}")


def parse_frontend_settings(document: object) -> FrontendSettings:
    """Convert parsed YAML or JSON, in which numbers may be strings. Raise ValueError if it is invalid."""
    try:
        return msgspec.convert(document, FrontendSettings, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(str(error).replace("`$.", "`")) from error
