"""`measure_repair.py DIRECTORY DISK_BYTES_PER_S SLOT_COUNT` measures the repair after a rack's loss in a loaded dump.

Each disk is limited to DISK_BYTES_PER_S, and the dump offers LOAD_FRACTION of what they can save. The rack fails just
before the dump ends, so the disks are idle when repair starts.
"""

import dataclasses
import json
import sys
import time
from collections import defaultdict
from pathlib import Path

from runctl.etcd.backup import decode_backup
from runctl.etcd.keys import EXTENTS, parse_log_key
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import merge_ranges, to_ticks
from runctl.model.timing import derive_timing
from runctl.sim.bench.experiment import start_experiment, wait_until
from runctl.sim.bench.load import scale_dump_rate
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.profiles import PROFILES, build_profile

LOAD_FRACTION = 0.6
DISK_COUNT = 8
LOST_RACK = "r4"


def list_lost_extents(cluster):
    """Return the committed extents that list a node of LOST_RACK, each with its log."""
    backup = decode_backup(cluster.client.get_bytes("/store/backup"), "the backup")
    pages = {
        key: EXTENTS.decode(text.encode()) for key, text in backup.values.items() if key.startswith(EXTENTS.prefix)
    }
    return [
        (parse_log_key(EXTENTS, key), extent)
        for key, page in pages.items()
        # Commit 52dfffc has one extent per key.
        for extent in (page if isinstance(page, tuple) else [page])
        if any(replica.rack == LOST_RACK for replica in extent.replicas)
    ]


def count_payload_bytes(cluster, ranges):
    streams = [traffic for ledger in read_ledgers(cluster.frontends_directory) for traffic in ledger.plan.streams]
    generators = {(traffic.slot, traffic.stream): StreamGenerator(traffic) for traffic in streams}
    return sum(generators[log].count_payload_bytes(*part) for log in ranges for part in merge_ranges(ranges[log]))


def measure_repair(directory, disk_bytes_per_s, slot_count):
    profile = dataclasses.replace(
        PROFILES["small"], slot_count=slot_count, slot_capacity=slot_count // 4, archiver_count=0
    )
    config = build_profile(profile, {"dump.duration_s": 20, "dump.pretrigger_s": 2})
    config = scale_dump_rate(config, LOAD_FRACTION * DISK_COUNT * disk_bytes_per_s / config["replica_count"])
    with start_experiment(config, directory, is_archive_awaited=False) as experiment:
        cluster, nodes = experiment.cluster, experiment.spec.list_nodes(NodeKind.STORAGE)
        cluster.inject_fault("slow-disk", *(f"process/{node.name}" for node in nodes), bytes_per_s=disk_bytes_per_s)
        dump = experiment.start_dump()
        detection_s = derive_timing(cluster.spec).failure_timeout_s
        experiment.sleep_until(dump.stop_tick - to_ticks(detection_s))
        start_time = cluster.inject_fault("power-loss", f"rack/{LOST_RACK}") + detection_s
        # If the dump is behind, some extents are committed only after the start, which then counts against repair.
        ranges = defaultdict(set)

        def is_repaired():
            is_settled, extents = experiment.client.get_dump_record(1).is_settled, list_lost_extents(cluster)
            for log, extent in extents:
                ranges[log].add((extent.start_tick, extent.end_tick))
            return is_settled and not extents

        wait_until(is_repaired, "every extent is repaired", 300)
        duration_s, byte_count = time.monotonic() - start_time, count_payload_bytes(cluster, ranges)
        idle_bytes_per_s = disk_bytes_per_s * sum(node.server.rack != LOST_RACK for node in nodes)
        return {
            "extent_count": sum(map(len, ranges.values())),
            "repaired_bytes": byte_count,
            "duration_s": round(duration_s, 2),
            "fraction_of_idle_disks": round(byte_count / duration_s / idle_bytes_per_s, 3),
            "lost_ticks": experiment.client.get_dump(1).lost_ticks,
        }


if __name__ == "__main__":
    print(json.dumps(measure_repair(Path(sys.argv[1]), int(float(sys.argv[2])), int(sys.argv[3]))))
