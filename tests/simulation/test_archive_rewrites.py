"""The real archivers rewrite two files that share ticks, under their random faults."""

import asyncio
import contextlib
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.manifests import encode_manifest
from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.store import Transaction
from runctl.model.archive import iterate_log_ranges
from runctl.model.blocks import LogRange, build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.simulation.archive_disk import compute_sha256
from tests.simulation.archive_faults import ArchiveFaults
from tests.simulation.faults import kill_nodes
from tests.simulation.scenario import run_script
from tests.simulation.virtual_cluster import GRID_TICKS, add_archivers

SHARED_TICKS = 4 * GRID_TICKS


def write_extended_file(file, paths, start_tick, end_tick, lost_tick):
    """Return the entry and content of `file` with a new range, and a gap record for the fragment at `lost_tick`."""
    path = paths[file].parents[2] / file.name
    with contextlib.closing(Hdf5Writer(path)) as writer:
        for slot, stream, _, _ in iterate_log_ranges(file.stream, file.ranges):
            for tick in range(start_tick, end_tick, GRID_TICKS):
                [source] = (other for other in paths if other.ranges[0].start_tick <= tick < other.end_tick)
                with contextlib.closing(Hdf5Reader(paths[source])) as reader:
                    block = reader.read_block(LogRange(slot, stream, tick, tick + GRID_TICKS), 2**20)
                gap = Gap(tick, tick + GRID_TICKS, GapReason.RING_OVERRUN)
                writer.append_block(build_gap_block(slot, stream, gap) if tick == lost_tick else block)
            writer.finish_log(slot, stream)
        writer.set_attributes({"start_tick": start_tick, "stop_tick": end_tick})
    content, ranges = path.read_bytes(), (replace(file.ranges[0], start_tick=start_tick, end_tick=end_tick),)
    file = replace(file, ranges=ranges, start_tick=start_tick, stop_tick=end_tick)
    return replace(file, size_bytes=len(content), sha256=compute_sha256(content)), content


def create_overlap(cluster):
    """Extend two consecutive files into each other, so that each lacks a fragment that the other has."""
    disks = cluster.archive_disks.values()
    paths = {file: path for disk in disks for file, path in disk.read_durable_copies().items()}
    files = sorted((file for file in paths if file.stream is Stream.REDUCED), key=lambda file: file.end_tick)
    first, second = next(
        pair
        for pair in pairwise(files[1:])
        if all(len(file.ranges) == 1 and file.stop_tick - file.start_tick > SHARED_TICKS for file in pair)
    )
    paths, tick = {file: paths[file] for file in (first, second)}, first.end_tick
    for file, content in (
        write_extended_file(first, paths, first.start_tick, tick + SHARED_TICKS, tick),
        write_extended_file(second, paths, tick - SHARED_TICKS, second.end_tick, tick + 2 * GRID_TICKS),
    ):
        cluster.store.apply_transaction(Transaction({}, {CATALOGUE.build_key(file.name): CATALOGUE.encode(file)}))
        changes = {Path("files", file.name): content, Path("manifests", f"{file.name}.json"): encode_manifest(file)}
        for disk in (disk for disk in disks if file.name in disk.list_file_names()):
            disk.restore_snapshot(disk.take_snapshot() | changes)


@pytest.mark.parametrize("seed", range(6))
def test_rewrite_leaves_each_fragment_in_one_file(seed, monkeypatch):
    finish_archiving = ArchiveFaults.finish_archiving

    async def finish_with_overlap(faults, fragments):
        cluster, oracle = faults._cluster, faults._oracle
        await faults.wait_until_archived(fragments)
        oracle.has_disk_returned = True
        with faults.stop_archivers():
            for _ in kill_nodes(cluster, cluster.list_controllers(None)):
                await asyncio.sleep(0.1)
                create_overlap(cluster)
        # The next term starts its rewrites during the faults.
        await asyncio.sleep(1)
        await finish_archiving(faults, fragments)

    monkeypatch.setattr(ArchiveFaults, "finish_archiving", finish_with_overlap)
    # A forced release of both files would leave the shared ticks off site twice.
    monkeypatch.setattr(ArchiveFaults, "release_files", ArchiveFaults.fail_archivers)
    counts = run_script(lambda *_: asyncio.sleep(5), seed, edit_spec=add_archivers)
    assert counts["rewritten_files"] >= 2
