"""Measures `runctl frontend udp` on loopback: `python -m tests.benchmarks.udp_gateway --help`.

The gateway has two cores. On the others, open-loop senders emit WIBEth streams at their real rate, and a reader fetches
every fragment over TCP and checks its checksum, and each frame's timestamp and stream. The exit code is 1 after a loss.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from runctl.frontend.streams import find_chunk_fault
from runctl.gateway.counters import read_port_counters, read_stream_counters
from runctl.model.chunks import INDEX_ENTRY
from runctl.model.identifiers import Address, Stream
from runctl.model.ticks import ceil_to_grid, to_seconds, to_ticks
from runctl.protocol.frontend import ReadRings, RingRead
from runctl.ring.clock import RingClock
from runctl.transport.tcp import FrontendNetwork
from tests.support.frontends import (
    FRAME_BYTES,
    FRAME_TICKS,
    GRID_TICKS,
    HOST,
    KEY,
    build_udp_settings,
    build_wibeth_frames,
    view_timestamps,
)

UDP_SEGMENT = 103
FRAMES_PER_CALL = 8
STREAM_BYTES_PER_S = FRAME_BYTES / to_seconds(FRAME_TICKS)
READ_INTERVAL_S = 0.05


def send_streams(port, slots, directory, ticks, cores):
    """The streams' frames alternate, as on a link. The kernel splits each call into one datagram per frame."""
    os.sched_setaffinity(0, cores)
    clock, step_count = RingClock(directory, 0), max(1, FRAMES_PER_CALL // len(slots))
    frames = np.stack([build_wibeth_frames(slot, ticks[0], step_count) for slot in slots], axis=1)
    frames = frames.reshape(-1, FRAME_BYTES)
    timestamps, step_ticks = view_timestamps(frames), step_count * FRAME_TICKS
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, FRAME_BYTES)
        sender.connect((HOST, port))
        for tick in range(ticks[0], ticks[1], step_ticks):
            while (wait_ticks := tick + step_ticks - clock.get_present_tick()) > 0:
                time.sleep(to_seconds(wait_ticks))
            sender.send(frames)
            timestamps += np.uint64(step_ticks)


async def read_slot(address, slot, first_frame_tick, ticks):
    """Return the number of right frames, and the number of gap ticks."""
    connection = await FrontendNetwork([KEY]).connect(address)
    (tick, end_tick), frame_count, gap_ticks = ticks, 0, 0
    while tick < end_tick:
        reply = await connection.call(ReadRings([RingRead(slot, Stream.RAW, tick, end_tick, 2**24)]), 10)
        for chunk in reply.results[0]:
            assert chunk.start_tick == tick and find_chunk_fault(chunk) is None
            tick = chunk.end_tick
            if chunk.gap_reason:
                gap_ticks += chunk.end_tick - chunk.start_tick
                continue
            payload = chunk.data.view[chunk.fragment_count * INDEX_ENTRY.size :]
            frames = np.frombuffer(payload, np.uint8).reshape(-1, FRAME_BYTES)
            expected_ticks = range(chunk.start_tick + (first_frame_tick - chunk.start_tick) % FRAME_TICKS, tick, 2048)
            assert view_timestamps(frames).tolist() == list(expected_ticks) and (frames[:, 3] >> 2 == slot).all()
            frame_count += len(frames)
        if tick >= reply.newest_tick:
            await asyncio.sleep(READ_INTERVAL_S)
    connection.close()
    return frame_count, gap_ticks


def read_slots(address, slots, first_frame_tick, ticks, cores, results):
    async def read_all():
        return await asyncio.gather(*(read_slot(address, slot, first_frame_tick, ticks) for slot in slots))

    os.sched_setaffinity(0, cores)
    results.put(uvloop.run(read_all()))


def measure_cpu_times(pid):
    processes = [server := psutil.Process(pid), *server.children()]
    return np.array([sum(process.cpu_times()[:2]) for process in processes])


def run_trial(arguments, directory):
    cores = sorted(os.sched_getaffinity(0))
    gateway_cores, other_cores = cores[:2], cores[2:]
    slot_groups = [group.tolist() for group in np.array_split(range(arguments.streams), arguments.ports)]
    slots_by_port = dict(enumerate(slot_groups, start=4000))
    address, rings = Address(HOST, 7300), directory / "rings"
    settings = build_udp_settings(address, slots_by_port, STREAM_BYTES_PER_S, arguments.ring_depth)
    (directory / "frontend.json").write_text(json.dumps(settings))
    (directory / "frontend.key").write_bytes(KEY)
    command = [sys.executable, "-m", "runctl", "frontend", "udp", "-f", "frontend.json", "--key", "frontend.key"]
    command = ["taskset", "-c", ",".join(map(str, gateway_cores)), *command, "--directory", rings]
    start_time = time.monotonic()
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as gateway:
        try:
            while "Serving" not in (line := gateway.stderr.readline()):
                assert line, "the gateway has exited"
                print(line, end="")
            startup_s = time.monotonic() - start_time
            first_tick = RingClock(rings, 0).get_present_tick() + to_ticks(0.5)
            start_tick = ceil_to_grid(first_tick, GRID_TICKS)
            ticks = start_tick, start_tick + to_ticks(arguments.duration)
            context = multiprocessing.get_context("fork")
            results, sent_ticks = context.Queue(), (first_tick, ticks[1] + GRID_TICKS)
            senders = [
                context.Process(target=send_streams, args=(port, slots, rings, sent_ticks, other_cores))
                for port, slots in slots_by_port.items()
            ]
            readers = [
                context.Process(target=read_slots, args=(address, slots, first_tick, ticks, other_cores, results))
                for slots in slot_groups
            ]
            cpu_times = measure_cpu_times(gateway.pid)
            for process in (*senders, *readers):
                process.start()
            counts = [count for _ in readers for count in results.get(timeout=arguments.duration + 30)]
            cpu_times = measure_cpu_times(gateway.pid) - cpu_times
            for process in (*senders, *readers):
                process.join()
        finally:
            gateway.terminate()
    frame_count, gap_ticks = map(sum, zip(*counts, strict=True))
    return {
        "startup_s": round(startup_s, 1),
        "read_gb_per_s": round(frame_count * FRAME_BYTES / arguments.duration / 1e9, 3),
        "frame_count": frame_count,
        "gap_ticks": gap_ticks,
        "kernel_drops": sum(counters["kernel_drops"] for counters in read_port_counters(rings).values()),
        "late_frames": sum(counters["late_frames"] for counters in read_stream_counters(rings).values()),
        "server_cores": round(cpu_times[0] / arguments.duration, 3),
        "receiver_cores": round(cpu_times[1:].sum() / arguments.duration, 3),
        "gateway_cores": round(cpu_times.sum() / arguments.duration, 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=8)
    parser.add_argument("--ports", type=int, default=2, help="A WIB link carries four streams.")
    parser.add_argument("--duration", type=int, default=30, metavar="SECONDS")
    parser.add_argument("--ring-depth", type=float, default=10, metavar="SECONDS", help="10 s need 22 GB of /dev/shm.")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 4:
        parser.error("this benchmark needs at least 4 cores")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        result = run_trial(arguments, Path(directory))
    print(json.dumps(result))
    sys.exit(bool(result["gap_ticks"]))


if __name__ == "__main__":
    main()
