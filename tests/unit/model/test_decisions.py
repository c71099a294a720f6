import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import asdict

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Fragment
from runctl.model.decisions import Cut, Decision, decode_cut, decode_decision, encode_cut, encode_decision
from runctl.model.gaps import Gap, GapReason

DECISION = Decision("a1", "beam", 10_000, 100, 200, 5_000, "0-3,7")


@st.composite
def build_cuts(draw):
    parts, tick = [], draw(st.integers(0, 20_000))
    for tick_count, payload in draw(st.lists(st.tuples(st.integers(1, 2**40), st.none() | st.binary()), min_size=1)):
        ticks = tick, tick + tick_count
        is_gap = payload is None
        parts.append(
            Gap(*ticks, GapReason.FRONTEND_DOWN) if is_gap else Fragment(*ticks, compute_crc32c(payload), payload)
        )
        tick += tick_count
    return Cut(DECISION, parts)


def test_decision_round_trip():
    decision = decode_decision(encode_decision(DECISION))
    assert decision == DECISION
    assert (decision.start_tick, decision.end_tick, decision.deadline_tick) == (9_900, 10_200, 15_000)
    assert decision.slot_ids == {0, 1, 2, 3, 7}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"id": ""}, "id has 0 bytes"),
        ({"id": "x" * 129}, "id has 129 bytes"),
        ({"before_ticks": 10_001}, "give no window"),
        ({"after_ticks": -1}, "give no window"),
        ({"after_ticks": 5_000}, "give no window"),
        ({"tick": 2**62}, "give no window"),
        ({"before_ticks": 0, "after_ticks": 0}, "empty window"),
        ({"slots": "3-1"}, "invalid slot range"),
    ],
)
def test_invalid_decision_is_refused(changes, message):
    with pytest.raises(ValueError, match=message):
        Decision(**asdict(DECISION) | changes)


@given(build_cuts())
def test_cut_round_trip(cut):
    assert decode_cut(encode_cut(cut)) == cut


@given(build_cuts(), st.data())
def test_truncated_cut_is_refused(cut, data):
    payload = encode_cut(cut)
    with pytest.raises(ValueError, match="malformed cut"):
        decode_cut(payload[: data.draw(st.integers(0, len(payload) - 1))])


@given(build_cuts(), st.data())
def test_corrupt_payload_is_refused_or_gives_a_valid_value(cut, data):
    for encode, decode, value in (encode_cut, decode_cut, cut), (encode_decision, decode_decision, DECISION):
        payload = bytearray(encode(value))
        payload[data.draw(st.integers(0, len(payload) - 1))] = data.draw(st.integers(0, 255))
        with contextlib.suppress(ValueError):
            decoded = decode(payload)
            assert decode(encode(decoded)) == decoded
