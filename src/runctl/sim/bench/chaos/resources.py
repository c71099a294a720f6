"""Samples the daemons' memory and open files, and finds those that grow."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence, Set
from pathlib import Path
from typing import NamedTuple

import psutil

from runctl.etcd_supervisor.process import DATA_DIRECTORY, EtcdSettings
from runctl.model.identifiers import NodeKind
from runctl.sim.bench.chaos.descriptors import list_unpooled_files
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.processes import SimulatedProcess

# A process is long-lived if it is in this fraction of the samples.
LONG_LIVED_FRACTION = 0.5
MIN_SAMPLE_COUNT = 8
# These cover a standby that becomes active, and the buffers of a dump.
MAX_MEMORY_GROWTH_BYTES = 64 * 2**20
MAX_OPEN_FILE_GROWTH = 32
# etcd keeps 5,000 Raft entries behind its latest snapshot. Its memory grows until it has received this many.
MAX_RETAINED_ENTRY_COUNT = 5000 + EtcdSettings.snapshot_entry_count


class Usage(NamedTuple):
    resident_bytes: int
    # Without the first connection to and from each live process.
    open_file_count: int


class Trend(NamedTuple):
    """The minima over the second and the last quarter of a process's samples. A leak raises them; a burst does not."""

    process: SimulatedProcess
    initial: Usage
    final: Usage

    @property
    def memory_growth_bytes(self) -> int:
        return self.final.resident_bytes - self.initial.resident_bytes

    @property
    def open_file_growth(self) -> int:
        return self.final.open_file_count - self.initial.open_file_count

    @property
    def is_flat(self) -> bool:
        return self.memory_growth_bytes <= MAX_MEMORY_GROWTH_BYTES and self.open_file_growth <= MAX_OPEN_FILE_GROWTH


def read_snapshot_index(data_directory: Path) -> int:
    """Return the Raft index of an etcd member's latest snapshot, whose file is named TERM-INDEX.snap."""
    return max((int(path.stem.partition("-")[2], 16) for path in data_directory.glob("member/snap/*.snap")), default=0)


class ResourceSampler:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self.samples: defaultdict[SimulatedProcess, list[Usage]] = defaultdict(list)
        # For each etcd process: the number of samples that precede the plateau of its memory.
        self.warm_up_counts: Counter[SimulatedProcess] = Counter()
        self._first_snapshot_indexes: dict[SimulatedProcess, int] = {}
        self._files: dict[SimulatedProcess, Counter[str]] = {}

    def sample_processes(self) -> None:
        """A connection that is redialled during a scan seems to have no peer, so a file counts from its second scan."""
        previous_files, self._files = self._files, list_unpooled_files(self._cluster.list_processes())
        for entry in self._files.keys() & previous_files.keys():
            file_count = (self._files[entry] & previous_files[entry]).total()
            if entry.kind in list(NodeKind):
                with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                    process = psutil.Process(entry.pid)
                    usage = Usage(process.memory_info().rss, file_count)
                    # A paused process opens nothing, but cannot close the connections that its peers have given up.
                    if process.status() == psutil.STATUS_STOPPED and entry in self.samples:
                        usage = usage._replace(open_file_count=self.samples[entry][-1].open_file_count)
                    # A process that is exiting has released both.
                    if all(usage):
                        self.samples[entry].append(usage)
                        if entry.kind == NodeKind.ETCD and not self._has_reached_plateau(entry):
                            self.warm_up_counts[entry] = len(self.samples[entry])

    def _has_reached_plateau(self, member: SimulatedProcess) -> bool:
        index = read_snapshot_index(self._cluster.get_node_directory(member.name) / DATA_DIRECTORY)
        return index - self._first_snapshot_indexes.setdefault(member, index) >= MAX_RETAINED_ENTRY_COUNT

    def complete_samples(self, names: Set[str]) -> None:
        """A short schedule can end before the processes with these `names` have enough samples for a trend."""
        for _ in range(MIN_SAMPLE_COUNT + 1):
            if names <= {process.name for process, usages in self.samples.items() if len(usages) >= MIN_SAMPLE_COUNT}:
                return
            self.sample_processes()


def _find_quarter_minima(usages: Sequence[Usage]) -> list[Usage]:
    quarter_size = len(usages) // 4
    quarters = usages[quarter_size : 2 * quarter_size], usages[-quarter_size:]
    return [Usage(*map(min, zip(*quarter, strict=True))) for quarter in quarters]


def iterate_trends(
    samples: Mapping[SimulatedProcess, Sequence[Usage]], warm_up_counts: Mapping[SimulatedProcess, int] = {}
) -> Iterator[Trend]:
    """Memory is judged only in the samples after a process's warm-up, and open files in all."""
    min_count = max(MIN_SAMPLE_COUNT, LONG_LIVED_FRACTION * max(map(len, samples.values()), default=0))
    for process, usages in samples.items():
        if len(usages) >= min_count:
            initial, final = _find_quarter_minima(usages)
            settled = usages[warm_up_counts.get(process, 0) :]
            first, last = _find_quarter_minima(settled) if len(settled) >= MIN_SAMPLE_COUNT else (final, final)
            yield Trend(
                process,
                initial._replace(resident_bytes=first.resident_bytes),
                final._replace(resident_bytes=last.resident_bytes),
            )


def summarize_trends(trends: Sequence[Trend]) -> dict[str, dict[str, int]]:
    """Return the maxima over the long-lived processes of each kind."""
    return {
        kind: {
            "process_count": len(group),
            "resident_bytes": max(trend.final.resident_bytes for trend in group),
            "memory_growth_bytes": max(trend.memory_growth_bytes for trend in group),
            "open_file_count": max(trend.final.open_file_count for trend in group),
            "open_file_growth": max(trend.open_file_growth for trend in group),
        }
        for kind in NodeKind
        if (group := [trend for trend in trends if trend.process.kind == kind])
    }
