"""Checks that only archived ticks are deleted (F8), and that the archive ends with one record of each tick.

It reads etcd and the archivers' disks, and never asks a daemon.
"""

import contextlib
from collections import defaultdict
from itertools import pairwise

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.repository import FileRepository
from runctl.archive.tables import get_fragment_table
from runctl.archive_control.planning import collect_log_ranges
from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.keys import ARCHIVE_LOSSES, LOSSES, TRIMS, parse_log_key
from runctl.model.archive import FileState, has_common_ticks, is_rewritten_name, iterate_log_ranges
from runctl.model.ticks import MIN_TICK, clip_ranges, intersect_ranges, merge_ranges, subtract_ranges
from runctl.storage.service import StorageService
from tests.simulation.virtual_cluster import build_payload


def read_records(file, path):
    """Return, by log, the (start_tick, end_tick, epoch or gap reason) of each record."""
    records = defaultdict(list)
    with contextlib.closing(Hdf5Reader(path)) as reader:
        for block in reader.read_blocks(iterate_log_ranges(file.stream, file.ranges), 2**30):
            log = block.slot, block.stream
            if block.gap_reason:
                records[log].append((block.start_tick, block.end_tick, block.gap_reason))
            for start_tick, end_tick, epoch, offset, size, _ in get_fragment_table(block).tolist():
                assert block.payload.view[offset : offset + size] == build_payload(*log, start_tick)
                records[log].append((start_tick, end_tick, epoch))
    return records


def select_fragments(records):
    return {(start_tick, end_tick): epoch for start_tick, end_tick, epoch in records if isinstance(epoch, int)}


class ArchiveOracle:
    """It patches classes, so each scenario runs in its own process."""

    def __init__(self, cluster, run_check):
        self._cluster, self._disks, self.counts = cluster, cluster.archive_disks, cluster.counts
        # By name, each file that an operator has downloaded, and its records. And the names that were then released.
        self._downloads, self._released_names = {}, set()
        # A disk that returns with an older state can have files that others have replaced.
        self.has_disk_returned = False
        if not self._disks:
            return
        apply_trims, delete_copy = StorageService.apply_trims, FileRepository.delete_copy

        def observe_trims(service, trims):
            for trim in (trims := list(trims)):
                run_check(self._check_storage_trim, trim)
            apply_trims(service, trims)

        async def observe_deletion(repository, name, **options):
            await delete_copy(repository, name, **options)
            self.counts["archive_deletions"] += 1
            run_check(self._check_trimmed_ticks, f"the deletion of {name}")

        StorageService.apply_trims, FileRepository.delete_copy = observe_trims, observe_deletion

    def get_trimmed_tick(self, log):
        entry = self._cluster.store.entries.get(TRIMS.build_key(*log))
        return TRIMS.decode(entry.value) if entry else MIN_TICK

    def _read_trimmed_ticks(self):
        return {parse_log_key(TRIMS, key): tick for key, tick in self._cluster.read_table(TRIMS).items()}

    def _read_lost_ranges(self):
        ranges = defaultdict(list)
        for key, loss in self._cluster.read_table(LOSSES).items():
            ranges[parse_log_key(LOSSES, key)].append((loss.start_tick, loss.end_tick))
        return ranges

    def list_stored_files(self):
        return [file for file in self._cluster.read_table(CATALOGUE).values() if file.state is FileState.STORED]

    def download_file(self, file):
        """Return False if no disk has a copy."""
        for disk in self._disks.values():
            for other, path in disk.read_durable_copies().items():
                if other.name == file.name:
                    self._downloads[file.name] = other, read_records(other, path)
                    return True
        return False

    def check_transaction(self, transaction):
        for key, value in transaction.puts.items() if self._disks else ():
            assert not key.startswith(ARCHIVE_LOSSES.prefix), f"P1: {key} is recorded as lost, although a disk has it"
            if key.startswith(CATALOGUE.prefix):
                self._check_entry(CATALOGUE.decode(value))
            elif key.startswith(TRIMS.prefix):
                slot, stream = parse_log_key(TRIMS, key)
                final_tick = self._cluster.read_slot_record(slot).logs[stream].final_tick
                assert TRIMS.decode(value) <= final_tick, f"F8: {key} is trimmed beyond final_tick={final_tick}"
        if self._disks and any(key.startswith(TRIMS.prefix) for key in transaction.puts):
            self.counts["trims"] += 1
            self._check_trimmed_ticks("a trim")

    def _check_entry(self, file):
        self.counts[f"{file.state}_files"] += 1
        self.counts["rewritten_files"] += is_rewritten_name(file.name) and file.state is FileState.STORED
        if file.state is FileState.RELEASED:
            assert file.name in self._downloads, f"F8: {file.name} is released, but no operator asked for that"
            self._released_names.add(file.name)
        if file.state is FileState.STORED and not self.has_disk_returned:
            for other in [*self.list_stored_files(), *self._list_released_files()]:
                is_distinct = other.name == file.name or not has_common_ticks(file, other)
                assert is_distinct, f"P4: {file.name} and {other.name} archive the same ticks"

    def _list_released_files(self):
        return [self._downloads[name][0] for name in sorted(self._released_names)]

    def _check_storage_trim(self, trim):
        assert trim.tick <= self.get_trimmed_tick((trim.slot, trim.stream)), f"F8: etcd has not permitted {trim}"

    def _check_trimmed_ticks(self, cause):
        """Each is released or durable on `replica_count` disks. A copy that a fault has destroyed still counts."""
        released = collect_log_ranges(self._list_released_files())
        held = [
            collect_log_ranges([*disk.read_durable_copies(), *disk.destroyed_files]) for disk in self._disks.values()
        ]
        for log, trimmed_tick in self._read_trimmed_ticks().items():
            # The ticks that more than 0, 1, ... disks hold.
            levels = [[] for _ in range(self._cluster.spec.replica_count)]
            for ranges in (ranges_by_log[log] for ranges_by_log in held):
                additions = [ranges, *(intersect_ranges(merge_ranges(level), ranges) for level in levels[:-1])]
                levels = [level + addition for level, addition in zip(levels, additions, strict=True)]
            missing = subtract_ranges([(MIN_TICK, trimmed_tick)], levels[-1] + released[log])
            assert not missing, f"F8: after {cause}, too few archivers hold the trimmed ticks {missing} of {log}"

    def read_trimmed_fragments(self):
        """Return, by log, the epoch of each trimmed fragment by its tick range."""
        paths = {file: path for disk in self._disks.values() for file, path in disk.read_durable_copies().items()}
        all_records = [self._downloads[name][1] for name in sorted(self._released_names)]
        all_records += [read_records(file, path) for file, path in paths.items()]
        fragments = defaultdict(dict)
        for log, trimmed_tick in self._read_trimmed_ticks().items():
            trimmed = {record for records in all_records for record in records[log] if record[0] < trimmed_tick}
            fragments[log] = select_fragments(sorted(trimmed, key=lambda record: record[:2]))
        return fragments

    def describe_remaining_work(self, fragments):
        """Return "" if all `fragments` are trimmed, and the disks have exactly the catalogue's copies."""
        for log, epochs in fragments.items():
            if epochs and max(epochs)[1] > self.get_trimmed_tick(log):
                return f"{log} is not trimmed up to {max(epochs)[1]}"
        files, losses = self._cluster.read_table(CATALOGUE).values(), self._read_lost_ranges()
        # A damaged copy of a replaced file stays if it may have fragments of ticks that are recorded as lost.
        kept_names = {
            f"{file.name}.damaged"
            for disk in self._disks.values()
            for file in disk.destroyed_files.difference(files)
            for slot, stream, *ticks in iterate_log_ranges(file.stream, file.ranges)
            if clip_ranges(losses[slot, stream], *ticks)
        }
        names = [name for disk in self._disks.values() for name in disk.list_file_names() if name not in kept_names]
        expected_counts = {file.name: self._cluster.spec.replica_count for file in files}
        for name in sorted({*names, *expected_counts}):
            if names.count(name) != expected_counts.get(name):
                return f"{name} has {names.count(name)} copies instead of {expected_counts.get(name, 0)}"
        for file in files:
            if file.state is not FileState.STORED:
                return f"{file.name} is {file.state}"
            if any(other is not file and has_common_ticks(file, other) for other in files):
                return f"{file.name} shares ticks with another file"
        copies = [file.name for disk in self._disks.values() for file in disk.read_durable_copies()]
        return "" if len(copies) == len(names) else "a copy is damaged"

    def check_records(self, fragments):
        """The listed and the released files must tile each log, with the `fragments` that readers got earlier."""
        paths = {file: path for disk in self._disks.values() for file, path in disk.read_durable_copies().items()}
        files = {name: self._downloads[name][1] for name in self._released_names}
        files |= {file.name: read_records(file, path) for file, path in paths.items()}
        losses = self._read_lost_ranges()
        for log, expected in fragments.items():
            records = sorted((record for file in files.values() for record in file[log]), key=lambda item: item[:2])
            for earlier, later in pairwise([(MIN_TICK, MIN_TICK), *records]):
                assert earlier[1] == later[0], f"P4: in the archive of {log}, {later} follows {earlier}"
            assert select_fragments(records) == expected, f"P1: the archive of {log} has other fragments than the log"
            lost = [record[:2] for record in records if not isinstance(record[2], int) and record[2].is_loss]
            unlisted = subtract_ranges(lost, losses[log])
            assert not unlisted, f"P1: the loss index lacks the archived losses {unlisted} of {log}"
            self.counts["archived_fragments"] += len(expected)
