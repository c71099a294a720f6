"""The cost and the limit of the data path, with large fragments.

The front-ends offer more than the path can carry, from a ring that is deep enough to lose nothing. The rate at which
one readout process drains that backlog is the highest rate that it can hold. Storage is measured with a readout
process per slot, because one alone cannot saturate a fast disk.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import psutil

from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.roofline import measure_roofline
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.documents import Document
from runctl.sim.profiles import RAW_RATE_FACTOR, Profile, build_profile
from runctl.transport.buffers import allocate_aligned

OFFERED_BYTES_PER_S = 2e9
THROUGHPUT_PROFILE = Profile(
    name="throughput",
    rack_sizes=(1, 1, 1),
    surface_server_count=0,
    slot_capacity=6,
    slot_count=6,
    frontends_per_module=6,
    archiver_count=0,
    run_bytes_per_s=OFFERED_BYTES_PER_S / RAW_RATE_FACTOR,
)
SINGLE_SLOT_PROFILE = replace(THROUGHPUT_PROFILE, slot_count=1, frontends_per_module=1)
STORAGE_PROFILE = replace(THROUGHPUT_PROFILE, rack_sizes=(1,) * 8, slot_count=8, frontends_per_module=8)
THROUGHPUT_OVERRIDES = {"ring_depth_s": 120, "dump.pretrigger_s": 2}
# A sync is free there, so the metrics are ceilings that the CPU sets.
MEMORY_DIRECTORY = Path("/dev/shm")
PROBE_BLOCK_BYTES = 16 * 2**20
PROBE_BLOCK_COUNT = 64
PROBE_WRITER_COUNTS = (1, 3, 8)


def measure_disk_rate(directory: Path, writer_count: int) -> float:
    """Return the bytes per second of concurrent writers that bypass the page cache and sync every block.

    They write from huge pages, as storage does. Ordinary pages split each block into more device requests.
    """
    with (
        allocate_aligned(PROBE_BLOCK_BYTES) as block,
        tempfile.TemporaryDirectory(dir=directory) as probe_directory,
        ThreadPoolExecutor(writer_count) as executor,
    ):
        block[:] = os.urandom(PROBE_BLOCK_BYTES)
        paths = [Path(probe_directory, str(index)) for index in range(writer_count)]
        start_time = time.monotonic()
        return sum(executor.map(partial(_write_blocks, block), paths)) / (time.monotonic() - start_time)


def _write_blocks(block: memoryview, path: Path) -> int:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT, 0o600), "wb", buffering=0) as file:
        for _ in range(PROBE_BLOCK_COUNT):
            file.write(block)
            os.fdatasync(file)
        return file.tell()


def gather_slots(experiment: Experiment) -> None:
    client, server = experiment.client, experiment.get_slots()[0].server
    if misplaced := [slot.slot for slot in client.list_slots() if slot.server != server]:
        client.move_slots(misplaced, server)
    wait_until(
        lambda: {(slot.server, slot.state) for slot in client.list_slots()} == {(server, "capturing")},
        f"{server} captures every slot",
    )


def measure_drain(config: Document, parent_directory: Path, *, has_single_owner: bool = True) -> Metrics:
    with start_experiment(config, parent_directory, run_duration_s=0, intercept_disk_calls=False) as experiment:
        if has_single_owner:
            gather_slots(experiment)
        slots = experiment.get_slots()
        pids = {process.name: process.pid for process in experiment.cluster.list_processes()}
        owners = {psutil.Process(pids[str(slot.process)]) for slot in slots.values()}
        with StatusPollers(experiment.client.settings) as pollers:
            initial_cpu_s = sum(sum(owner.cpu_times()[:2]) for owner in owners)
            dump = experiment.start_dump()
            saves = experiment.read_remaining_saves()
            cpu_s = sum(sum(owner.cpu_times()[:2]) for owner in owners) - initial_cpu_s
        experiment.wait_for_dump()
        payload_bytes = experiment.count_saved_bytes(dump)
        elapsed_s = saves[-1].time - experiment.clock.to_monotonic_time(dump.accepted_tick)
        return conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots) | {
            "payload_bytes": payload_bytes,
            "payload_bytes_per_s": payload_bytes / elapsed_s,
            "readout_bytes_per_cpu_s": payload_bytes / cpu_s,
        }


def run_throughput_trial(settings: TrialSettings) -> Metrics:
    config, directory = settings.config, settings.parent_directory
    metrics = measure_drain(config, directory)
    disk_bytes_per_s = max(measure_disk_rate(directory, count) for count in PROBE_WRITER_COUNTS)
    overrides = {"dump": config["dump"], "simulation.seed": config["simulation"]["seed"]}
    single_slot_config = build_even_profile(SINGLE_SLOT_PROFILE, overrides)
    roofline, single_slot = measure_roofline(directory), measure_drain(single_slot_config, directory)
    cpu_roofline, memory_roofline = measure_roofline(None), measure_roofline(MEMORY_DIRECTORY)
    memory_single_slot, memory_six_slots = (
        measure_drain(variant, MEMORY_DIRECTORY) for variant in (single_slot_config, config)
    )
    storage = measure_drain(build_even_profile(STORAGE_PROFILE, overrides), directory, has_single_owner=False)
    drains = metrics, single_slot, storage, memory_single_slot, memory_six_slots
    return metrics | {
        "disk_bytes_per_s": disk_bytes_per_s,
        # All replicas share this machine's disk.
        "disk_rate_fraction": config["replica_count"] * storage["payload_bytes_per_s"] / disk_bytes_per_s,
        "single_slot_bytes_per_s": single_slot["payload_bytes_per_s"],
        "roofline_bytes_per_s": roofline.bytes_per_s,
        "single_slot_roofline_fraction": single_slot["payload_bytes_per_s"] / roofline.bytes_per_s,
        "memory_roofline_bytes_per_s": memory_roofline.bytes_per_s,
        "memory_single_slot_bytes_per_s": memory_single_slot["payload_bytes_per_s"],
        "memory_six_slot_bytes_per_s": memory_six_slots["payload_bytes_per_s"],
        "relay_bytes_per_cpu_s": cpu_roofline.bytes_per_cpu_s,
        "readout_cpu_ratio": cpu_roofline.bytes_per_cpu_s / metrics["readout_bytes_per_cpu_s"],
        "healthy_moves": sum(drain["healthy_moves"] for drain in drains),
        "lost_ticks": str(sum(int(drain["lost_ticks"]) for drain in drains)),
        "violations": [violation for drain in drains for violation in drain["violations"]],
        "audit_ok": all(drain["audit_ok"] for drain in drains),
        "audit_violations": [violation for drain in drains for violation in drain["audit_violations"]],
    }


def build_even_profile(profile: Profile, overrides: Metrics) -> Document:
    """Give every slot the same steady rate, so that the backlog does not depend on when a burst comes."""
    traffic_class = {"name": "large", "raw_bytes_per_s": OFFERED_BYTES_PER_S / profile.slot_count}
    return build_profile(profile, {**THROUGHPUT_OVERRIDES, **overrides, "simulation.traffic_classes": [traffic_class]})
