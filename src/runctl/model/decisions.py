"""Trigger decisions, and the payloads of the two streams that carry them to storage.

Both streams are sparse. An entry is one fragment of one tick, which is the front-end's clock at the append, and all
other ticks are empty fragments. An entry of `decisions` is a Decision or a RefusedTriggers, and one of `triggered` is a
Cut.

Invariant: every entry of a decision is at a tick in [decision.tick, decision.deadline_tick), and no deadline is more
than `ring_depth_s` after its tick. So once the `decisions` logs are decided up to X + ring_depth_s, all decisions with
a tick below X are known. A slot that has no cut below the deadline will never have one.
"""

import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, Chunk, Fragment, build_data_chunk, iterate_fragments
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId
from runctl.model.names import MAX_NAME_BYTES, parse_slots
from runctl.model.ticks import Tick

MAX_DECISION_ID_BYTES = 128
MAX_SLOT_LIST_BYTES = 16384
TICK_LIMIT = 2**62
# The size of a cut's MessagePack header, which follows it.
_HEADER_SIZE = struct.Struct("<I")

_Count = Annotated[int, Meta(ge=0, lt=TICK_LIMIT)]


class Decision(Struct, frozen=True, array_like=True, gc=False, tag_field="kind", tag=0):
    """The API server that receives a trigger fixes every field. A record is identified by `key`."""

    id: str
    type: str
    tick: Tick
    before_ticks: int
    after_ticks: int
    # At most `ring_depth_s`, because a run requests the trigger streams for that long after its stop or pause.
    lifetime_ticks: int
    # Range notation, such as "0-3,7".
    slots: str
    # The run that contained `tick` as far as the API server knew. A stop or pause may have preceded `tick` unnoticed.
    run_number: int = 0

    def __post_init__(self) -> None:
        limits = {"id": MAX_DECISION_ID_BYTES, "type": MAX_NAME_BYTES, "slots": MAX_SLOT_LIST_BYTES}
        for name, limit in limits.items():
            if not 0 < (size := len(getattr(self, name).encode())) <= limit:
                raise ValueError(f"the decision's {name} has {size} bytes; expected 1 to {limit}")
        if not 0 <= self.start_tick <= self.tick <= self.end_tick < self.deadline_tick < TICK_LIMIT:
            raise ValueError(
                f"tick={self.tick}, before_ticks={self.before_ticks}, after_ticks={self.after_ticks} and "
                f"lifetime_ticks={self.lifetime_ticks} give no window within 0 to 2**62 that ends before the deadline"
            )
        if self.start_tick == self.end_tick:
            raise ValueError("before_ticks=0 and after_ticks=0 give an empty window")
        _parse_slot_set(self.slots)

    @property
    def key(self) -> tuple[Tick, str]:
        """Records are numbered in this order."""
        return self.tick, self.id

    @property
    def start_tick(self) -> Tick:
        return Tick(self.tick - self.before_ticks)

    @property
    def end_tick(self) -> Tick:
        return Tick(self.tick + self.after_ticks)

    @property
    def deadline_tick(self) -> Tick:
        return Tick(self.tick + self.lifetime_ticks)

    @property
    def slot_ids(self) -> frozenset[SlotId]:
        return _parse_slot_set(self.slots)


class RefusedTriggers(Struct, frozen=True, array_like=True, gc=False, tag_field="kind", tag=1):
    """Dead time: `count` triggers of one type that were refused for one reason. Entries with one `id` count once."""

    id: Annotated[str, Meta(max_length=MAX_DECISION_ID_BYTES)]
    type: Annotated[str, Meta(max_length=MAX_NAME_BYTES)]
    reason: Annotated[str, Meta(max_length=MAX_NAME_BYTES)]
    tick: Tick
    count: _Count
    run_number: int


class Cut(NamedTuple):
    """One slot's part of a record. A long window has several cuts, in consecutive entries."""

    decision: Decision
    # One or more consecutive fragments and `frontend_down` gaps of the raw stream. The fragments are unchanged, so
    # they exceed the window. The first parts precede it if they may have a frame that reaches into it.
    parts: Sequence[Fragment | Gap]

    @property
    def start_tick(self) -> Tick:
        return self.parts[0].start_tick

    @property
    def end_tick(self) -> Tick:
        return self.parts[-1].end_tick


class _PartHeader(Struct, array_like=True, gc=False):
    tick_count: Annotated[int, Meta(gt=0, lt=TICK_LIMIT)]
    # None for a gap.
    payload_size: _Count | None
    crc32c: Annotated[int, Meta(ge=0, lt=2**32)]


class _CutHeader(Struct, array_like=True, gc=False):
    decision: msgspec.Raw
    # The first part's start tick minus the decision's tick.
    offset_ticks: Annotated[int, Meta(gt=-TICK_LIMIT, lt=TICK_LIMIT)]
    parts: Annotated[list[_PartHeader], Meta(min_length=1)]


class _DecisionKey(Struct, array_like=True, gc=False):
    """The first fields of a Decision or of RefusedTriggers."""

    kind: int
    id: str
    type: str
    # The `reason` of RefusedTriggers.
    tick: _Count | str


class _CutKey(Struct, array_like=True, gc=False):
    decision: _DecisionKey


_KEY_DECODER = msgspec.msgpack.Decoder(_DecisionKey)
_CUT_KEY_DECODER = msgspec.msgpack.Decoder(_CutKey)
_DECISION_DECODER: msgspec.msgpack.Decoder[Decision | RefusedTriggers]
_DECISION_DECODER = msgspec.msgpack.Decoder(Decision | RefusedTriggers)
_CUT_DECODER = msgspec.msgpack.Decoder(_CutHeader)
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError, struct.error)


@lru_cache(maxsize=256)
def _parse_slot_set(text: str) -> frozenset[SlotId]:
    return frozenset(parse_slots(text))


@lru_cache(maxsize=8192)
def _decode_cached_decision(data: bytes) -> Decision | RefusedTriggers:
    """Each slot's cut repeats the decision, whose validation costs more than the rest of the cut."""
    return _DECISION_DECODER.decode(data)


def encode_decision(decision: Decision | RefusedTriggers) -> bytes:
    return msgspec.msgpack.encode(decision)


def decode_decision(payload: bytes | memoryview) -> Decision | RefusedTriggers:
    """Decode a non-empty fragment of the `decisions` stream. Raise ValueError if it is malformed."""
    try:
        return _decode_cached_decision(bytes(payload))
    except _DECODE_ERRORS as error:
        raise ValueError(f"malformed decision: {error}") from error


def encode_cut(cut: Cut) -> bytes:
    parts = [
        _PartHeader(part.end_tick - part.start_tick, None, 0)
        if isinstance(part, Gap)
        else _PartHeader(part.end_tick - part.start_tick, len(part.payload), part.crc32c)
        for part in cut.parts
    ]
    header = msgspec.msgpack.encode(
        _CutHeader(msgspec.Raw(encode_decision(cut.decision)), cut.start_tick - cut.decision.tick, parts)
    )
    payloads = [part.payload for part in cut.parts if not isinstance(part, Gap)]
    return b"".join([_HEADER_SIZE.pack(len(header)), header, *payloads])


def get_cut_header(payload: bytes | memoryview) -> bytes | memoryview:
    """Return the part of an encoded cut that precedes its fragments' payloads."""
    return payload[: _HEADER_SIZE.size + int.from_bytes(payload[: _HEADER_SIZE.size], "little")]


def strip_cut_payloads(chunk: Chunk) -> Chunk:
    """Return a data chunk of the `triggered` stream with only the header of each cut."""
    if len(chunk.data) == chunk.fragment_count * INDEX_ENTRY.size:
        return chunk
    headers = [(start, end, get_cut_header(payload)) for start, end, _, payload in iterate_fragments(chunk)]
    fragments = [Fragment(start, end, compute_crc32c(header), header) for start, end, header in headers]
    return build_data_chunk(fragments, chunk.epoch)


def decode_entry_key(payload: bytes | memoryview, is_cut: bool) -> tuple[Tick, str] | None:
    """Return the `key` of an entry's decision without validating the rest, or None if it has none."""
    try:
        if is_cut:
            key = _CUT_KEY_DECODER.decode(get_cut_header(payload)[_HEADER_SIZE.size :]).decision
        else:
            key = _KEY_DECODER.decode(payload)
    except _DECODE_ERRORS:
        return None
    return None if isinstance(key.tick, str) else (Tick(key.tick), key.id)


def decode_cut(payload: bytes | memoryview, is_header_only: bool = False) -> Cut:
    """Decode a non-empty fragment of the `triggered` stream, without copying. Raise ValueError if it is malformed.

    With `is_header_only`, `payload` may be the result of `get_cut_header`, and the fragments' payloads are empty.
    """
    view = memoryview(payload)
    try:
        offset = _HEADER_SIZE.size + _HEADER_SIZE.unpack_from(view)[0]
        header = _CUT_DECODER.decode(view[_HEADER_SIZE.size : offset])
        decision = _decode_cached_decision(bytes(header.decision))
    except _DECODE_ERRORS as error:
        raise ValueError(f"malformed cut: {error}") from error
    if not isinstance(decision, Decision):
        raise ValueError("malformed cut: it has a refusal in place of its decision")
    parts: list[Fragment | Gap] = []
    end_tick = Tick(decision.tick + header.offset_ticks)
    for part in header.parts:
        start_tick, end_tick = end_tick, Tick(end_tick + part.tick_count)
        if part.payload_size is None:
            parts.append(Gap(start_tick, end_tick, GapReason.FRONTEND_DOWN))
        elif is_header_only:
            parts.append(Fragment(start_tick, end_tick, part.crc32c, b""))
        else:
            parts.append(Fragment(start_tick, end_tick, part.crc32c, view[offset : offset + part.payload_size]))
            offset += part.payload_size
    if offset != len(view) and not is_header_only:
        raise ValueError(f"malformed cut: its header describes {offset} bytes, but it has {len(view)}")
    if parts[0].start_tick < 0 or end_tick >= TICK_LIMIT:
        raise ValueError(f"malformed cut: its ticks [{parts[0].start_tick}, {end_tick}) are not within 0 to 2**62")
    return Cut(decision, parts)
