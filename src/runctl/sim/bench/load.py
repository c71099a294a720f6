"""Trials whose dump rate is a fraction of the roofline that is measured just before them, or imposed on their disks."""

import copy
import time
from dataclasses import replace
from functools import partial

import psutil

from runctl.model.identifiers import NodeKind
from runctl.sim.bench.experiment import POLL_INTERVAL_S, start_experiment
from runctl.sim.bench.failover import plan_group_loss, run_failover_trial
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.roofline import measure_roofline
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial, limit_disk_rates
from runctl.sim.documents import Document
from runctl.sim.faults import FaultKind
from runctl.sim.validation import validate_document

MAX_FAULT_DELAY_S = 1.0
# The first half must use up the burst that a virtual disk allows.
MIN_ROOFLINE_S = 10.0


def scale_dump_rate(config: Document, bytes_per_s: float) -> Document:
    """Return `config` with the declared and the simulated raw rates multiplied so that they total `bytes_per_s`."""
    config = copy.deepcopy(config)
    factor = bytes_per_s / sum(slot.raw_bytes_per_s for slot in validate_document(config)[0].slots)
    frontends = [frontend for module in config["modules"] for frontend in module["frontends"]]
    for entry in (*frontends, *config["simulation"]["traffic_classes"]):
        entry["raw_bytes_per_s"] = round(factor * entry["raw_bytes_per_s"])
    return config


def apply_load(settings: TrialSettings) -> tuple[TrialSettings, Metrics]:
    """Scale the dump to the disk's sustained rate, and limit the simulated disks to it, so that no burst helps them."""
    rates: Metrics = {}
    if not (bytes_per_s := settings.roofline_bytes_per_s):
        dump = validate_document(settings.config)[0].dump
        duration_s = max(MIN_ROOFLINE_S, dump.pretrigger_s + dump.duration_s)
        roofline = measure_roofline(settings.parent_directory, duration_s=duration_s)
        bytes_per_s, rates["mean_relay_bytes_per_s"] = roofline.sustained_bytes_per_s, roofline.bytes_per_s
    rates |= {"offered_bytes_per_s": settings.load_fraction * bytes_per_s, "roofline_bytes_per_s": bytes_per_s}
    config = scale_dump_rate(settings.config, rates["offered_bytes_per_s"])
    return replace(settings, config=config, roofline_bytes_per_s=bytes_per_s), rates


def run_loaded_rack_loss_trial(settings: TrialSettings) -> Metrics:
    return run_failover_trial(partial(plan_group_loss, FaultKind.POWER_LOSS, "rack"), settings, MAX_FAULT_DELAY_S)


def run_overload_trial(settings: TrialSettings) -> Metrics:
    with start_experiment(settings.config, settings.parent_directory, is_archive_awaited=False) as experiment:
        client, clock, ring_depth_s = experiment.client, experiment.clock, experiment.spec.ring_depth_s
        kinds = NodeKind.READOUT, NodeKind.STORAGE
        daemons = [
            (process.kind, psutil.Process(process.pid))
            for process in experiment.cluster.list_processes()
            if process.kind in kinds
        ]
        peak_sizes = {kind: 0 for kind, _ in daemons}
        with StatusPollers(client.settings) as pollers:
            experiment.start_run()
            limit_disk_rates(experiment, settings)
            slots, alert_time = experiment.get_slots(), time.monotonic()
            dump = experiment.start_dump()
            while time.monotonic() < clock.to_monotonic_time(dump.stop_tick) + ring_depth_s:
                for kind, process in daemons:
                    peak_sizes[kind] = max(peak_sizes[kind], process.memory_info().rss)
                time.sleep(POLL_INTERVAL_S)
            experiment.wait_for_dump()
            run = experiment.stop_run()
        saves = experiment.read_remaining_saves()
        end_time = max(save.time for save in saves if save.stream_code == dump.stream.code)
        saved_bytes_per_s = experiment.count_saved_bytes(dump) / (
            end_time - clock.to_monotonic_time(dump.accepted_tick)
        )
        lost_ticks = [
            start_tick
            for window in (run, dump)
            for slot in slots
            for start_tick, _ in experiment.meter.list_unsaved_ranges(slot, window)
        ]
        warning_s = None
        if lost_ticks:
            # The pollers also ask while the alert is unanswered, which takes seconds on a starved machine.
            replies = [reply for reply in pollers.health_replies if reply.request_time > alert_time]
            degraded_times = [reply.reply_time for reply in replies if reply.health == "degraded"]
            loss_time = clock.to_monotonic_time(min(lost_ticks)) + ring_depth_s
            warning_s = loss_time - min(degraded_times, default=time.monotonic())
        return conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots) | {
            "is_loss_expected": True,
            "violations": ["health was not degraded before the first loss"] if warning_s and warning_s < 0 else [],
            "saved_bytes_per_s": saved_bytes_per_s,
            "degraded_before_loss_s": warning_s,
            **{f"peak_{kind}_memory_bytes": size for kind, size in peak_sizes.items()},
        }
