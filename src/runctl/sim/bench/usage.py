"""What processes did in a period: CPU time and memory from the kernel, and spans from their own traces."""

import contextlib
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import psutil
from numpy.typing import NDArray

from runctl.node.spans import SPAN_RECORD, SPAN_SUFFIX, SpanKind
from runctl.sim.processes import SimulatedProcess

SAMPLE_INTERVAL_S = 0.1

# One row of start time and end time per span.
Spans = NDArray[np.float64]


class CpuUsage(NamedTuple):
    """Fractions of one core. `runnable` is the event loop's wait for a core."""

    user: float
    kernel: float
    runnable: float


class ProcessSampler:
    def __init__(self, processes: Iterable[SimulatedProcess]) -> None:
        self._processes = {process.name: psutil.Process(process.pid) for process in processes}
        # By process: the time, the cumulative seconds of each field of CpuUsage, and the resident bytes.
        self._samples: defaultdict[str, list[tuple[float, ...]]] = defaultdict(list)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._collect_samples)

    def __enter__(self) -> Self:
        self._add_samples()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()
        self._add_samples()

    def measure_usage(self, name: str, start_time: float, end_time: float) -> CpuUsage:
        times, *counters, _ = np.array(self._samples[name]).T
        totals_s = [np.diff(np.interp([start_time, end_time], times, counter))[0] for counter in counters]
        return CpuUsage(*(float(total_s) / (end_time - start_time) for total_s in totals_s))

    def measure_cpu_time(self, name: str, start_time: float, end_time: float) -> float:
        """A process that ended in the period counts until its last sample."""
        usage = self.measure_usage(name, start_time, end_time)
        return (usage.user + usage.kernel) * (end_time - start_time)

    def find_peak_memory(self, name: str, start_time: float, end_time: float) -> int:
        """Return the largest resident size in the period, or 0 if the process had ended."""
        return int(max((sample[-1] for sample in self._samples[name] if start_time <= sample[0] < end_time), default=0))

    def _collect_samples(self) -> None:
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            self._add_samples()

    def _add_samples(self) -> None:
        for name, process in self._processes.items():
            # A fault may have ended the process.
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                runnable_s = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
                sample = time.monotonic(), *process.cpu_times()[:2], runnable_s, process.memory_info().rss
                self._samples[name].append(sample)


def read_spans(directory: Path, name: str) -> dict[SpanKind, Spans]:
    data = (directory / (name + SPAN_SUFFIX)).read_bytes()
    rows = np.array(list(SPAN_RECORD.iter_unpack(data[: len(data) - len(data) % SPAN_RECORD.size]))).reshape(-1, 3)
    return {kind: rows[rows[:, 0] == kind, 1:] for kind in SpanKind}


def measure_coverage(spans: Spans, start_time: float, end_time: float) -> float:
    """Return the fraction of the period in which at least one of `spans` was open."""
    start_times, end_times = np.clip(spans[np.argsort(spans[:, 0])], start_time, end_time).T
    covered_times = np.maximum.accumulate(np.concatenate([[start_time], end_times]))
    return float(np.sum(covered_times[1:] - np.maximum(start_times, covered_times[:-1]))) / (end_time - start_time)
