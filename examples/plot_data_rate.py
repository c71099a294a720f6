"""Plot the payload rate in exported or archived HDF5 files, and list their gaps. Needs h5py and matplotlib."""

import argparse
from contextlib import ExitStack

import h5py
import numpy as np
from matplotlib.figure import Figure

TICKS_PER_SECOND = 62_500_000
BIN_COUNT = 50


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", metavar="FILE")
    parser.add_argument("--output", default="rate.png")
    arguments = parser.parse_args()

    with ExitStack() as stack:
        files = [stack.enter_context(h5py.File(path)) for path in arguments.paths]
        if any(file.attrs["format_version"] > 1 for file in files):
            parser.error("this example reads format_version 1")
        start_tick = int(min(file.attrs["start_tick"] for file in files))
        stop_tick = int(max(file.attrs["stop_tick"] for file in files))
        edges_s = np.linspace(0, (stop_tick - start_tick) / TICKS_PER_SECOND, BIN_COUNT + 1)
        bytes_by_stream = {}
        for file in files:
            for slot, streams in file["slots"].items():
                for stream, group in streams.items():
                    fragments = group["fragments"][:]
                    # Subtract before converting to floating point, which cannot represent a whole tick exactly.
                    times_s = (fragments["start_tick"] - start_tick) / TICKS_PER_SECOND
                    byte_counts, _ = np.histogram(times_s, edges_s, weights=fragments["size"].astype(float))
                    bytes_by_stream[stream] = bytes_by_stream.get(stream, 0) + byte_counts
                    for gap_start_tick, gap_end_tick, reason in group["gaps"][:]:
                        print(f"slot {slot} {stream}: [{gap_start_tick}, {gap_end_tick}) {reason.decode()}")

    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for stream, byte_counts in bytes_by_stream.items():
        axes.stairs(byte_counts / np.diff(edges_s) / 1e6, edges_s, label=stream)
    axes.set(xlabel=f"Seconds after tick {start_tick}", ylabel="Payload (MB/s)")
    axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
