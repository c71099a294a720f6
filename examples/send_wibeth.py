"""Stands in for a WIB: sends WIBEth frames with a slow ramp over UDP, at 220 MB/s per stream."""

import argparse
import os
import socket
import time

import numpy as np

FRAME_BYTES, HEADER_BYTES, FRAME_TICKS, NANOSECONDS_PER_TICK = 7200, 32, 2048, 16
PULSE_HEIGHT = 4000


def build_frame(stream_id: int, pulse_height: int = 0) -> bytearray:
    """A frame has 64 times of 64 channels. Each sample has 14 bits, the lowest first."""
    times = np.arange(64)[:, None]
    samples = (8000 + 10 * times + np.arange(64) + pulse_height * np.exp(-(((times - 32) / 6) ** 2))).astype("<u2")
    bits = np.unpackbits(samples.view(np.uint8).reshape(-1, 2), axis=1, bitorder="little")[:, :14]
    # version 1, detector 3, crate 1, slot 0, the stream, and the block length
    first_word = 1 | 3 << 6 | 1 << 12 | stream_id << 26 | 899 << 52
    return bytearray(first_word.to_bytes(HEADER_BYTES, "little") + np.packbits(bits, bitorder="little").tobytes())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default=os.environ.get("RUNCTL_HOST", "127.0.0.1"))
    parser.add_argument("--port", type=int, default=4000)
    parser.add_argument("--streams", type=int, default=1)
    parser.add_argument("--frame-ticks", type=int, default=FRAME_TICKS, help="a larger value lowers the rate")
    parser.add_argument("--pulse-period", type=int, default=0, metavar="N", help="every Nth frame has a pulse")
    arguments = parser.parse_args()
    frames = [build_frame(stream_id) for stream_id in range(arguments.streams)]
    pulse_frames = [build_frame(stream_id, PULSE_HEIGHT // (1 + stream_id)) for stream_id in range(arguments.streams)]
    tick = time.time_ns() // NANOSECONDS_PER_TICK
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            time.sleep(0.001)
            while tick + arguments.frame_ticks <= time.time_ns() // NANOSECONDS_PER_TICK:
                has_pulse = arguments.pulse_period and tick // arguments.frame_ticks % arguments.pulse_period == 0
                for frame in pulse_frames if has_pulse else frames:
                    frame[8:16] = tick.to_bytes(8, "little")
                    sender.sendto(frame, (arguments.host, arguments.port))
                tick += arguments.frame_ticks


if __name__ == "__main__":
    main()
