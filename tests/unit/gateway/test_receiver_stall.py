"""A stall of the receiver at any of its clock readings leaves no dropped frame outside a gap."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from runctl.gateway import udp
from runctl.model.ticks import to_ticks

STEP_TICKS, STALL_TICKS = to_ticks(0.003), to_ticks(1.2)


@pytest.mark.parametrize("stalled_reading", range(2, 14))
def test_drops_during_a_stall_are_in_a_gap(monkeypatch, stalled_reading):
    state = SimpleNamespace(tick=10**12, reading_count=0, drop_count=0, stall=None)

    def read_clock():
        tick = state.tick = state.tick + STEP_TICKS
        state.reading_count += 1
        if state.reading_count == stalled_reading:
            state.tick += STALL_TICKS
            state.drop_count, state.stall = 1000, (tick, state.tick)
        return tick

    def count_new_drops():
        drop_count, state.drop_count = state.drop_count, 0
        return drop_count

    writer, datagrams = MagicMock(), MagicMock(buffered_s=1.0, count_new_drops=count_new_drops)
    datagrams.receive_datagrams.return_value = []
    monkeypatch.setattr(udp, "RingClock", lambda *_: SimpleNamespace(get_present_tick=read_clock))
    monkeypatch.setattr(udp, "FrameParser", lambda _: SimpleNamespace(buffers=[None]))
    monkeypatch.setattr(udp, "DatagramSocket", lambda *_: datagrams)
    monkeypatch.setattr(udp, "StreamWriter", lambda *_: writer)
    monkeypatch.setattr(udp, "map_port_counters", lambda *_: [0] * len(udp.PortCounter))
    monkeypatch.setattr(udp, "open_producer", MagicMock())
    monkeypatch.setattr(udp, "select", MagicMock())
    frame_format, sources = SimpleNamespace(frame_ticks=0, fields={}), [SimpleNamespace(slot=0)]
    port = SimpleNamespace(
        host="host", port=1, stream="raw", latency_s=0.01, frame_format=frame_format, sources=sources
    )
    udp.receive_port(MagicMock(), None, port, MagicMock(is_running=lambda: state.reading_count < 30))

    [(start_tick, end_tick)] = [call.args for call in writer.mark_loss.call_args_list]
    assert start_tick <= state.stall[0] and state.stall[1] <= end_tick
