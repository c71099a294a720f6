"""The cost and the limit of the data path, with large fragments.

The front-ends offer more than the path can carry, from a ring that is deep enough to lose nothing. The rate at which
one readout process drains that backlog is the highest rate that it can hold.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import psutil

from runctl.model.identifiers import Stream
from runctl.sim.bench.experiment import start_experiment, wait_until
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Figures, TrialSettings, conclude_trial
from runctl.sim.documents import Document
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.profiles import RAW_RATE_FACTOR, Profile, build_profile
from runctl.storage.file_disk import allocate_aligned

OFFERED_BYTES_PER_S = 2e9
THROUGHPUT_PROFILE = Profile(
    name="throughput",
    rack_sizes=(1, 1, 1),
    surface_server_count=0,
    slot_capacity=4,
    slot_count=4,
    frontends_per_module=4,
    archiver_count=0,
    run_bytes_per_s=OFFERED_BYTES_PER_S / RAW_RATE_FACTOR,
)
THROUGHPUT_OVERRIDES = {"ring_depth_s": 120, "dump.pretrigger_s": 0.5}
PROBE_BLOCK_BYTES = 16 * 2**20
PROBE_BLOCK_COUNT = 64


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


def measure_drain(config: Document, parent_directory: Path) -> Figures:
    """Capture one dump with all slots on one readout process."""
    with start_experiment(config, parent_directory, run_duration_s=0, intercept_disk_calls=False) as experiment:
        client, server = experiment.client, experiment.get_slots()[0].server
        if misplaced := [slot.slot for slot in client.list_slots() if slot.server != server]:
            client.move_slots(misplaced, server)
        wait_until(
            lambda: {(slot.server, slot.state) for slot in client.list_slots()} == {(server, "capturing")},
            f"{server} captures every slot",
        )
        slots = experiment.get_slots()
        pids = {process.name: process.pid for process in experiment.cluster.list_processes()}
        readout = psutil.Process(pids[str(slots[0].process)])
        with StatusPollers(client.settings) as pollers:
            initial_cpu_s = sum(readout.cpu_times()[:2])
            dump = experiment.start_dump()
            saves = experiment.read_remaining_saves()
            cpu_s = sum(readout.cpu_times()[:2]) - initial_cpu_s
        experiment.wait_for_dump()
        payload_bytes = sum(
            StreamGenerator(traffic).count_payload_bytes(dump.start_tick, dump.stop_tick)
            for ledger in read_ledgers(experiment.cluster.frontends_directory)
            for traffic in ledger.plan.streams
            if traffic.stream is Stream.RAW
        )
        elapsed_s = saves[-1].time - experiment.clock.to_monotonic_time(dump.accepted_tick)
        return conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots) | {
            "payload_bytes": payload_bytes,
            "payload_bytes_per_s": payload_bytes / elapsed_s,
            "readout_bytes_per_cpu_s": payload_bytes / cpu_s,
        }


def run_throughput_trial(settings: TrialSettings) -> Figures:
    config, directory = settings.config, settings.parent_directory
    figures = measure_drain(config, directory)
    disk_bytes_per_s = max(measure_disk_rate(directory, count) for count in (1, len(THROUGHPUT_PROFILE.rack_sizes)))
    overrides = {"dump": config["dump"], "simulation.seed": config["simulation"]["seed"]}
    single_slot_profile = replace(THROUGHPUT_PROFILE, slot_count=1, frontends_per_module=1)
    single_slot = measure_drain(build_even_profile(single_slot_profile, overrides), directory)
    return figures | {
        "disk_bytes_per_s": disk_bytes_per_s,
        # All replicas share this machine's disk.
        "disk_rate_fraction": config["replica_count"] * figures["payload_bytes_per_s"] / disk_bytes_per_s,
        "single_slot_bytes_per_s": single_slot["payload_bytes_per_s"],
        "healthy_moves": figures["healthy_moves"] + single_slot["healthy_moves"],
        "lost_ticks": str(int(figures["lost_ticks"]) + int(single_slot["lost_ticks"])),
        "audit_ok": figures["audit_ok"] and single_slot["audit_ok"],
        "audit_violations": figures["audit_violations"] + single_slot["audit_violations"],
    }


def build_even_profile(profile: Profile, overrides: Figures) -> Document:
    """Give every slot the same steady rate, so that the backlog does not depend on when a burst comes."""
    traffic_class = {"name": "large", "raw_bytes_per_s": OFFERED_BYTES_PER_S / profile.slot_count}
    return build_profile(profile, {**THROUGHPUT_OVERRIDES, **overrides, "simulation.traffic_classes": [traffic_class]})
