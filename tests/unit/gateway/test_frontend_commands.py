"""`runctl frontend` as real processes on loopback.

Frames are sent while the gateway is paused. It seals nothing before it has emptied its socket, so no delay of the test
can make a frame late.
"""

import contextlib
import json
import re
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from runctl.gateway.counters import read_port_counters
from runctl.model.blocks import build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, Stream
from runctl.model.ticks import ceil_to_grid, floor_to_grid
from runctl.ring.clock import RingClock
from runctl.sim.processes import is_process_alive
from tests.support.archive import build_block, read_records, write_export
from tests.support.cli import run_cli, run_cli_json
from tests.support.frontends import (
    FRAME_BYTES,
    FRAME_TICKS,
    GRID_TICKS,
    KEY,
    build_udp_settings,
    build_wibeth_frames,
    fetch_records,
    join_payloads,
    list_gaps,
    read_ring_file,
)
from tests.support.loopback import reserve_loopback_host
from tests.support.waiting import wait_until

RING_DEPTH_S = 60


class Gateway:
    def __init__(self, directory):
        self.address, self.port = Address(reserve_loopback_host(), 7300), 4000
        self.settings = build_udp_settings(self.address, {self.port: [0, 1]}, 2e5, RING_DEPTH_S)
        self.settings_path, self.rings = directory / "frontend.yaml", directory / "rings"
        self.options = ["-f", self.settings_path, "--key", directory / "frontend.key", "--directory", self.rings]
        (directory / "frontend.key").write_bytes(KEY)

    @contextlib.contextmanager
    def run_command(self, *arguments):
        self.settings_path.write_text(json.dumps(self.settings))
        command = [sys.executable, "-m", "runctl", "frontend", *arguments, *self.options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as self.process:
            try:
                self.output = ""
                while "Serving" not in self.output:
                    line = self.process.stdout.readline()
                    assert line, self.output
                    self.output += line
                self.producers = psutil.Process(self.process.pid).children()
                yield
            finally:
                self.process.terminate()
                self.output += self.process.communicate(timeout=30)[0]
        assert "Traceback" not in self.output

    @contextlib.contextmanager
    def pause_receiver(self):
        """Yield a connected socket, and a tick that is just before the grid."""
        self.producers[0].suspend()
        try:
            wait_until(lambda: self.producers[0].status() == psutil.STATUS_STOPPED, interval_s=0.01)
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.connect((self.address.host, self.port))
                yield (
                    sender,
                    ceil_to_grid(RingClock(self.rings, 0).get_present_tick(), GRID_TICKS) - 2 * FRAME_TICKS - 11,
                )
        finally:
            self.producers[0].resume()

    def fetch_frames(self, slot, tick, frame_count):
        end_tick = ceil_to_grid(tick + frame_count * FRAME_TICKS, GRID_TICKS)
        return fetch_records(self.address, slot, floor_to_grid(tick, GRID_TICKS), end_tick)


@pytest.fixture
def gateway(tmp_path):
    return Gateway(tmp_path)


def test_udp_frames_are_served_unchanged_and_survive_a_kill(gateway):
    with gateway.run_command("udp"):
        with gateway.pause_receiver() as (sender, tick):
            frames = [build_wibeth_frames(stream_id, tick, 7) for stream_id in range(3)]
            for datagram in (frames[0][:2], frames[1], frames[0][3], frames[0][2], frames[0][2], frames[0][5:]):
                sender.send(datagram)
            for datagram in (frames[2][0], frames[0][4, :-1], b"", build_wibeth_frames(0, 11, 1)):
                sender.send(datagram)
        records = gateway.fetch_frames(0, tick, 7)
        assert join_payloads(records) == frames[0][[0, 1, 2, 3, 5, 6]].tobytes()
        assert records[1] == (tick, ceil_to_grid(tick, GRID_TICKS), frames[0][:3].tobytes())
        assert list_gaps(records)[1:-1] == [(tick + 4 * FRAME_TICKS, tick + 5 * FRAME_TICKS)]
        assert join_payloads(gateway.fetch_frames(1, tick, 7)) == frames[1].tobytes()
        gateway.process.kill()
        wait_until(lambda: not is_process_alive(gateway.producers[0].pid))
    with gateway.run_command("udp"):
        assert gateway.fetch_frames(0, tick, 7) == records
        gateway.producers[0].kill()
        assert gateway.process.wait(30) == 1
    assert f"the process of UDP port {gateway.port} has ended with exit code -{signal.SIGKILL:d}" in gateway.output
    counters = run_cli_json(None, "frontend", "counters", gateway.rings)
    assert [counters["streams"][0][f"{name}_frames"] for name in ("accepted", "duplicate", "late")] == [6, 1, 1]
    assert [counters["ports"][0][name] for name in ("unknown_frames", "malformed_datagrams")] == [1, 2]


def test_what_the_kernel_drops_is_counted_and_is_a_gap(gateway):
    sent_count = 1500
    with gateway.run_command("udp"):
        with gateway.pause_receiver() as (sender, tick):
            frames = build_wibeth_frames(0, tick, sent_count)
            for frame in frames:
                sender.send(frame)
        records = gateway.fetch_frames(0, tick, sent_count)
        drop_count = read_port_counters(gateway.rings)[f"udp-{gateway.port}"]["kernel_drops"]
    assert gateway.process.returncode == 0
    assert 0 < drop_count == sent_count - len(join_payloads(records)) // FRAME_BYTES
    assert join_payloads(records) == frames[:-drop_count].tobytes()
    assert list_gaps(records)[-1][0] == tick + (sent_count - drop_count) * FRAME_TICKS


def test_a_stop_makes_gaps_of_the_frames_that_a_self_triggered_source_lacks(gateway):
    gateway.settings["udp"][0] |= {"format": "daphne_eth", "latency_s": 0.5}
    with gateway.run_command("udp"):
        with gateway.pause_receiver() as (sender, tick):
            frames = build_wibeth_frames(0, tick, 3)[:, :1864].copy()
            # The low byte of the sequence number
            frames[:, 5] = range(3)
            sender.send(frames[::2].tobytes())
            sender.send(b"malformed")
        wait_until(
            lambda: read_port_counters(gateway.rings)[f"udp-{gateway.port}"]["malformed_datagrams"], interval_s=0.01
        )
    end_tick = tick + 2 * FRAME_TICKS
    assert list_gaps(read_ring_file(gateway.rings / "0-raw.ring", 0, end_tick))[-1] == (tick + 1, end_tick)


def test_replay_repeats_the_fragments_and_the_losses_of_its_files(gateway, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.archive.FRAGMENT_TICKS", GRID_TICKS // 4)
    ticks = [(100 + index) * GRID_TICKS for index in range(6)]
    blocks = [
        build_block(ticks[0], ticks[2]),
        build_gap_block(0, Stream.RAW, Gap(ticks[2], ticks[3], GapReason.RING_OVERRUN)),
        build_gap_block(0, Stream.RAW, Gap(ticks[3], ticks[4], GapReason.PAUSED)),
        build_block(ticks[4], ticks[5]),
    ]
    path = write_export(tmp_path / "run.hdf5", ticks[0], ticks[5], blocks)
    gateway.settings = {**gateway.settings, "slots": 0, "udp": []}
    with gateway.run_command("replay", path, "--passes", "2"):
        start_tick = int(re.search(f"Tick {ticks[0]} plays at tick ([0-9]+)", gateway.output)[1])
        records = fetch_records(gateway.address, 0, start_tick, end_tick := start_tick + 11 * GRID_TICKS)
    expected_records = [
        (start + shift, end + shift, {"ring_overrun": None, "paused": b""}.get(payload, payload))
        for shift in (start_tick - ticks[0], start_tick + ticks[5] - 2 * ticks[0])
        for start, end, payload in read_records([path])[0, "raw"]
    ]
    assert records == [*expected_records, (end_tick - GRID_TICKS, end_tick, b"")]
    with gateway.run_command("serve"):
        assert fetch_records(gateway.address, 0, start_tick, end_tick) == records


def test_bad_input_is_refused_with_its_cause(gateway, tmp_path):
    def run_command(*arguments, expected_code=2):
        return run_cli(None, "frontend", *arguments, expected_code=expected_code).stderr

    gateway.settings_path.write_text(json.dumps(gateway.settings))
    path = write_export(tmp_path / "run.hdf5", 0, 50, [build_block(0, 50)])
    assert "pass --key" in run_command("udp", "-f", gateway.settings_path)
    assert "no data of the slots 1" in run_command("replay", path, *gateway.options)
    assert "is no export or archive file" in run_command("replay", gateway.settings_path, *gateway.options)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind((gateway.address.host, gateway.port))
        assert "Address already in use" in run_command("udp", *gateway.options, expected_code=1)
