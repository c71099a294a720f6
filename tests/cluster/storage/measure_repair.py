"""`measure_repair.py DIRECTORY DISK_BYTES_PER_S SLOT_COUNT` measures the repair after a rack's loss in a loaded dump.

Each disk is limited to DISK_BYTES_PER_S, and the dump offers LOAD_FRACTION of what they can save. The rack fails just
before the dump ends, so the disks are idle when repair starts. It also runs on commit 52dfffc.
"""

import dataclasses
import json
import sys
import time
from pathlib import Path

from runctl.controller.storage.repair import REPLACEMENT_DELAY_S
from runctl.etcd.backup import decode_backup
from runctl.etcd.keys import EXTENTS, parse_log_key
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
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


def count_payload_bytes(cluster, extents):
    streams = [traffic for ledger in read_ledgers(cluster.frontends_directory) for traffic in ledger.plan.streams]
    generators = {(traffic.slot, traffic.stream): StreamGenerator(traffic) for traffic in streams}
    return sum(generators[log].count_payload_bytes(extent.start_tick, extent.end_tick) for log, extent in extents)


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
        experiment.sleep_until(dump.stop_tick - to_ticks(1))
        start_time = cluster.inject_fault("power-loss", f"rack/{LOST_RACK}") + REPLACEMENT_DELAY_S
        time.sleep(start_time - 0.5 - time.monotonic())
        extents = list_lost_extents(cluster)

        def is_repaired():
            conditions = experiment.client.get_status().conditions
            return all(condition.key != "storage_copy_missing" for condition in conditions)

        is_settled = experiment.client.get_dump_record(1).is_settled
        wait_until(lambda: is_repaired() and not list_lost_extents(cluster), "every extent is repaired", 300)
        duration_s, byte_count = time.monotonic() - start_time, count_payload_bytes(cluster, extents)
        idle_bytes_per_s = disk_bytes_per_s * sum(node.server.rack != LOST_RACK for node in nodes)
        return {
            "was_dump_settled": is_settled,
            "extent_count": len(extents),
            "repaired_bytes": byte_count,
            "duration_s": round(duration_s, 2),
            "extents_per_s": round(len(extents) / duration_s),
            "fraction_of_idle_disks": round(byte_count / duration_s / idle_bytes_per_s, 3),
            "lost_ticks": experiment.client.get_dump(1).lost_ticks,
        }


if __name__ == "__main__":
    print(json.dumps(measure_repair(Path(sys.argv[1]), int(float(sys.argv[2])), int(sys.argv[3]))))
