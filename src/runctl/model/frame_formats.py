"""The header fields of the frames that readout electronics send, as users declare them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_DATAGRAM_BYTES = 65527
TIMESTAMP_FIELD = "timestamp"
SEQUENCE_FIELD = "sequence"


class HeaderField(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`bits` bits, from bit `shift` upward, of the unsigned integer of `size` bytes at byte `offset` of a frame."""

    offset: Annotated[int, Meta(ge=0, le=MAX_DATAGRAM_BYTES - 8)]
    size: Literal[1, 2, 4, 8] = 8
    shift: Annotated[int, Meta(ge=0)] = 0
    # None means all bits above `shift`.
    bits: Annotated[int, Meta(ge=1)] | None = None

    def __post_init__(self) -> None:
        if self.shift + (self.bits or 1) > 8 * self.size:
            raise ValueError(f"shift={self.shift} and bits={self.bits} do not fit in size={self.size} bytes")

    @property
    def modulus(self) -> int:
        return 1 << (self.bits or 8 * self.size - self.shift)

    def build_byte_mask(self, value: int, byte_order: Literal["little", "big"]) -> int:
        """Return the frame in which this field is `value` and every other bit is 0, as a little-endian integer."""
        return int.from_bytes((value << self.shift).to_bytes(self.size, byte_order), "little") << 8 * self.offset


class FrameFormat(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # None means that each datagram is one frame, of any size.
    frame_bytes: Annotated[int, Meta(ge=1, le=MAX_DATAGRAM_BYTES)] | None
    # The ticks from one frame to the next. None means a self-triggered stream.
    frame_ticks: Annotated[int, Meta(ge=1)] | None
    byte_order: Literal["little", "big"] = "little"
    fields: dict[str, HeaderField]

    def __post_init__(self) -> None:
        if TIMESTAMP_FIELD not in self.fields:
            raise ValueError(f"fields must include {TIMESTAMP_FIELD!r}")
        if self.fields[TIMESTAMP_FIELD].modulus < 2**32:
            raise ValueError(f"the field {TIMESTAMP_FIELD!r} must have at least 32 bits")
        if self.frame_bytes and self.header_bytes > self.frame_bytes:
            raise ValueError(f"the fields end at byte {self.header_bytes}, after frame_bytes={self.frame_bytes}")

    @property
    def header_bytes(self) -> int:
        return max(field.offset + field.size for field in self.fields.values())


_DAQ_ETH_FIELDS = {
    "detector": HeaderField(offset=0, shift=6, bits=6),
    "crate": HeaderField(offset=0, shift=12, bits=10),
    "slot": HeaderField(offset=0, shift=22, bits=4),
    "stream": HeaderField(offset=0, shift=26, bits=8),
    SEQUENCE_FIELD: HeaderField(offset=0, shift=40, bits=12),
    TIMESTAMP_FIELD: HeaderField(offset=8),
}
# The frames of DUNE's electronics, which share one header.
NAMED_FORMATS = {
    "wibeth": FrameFormat(frame_bytes=7200, frame_ticks=2048, fields=_DAQ_ETH_FIELDS),
    "daphne_eth": FrameFormat(frame_bytes=1864, frame_ticks=None, fields=_DAQ_ETH_FIELDS),
    "daphne_eth_stream": FrameFormat(frame_bytes=2008, frame_ticks=280, fields=_DAQ_ETH_FIELDS),
}
