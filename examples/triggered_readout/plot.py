"""Plots the first channel of each slot in exported or archived trigger records."""

import argparse
from itertools import islice

from matplotlib.figure import Figure
from wibeth import FRAME_BYTES, read_first_channel

from runctl.analysis import open_files

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("paths", nargs="+", metavar="PATH")
parser.add_argument("--output", default="pulses.png")
parser.add_argument("--count", type=int, default=100, help="the most records to plot")
arguments = parser.parse_args()

figure = Figure(figsize=(8, 4), layout="constrained")
axes = figure.subplots()
lines = {}
with open_files(arguments.paths) as files:
    for record in islice(files.iterate_records(), arguments.count):
        peaks = []
        for slot in record.fragments:
            samples = read_first_channel(record.read_frames(slot, FRAME_BYTES)).ravel()
            [lines[f"slot {slot}"]] = axes.plot(samples, color=f"C{slot % 10}", linewidth=0.7)
            peaks.append(int(samples.max(initial=0)))
        print(record.number, record.id, record.state, "peaks:", *peaks)
axes.set(xlabel="Sample in the record", ylabel="ADC count of channel 0")
axes.legend(lines.values(), lines.keys())
figure.savefig(arguments.output)
