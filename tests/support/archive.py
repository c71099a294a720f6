"""Blocks whose content follows from their ticks, and a reader of HDF5 files that uses only h5py."""

import random
from collections import defaultdict

import h5py
from crc32c import crc32c

from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import convert_chunks
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.identifiers import NodeKind, Stream
from tests.support.waiting import wait_until

FRAGMENT_TICKS = 5


def build_payload(start_tick, max_size=100):
    generator = random.Random(start_tick)
    return generator.randbytes(generator.choice([0, max_size // 2, max_size]))


def build_chunk(start_tick, end_tick, epoch=1, max_size=100):
    payloads = {tick: build_payload(tick, max_size) for tick in range(start_tick, end_tick, FRAGMENT_TICKS)}
    fragments = [Fragment(tick, tick + FRAGMENT_TICKS, crc32c(data), data) for tick, data in payloads.items()]
    return build_data_chunk(fragments, epoch)


def build_block(start_tick, end_tick, slot=0, **options):
    [block] = convert_chunks(slot, Stream.RAW, [build_chunk(start_tick, end_tick, **options)])
    return block


def read_records(paths):
    """Return the sorted (start_tick, end_tick, payload or gap reason) of each (slot, stream), with CRCs checked."""
    records = defaultdict(list)
    for path in paths:
        with h5py.File(path) as file:
            for slot, streams in file["slots"].items():
                for stream, group in streams.items():
                    log, payload = records[int(slot), stream], group["payload"][:].tobytes()
                    for start_tick, end_tick, _, offset, size, checksum in group["fragments"][:].tolist():
                        assert crc32c(payload[offset : offset + size]) == checksum
                        log.append((start_tick, end_tick, payload[offset : offset + size]))
                    log += [(start, end, reason.decode()) for start, end, reason in group["gaps"][:].tolist()]
    return {log: sorted(items, key=lambda item: item[:2]) for log, items in records.items()}


def assert_tiling(records, start_tick, stop_tick):
    assert [record[0] for record in records] + [stop_tick] == [start_tick] + [record[1] for record in records]


def list_surface_paths(cluster, pattern="*"):
    nodes = cluster.spec.list_nodes(NodeKind.ARCHIVER)
    return sorted(path for node in nodes for path in (cluster.get_node_directory(node.name) / "files").glob(pattern))


def wait_until_archived(cluster, stop_tick, **selection):
    """Return the files of a run or dump once they reach `stop_tick`, and no saved data waits for a copy."""

    def list_complete_files():
        disks = [disk for disk in cluster.client.list_storage() if disk.kind == NodeKind.ARCHIVER]
        files = cluster.client.list_files(**selection)
        is_complete = any(file.stop_tick >= stop_tick for file in files) and not any(
            disk.backlog_bytes for disk in disks
        )
        return is_complete and all(len(file.copies) == cluster.spec.replica_count for file in files) and files

    return wait_until(list_complete_files, 60)


def write_export(path, start_tick, stop_tick, blocks):
    writer = Hdf5Writer(path)
    for block in blocks:
        writer.append_block(block)
    for log_id in {(block.slot, block.stream) for block in blocks}:
        writer.finish_log(*log_id)
    writer.set_attributes({"start_tick": start_tick, "stop_tick": stop_tick})
    writer.close()
    return path
