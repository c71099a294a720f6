"""The library as a lab uses it, over real sockets. A frozen clock keeps the frames' lateness out of the tests."""

import asyncio
import contextlib
import logging
import os
import random
import time

import numpy as np
import pytest
from msgspec.structs import replace

from runctl.model.decisions import Decision, decode_cut, decode_decision
from runctl.model.identifiers import Address, Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import ReadRings, RingRead, Submission, SubmitDecisions
from runctl.ring import FrontendSettings, RingError, open_frontend
from runctl.ring.clock import RingClock
from runctl.ring.entry_store import SEGMENT_SUFFIX
from runctl.ring.frontend import open_producer
from runctl.ring.layout import Word
from runctl.ring.monitor import CounterMonitor
from runctl.ring.server import MAX_STREAM_LAG_TICKS, PIN_INTERVAL_S, RingServer
from runctl.transport.tcp import FrontendNetwork
from tests.support.cli import run_cli_json
from tests.support.frontends import GRID_TICKS, KEY, fetch_records, join_payloads, list_gaps, list_records
from tests.support.loopback import reserve_loopback_host
from tests.support.waiting import wait_until

START_TICK = 10**11 * GRID_TICKS // 1000


@pytest.fixture
def address():
    return Address(reserve_loopback_host(), 7300)


@pytest.fixture
def options(tmp_path, address):
    (tmp_path / "frontend.key").write_bytes(KEY)
    settings = FrontendSettings(address=str(address), slots="3-4", streams=("raw",), raw_bytes_per_s=1e6)
    return {"settings": settings, "key_path": tmp_path / "frontend.key", "directory": tmp_path / "rings"}


@pytest.fixture
def set_clock(monkeypatch):
    def set_tick(tick):
        monkeypatch.setattr(RingClock, "get_present_tick", lambda _: tick)

    set_tick(START_TICK)
    return set_tick


def test_frames_are_served_unchanged_before_and_after_a_restart(options, address, set_clock):
    frames = np.random.default_rng(1).integers(0, 2**16, (40, 10_000), np.uint16)
    frame_ticks, end_tick = GRID_TICKS // 10, START_TICK + 5 * GRID_TICKS
    with open_frontend(**options, frame_ticks=frame_ticks) as frontend:
        assert frontend.write_frames(3, np.uint64(START_TICK + 11), frames[:30], 30)
        assert frontend.write_frame(3, START_TICK + 11 + 31 * frame_ticks, frames[31])
        set_clock(START_TICK + to_ticks(1))
        records = fetch_records(address, 3, START_TICK, end_tick)
        assert not frontend.write_frame(3, START_TICK + 11 + 30 * frame_ticks, frames[30])
        assert frontend.read_counters(3)["late_frames"] == 1
        assert fetch_records(address, 4, START_TICK, end_tick) == [(START_TICK, end_tick, None)]
    assert join_payloads(records) == frames[:30].tobytes() + frames[31].tobytes()
    bounds = [START_TICK + 11 + index * frame_ticks for index in (0, 30, 31, 32)]
    assert list_gaps(records) == [(START_TICK, bounds[0]), (bounds[1], bounds[2]), (bounds[3], end_tick)]
    with pytest.raises(RingError, match="has stopped serving"):
        frontend.write_frame(3, START_TICK, b"x")
    with open_frontend(**options, frame_ticks=frame_ticks):
        assert fetch_records(address, 3, START_TICK, end_tick) == records


def test_a_stall_of_the_program_is_a_gap_and_its_buffered_frames_are_kept(options, address, set_clock, monkeypatch):
    tick, end_tick = START_TICK + GRID_TICKS, START_TICK + to_ticks(3)
    with open_frontend(**options, frame_ticks=None) as frontend:
        # The test replaces the thread's next seal, and holds back the later ones until it has written.
        with monkeypatch.context() as patch:
            seal_due_ticks, idle_calls = frontend._seal_due_ticks, []
            patch.setattr(frontend, "_seal_due_ticks", lambda: idle_calls.append(None))
            wait_until(lambda: idle_calls, interval_s=0.01)
            set_clock(end_tick)
            seal_due_ticks()
            assert frontend.write_frame(3, tick, b"buffered")
        records = fetch_records(address, 3, START_TICK, START_TICK + to_ticks(2))
    assert records == [
        (START_TICK, tick, None),
        (tick, tick + 1, b"buffered"),
        (tick + 1, START_TICK + to_ticks(2), None),
    ]


@pytest.mark.parametrize("stall_s", [0.15, 3])
def test_a_stall_is_also_a_gap_for_the_frames_that_were_on_their_way(options, address, set_clock, stall_s):
    stall_tick = START_TICK + to_ticks(0.08)
    with open_frontend(**options, frame_ticks=None) as frontend:
        for clock_tick in (stall_tick, stall_tick + to_ticks(stall_s)):
            set_clock(clock_tick)
            wait_until(lambda tick=clock_tick: frontend._last_clock_tick == tick, interval_s=0.01)
        set_clock(clock_tick + to_ticks(0.08))
        wait_until(lambda: frontend._last_clock_tick > clock_tick, interval_s=0.01)
        records = fetch_records(address, 3, START_TICK, stall_tick)
    assert records == [(START_TICK, stall_tick, None)]


def test_a_reply_is_pinned_until_the_peer_has_read_it(options, address, set_clock):
    async def read_and_wait(words):
        with contextlib.closing(await FrontendNetwork([KEY]).connect(address)) as connection:
            request = ReadRings([RingRead(3, Stream.RAW, START_TICK, START_TICK + GRID_TICKS, 2**22)])
            while (await connection.call(ReadRings(), 10)).newest_tick <= START_TICK:
                await asyncio.sleep(0.01)
            reply = connection.call(request, 10)
            # These calls block the peer's event loop.
            wait_until(lambda: words[Word.PINNED_END], interval_s=0.01)
            time.sleep(3 * PIN_INTERVAL_S)
            assert words[Word.PINNED_END]
            assert (await reply).results[0]
            async with asyncio.timeout(30):
                while words[Word.PINNED_END]:
                    await asyncio.sleep(0.01)

    with open_frontend(**options, frame_ticks=GRID_TICKS) as frontend:
        frontend.write_frame(3, START_TICK, random.randbytes(2**21))
        set_clock(START_TICK + to_ticks(1))
        asyncio.run(read_and_wait(frontend._writers[3, "raw"].producer.ring.words))


@pytest.mark.parametrize(
    ("call", "expected_message"),
    [
        (lambda frontend: frontend.write_frame(5, START_TICK, b"x"), "no stream 'raw' of slot 5; .* slots=3-4"),
        (lambda frontend: frontend.write_frame(3, START_TICK, b"x", "reduced"), "no stream 'reduced'"),
        (lambda frontend: frontend.write_frame(3, START_TICK, b""), "0 bytes is not frame_count=1 non-empty"),
        (lambda frontend: frontend.write_frames(3, START_TICK, b"abc", 2), "3 bytes is not frame_count=2"),
        (lambda frontend: frontend.write_frames(3, START_TICK, b"ab", 2), "is self-triggered"),
        (lambda frontend: frontend.write_frame(3, 1.5, b"x"), "cannot be interpreted as an integer"),
    ],
)
def test_a_wrong_call_names_its_cause(options, call, expected_message):
    with (
        open_frontend(**options, frame_ticks=None) as frontend,
        pytest.raises((ValueError, TypeError), match=expected_message),
    ):
        call(frontend)


def test_a_start_that_fails_names_its_cause_and_holds_no_ring(options, tmp_path):
    for changes, expected_message in [
        ({"key_path": tmp_path / "absent"}, "cannot read the key file"),
        ({"key_path": os.devnull}, "has 0 bytes; expected frontend.key"),
        ({"settings": None}, "no agent has set RUNCTL_FRONTEND"),
        ({"frame_ticks": {"reduced": 5}}, r"expected \['raw'\]"),
        ({"frame_ticks": to_ticks(1)}, "shorter than latency_s"),
        ({"latency_s": 2}, "at most 0.5"),
    ]:
        with pytest.raises((RingError, ValueError), match=expected_message):
            open_frontend(**{**options, "frame_ticks": None, **changes}).__enter__()
    with (
        open_frontend(**options | {"directory": tmp_path / "other"}, frame_ticks=None),
        pytest.raises(RingError, match=r"cannot listen on .*: Address already in use"),
    ):
        open_frontend(**options, frame_ticks=None).__enter__()
    with open_frontend(**options, frame_ticks=None):
        pass


def test_doctor_checks_a_frontend_with_only_its_key(options, address, tmp_path):
    def run_doctor(*arguments):
        return run_cli_json(None, "doctor", *arguments, expected_code=None)["checks"][0]

    (tmp_path / "other.key").write_bytes(bytes(32))
    (tmp_path / "frontend.yaml").write_text(f"{{address: '{address}', slots: 5, streams: [raw], raw_bytes_per_s: 1}}")
    with open_frontend(**options, frame_ticks=None):
        check = run_doctor("--frontend", address, "--key", options["key_path"])
        assert check["result"] != "failed" and check["detail"].startswith("2 slots follow the protocol")
        assert "credentials" in run_doctor("--frontend", address, "--key", tmp_path / "other.key")["detail"]
        assert "slot 5" in run_doctor("-f", tmp_path / "frontend.yaml", "--key", options["key_path"])["detail"]
    with open_frontend(**options | {"directory": tmp_path / "other"}, frame_ticks=100):
        check = run_doctor("--frontend", address, "--key", options["key_path"])
        assert check["result"] == "warning" and check["detail"].endswith("slot 3-4 are only gaps")


def test_a_stalled_producer_delays_the_other_streams_only_briefly_and_gets_no_gap(options, set_clock):
    settings, directory = options["settings"], options["directory"]
    directory.mkdir()
    stalled, working = (open_producer(settings, directory, key) for key in settings.list_streams())
    server = RingServer(settings, directory, RingClock(directory, 0))
    server.open_rings()
    stalled.seal_ticks(START_TICK - to_ticks(2))
    working.seal_ticks(START_TICK)
    reads = [RingRead(slot, Stream.RAW, START_TICK - to_ticks(3), START_TICK, 1) for slot in (3, 4)]
    reply = server.read_rings(None, ReadRings(reads))
    assert reply.newest_tick == START_TICK - MAX_STREAM_LAG_TICKS
    assert [chunks[-1].end_tick for chunks in reply.results] == [stalled.sealed_tick, reply.newest_tick]


def test_decision_becomes_readable_while_every_producer_is_stalled(options, set_clock):
    settings, directory = options["settings"], options["directory"]
    directory.mkdir()
    for key in settings.list_streams():
        open_producer(settings, directory, key).seal_ticks(START_TICK)
    server = RingServer(settings, directory, RingClock(directory, 0))
    server.open_rings()
    set_clock(tick := START_TICK + to_ticks(30))
    assert server.read_rings(None, ReadRings([])).newest_tick == START_TICK
    decision = Decision("a", "beam", tick, 1, 1, to_ticks(10), "3")
    assert server.submit_decisions(None, SubmitDecisions([Submission(decision, True)])).results[0].status == "held"
    server._cutter.append_due_entries(tick)
    set_clock(end_tick := tick + MAX_STREAM_LAG_TICKS + 2 * GRID_TICKS)
    [chunks] = server.read_rings(None, ReadRings([RingRead(3, Stream.DECISIONS, tick, end_tick, 2**20)])).results
    assert [decode_decision(payload) for *_, payload in list_records(chunks) if payload] == [decision]


@pytest.mark.parametrize(
    ("increases", "lead_s", "wall_step_s", "is_adopted"),
    [
        ({"accepted_frames": 9, "early_frames": 1}, 60, 60, False),
        ({}, 60, 60, False),
        ({"late_frames": 9}, -60, 60, False),
        ({"early_frames": 9}, 37, 600, False),
        ({"early_frames": 9}, 59.9, 60, True),
        ({"late_frames": 9}, -60.1, -60, True),
    ],
)
def test_a_step_of_the_wall_clock_is_adopted_only_if_every_frame_agrees(
    tmp_path, increases, lead_s, wall_step_s, is_adopted
):
    RingClock(tmp_path, 0)._offset[0] -= to_ticks(wall_step_s)
    monitor = CounterMonitor(clock := RingClock(tmp_path, 0))
    monitor.check_counters({"0-raw": {}}, {})
    monitor.check_counters({"0-raw": increases}, {"0-raw": to_ticks(lead_s)})
    assert (abs(clock.measure_wall_lead()) < to_ticks(30)) == is_adopted


def test_refusals_are_logged_at_once_and_then_summed(tmp_path, caplog):
    monitor = CounterMonitor(RingClock(tmp_path, 0))
    with caplog.at_level(logging.WARNING):
        for count in range(12):
            monitor.check_counters(
                {"0-raw": {"accepted_frames": 100 * count, "late_frames": count}}, {"0-raw": -to_ticks(37)}
            )
    assert [message.split("; ")[0] for message in caplog.messages] == [
        "since the last report, 0-raw: late_frames=1",
        "since the last report, 0-raw: late_frames=10",
    ]
    assert "was 37.000 s behind this machine's clock" in caplog.messages[0]


def test_decision_that_is_held_before_a_restart_is_cut_after_it(options, address, set_clock):
    async def submit_decision():
        with contextlib.closing(await FrontendNetwork([KEY]).connect(address)) as connection:
            assert (await connection.call(ReadRings(), 10)).can_cut
            return (await connection.call(SubmitDecisions([Submission(decision, True)]), 10)).results[0].status

    options["settings"] = replace(options["settings"], max_fragment_s=0.001)
    frames, frame_ticks = np.arange(100, dtype=np.uint16), to_ticks(0.0005)
    decision = Decision("a", "beam", START_TICK + to_ticks(0.0102), to_ticks(0.001), to_ticks(0.002), to_ticks(10), "3")
    with open_frontend(**options, frame_ticks=frame_ticks) as frontend:
        assert asyncio.run(submit_decision()) == "held"
        frontend.write_frames(3, START_TICK, frames, len(frames))
    set_clock(START_TICK + to_ticks(1))
    with open_frontend(**options, frame_ticks=frame_ticks):
        assert asyncio.run(submit_decision()) == "duplicate"
        # The second process starts a file of its own with the step that appends both entries.
        wait_until(lambda: len(list(options["directory"].glob(f"*/*{SEGMENT_SUFFIX}"))) == 2, interval_s=0.01)
        set_clock(START_TICK + to_ticks(3))
        decisions, cuts = (
            join_payloads(fetch_records(address, 3, START_TICK, START_TICK + to_ticks(2), stream))
            for stream in (Stream.DECISIONS, Stream.TRIGGERED)
        )
    assert decode_decision(decisions) == decision
    assert [bytes(part.payload) for part in decode_cut(cuts).parts] == [
        frames[index : index + 2].tobytes() for index in range(16, 26, 2)
    ]
