"""A run and a dump on a simulated lab, through a rack's power loss and a paused owner, followed by an audit."""

import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from runctl.model.health import format_slots
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.failover import Failure
from runctl.sim.bench.saves import Extremes
from runctl.sim.faults import FaultKind, select_servers
from runctl.sim.profiles import build_profile
from runctl.sim.properties.headroom import check_ring_headroom

DUMP_DURATION_S = 12.0
# Undisturbed capture before each step, so that the step meets data in flight.
STEP_INTERVAL_S = 1.5
STALE_WRITE_TIMEOUT_S = 15.0

ProgressReporter = Callable[[str], None]


@dataclass(frozen=True, kw_only=True)
class DemoReport:
    ok: bool
    profile: str
    run_number: int
    dump_state: str
    # A decimal string, like every tick count in JSON.
    lost_ticks: str
    # As counted by the storage nodes.
    rejected_stale_writes: int
    peak_unsaved_age_s: float
    min_ring_headroom_s: float
    orphaned_slots: int
    audit_ok: bool
    audit_violations: list[str]
    audited_bytes: int
    # None unless the cluster is kept.
    directory: Path | None
    client_config: Path | None
    console_url: str | None


def run_demo(profile: str, parent_directory: Path, report_progress: ProgressReporter, *, keep: bool) -> DemoReport:
    config = build_profile(profile, {"dump.duration_s": DUMP_DURATION_S})
    report_progress(f"Booting the {profile} lab; every node is its own process.")
    with start_experiment(config, parent_directory, report_progress=report_progress) as experiment:
        cluster, spec = experiment.cluster, experiment.spec
        process_count = experiment.os_process_count
        report_progress(f"Healthy: {len(spec.servers)} servers, {len(spec.slots)} slots, {process_count} processes.")
        run_number = experiment.start_run()
        report_progress(f"Run {run_number} started.")
        time.sleep(STEP_INTERVAL_S)
        experiment.start_dump()
        report_progress(
            f"Supernova alert: dumping the last {spec.dump.pretrigger_s:g} s and the next {spec.dump.duration_s:g} s "
            "(shortened from 100 s) of raw data."
        )
        time.sleep(STEP_INTERVAL_S)
        orphan_count = _cut_rack_power(experiment, report_progress)
        stale_write_count = _pause_owner(experiment, report_progress)
        report_progress("Waiting for the dump to end.")
        dump_state = experiment.wait_for_dump()
        experiment.stop_run()
        report_progress(f"The dump is {dump_state}, and run {run_number} has stopped.")
        extremes = Extremes().add_saves(experiment.read_remaining_saves())
        report_progress("Auditing: comparing every stored byte with the front-ends' own ledgers.")
        audit = audit_cluster(cluster)
        experiment.is_kept = keep
        report_progress("Leaving the cluster running." if keep else "Stopping the cluster and deleting its data.")
        is_lossless = not audit.lost_ticks and not check_ring_headroom(extremes.min_ring_headroom_s)
        return DemoReport(
            ok=audit.ok and is_lossless and dump_state == "complete",
            profile=profile,
            run_number=run_number,
            dump_state=dump_state,
            lost_ticks=str(audit.lost_ticks),
            rejected_stale_writes=stale_write_count,
            peak_unsaved_age_s=extremes.peak_unsaved_age_s,
            min_ring_headroom_s=extremes.min_ring_headroom_s,
            orphaned_slots=orphan_count,
            audit_ok=audit.ok,
            audit_violations=list(map(str, audit.violations)),
            audited_bytes=audit.compared_bytes,
            directory=cluster.directory if keep else None,
            client_config=cluster.client_config_path if keep else None,
            console_url=experiment.client.settings.list_console_urls()[0] if keep else None,
        )


def _cut_rack_power(experiment: Experiment, report_progress: ProgressReporter) -> int:
    """Return the number of orphaned slots."""
    servers = experiment.spec.servers_by_name
    slot_counts = Counter(servers[slot.server].rack for slot in experiment.client.list_slots() if slot.server)
    [(rack, slot_count)] = slot_counts.most_common(1)
    failure = Failure(FaultKind.POWER_LOSS, f"rack/{rack}", select_servers(experiment.spec, f"rack/{rack}"))
    report_progress(
        f"Cutting the power of rack {rack}: {len(failure.servers)} servers, their storage, {slot_count} slots."
    )
    _inject_until_replaced(experiment, failure, report_progress)
    time.sleep(STEP_INTERVAL_S)
    report_progress(f"Restoring the power of rack {rack}.")
    experiment.cluster.restore(failure.target)
    wait_until(
        lambda: all(server.state not in ("down", "unknown") for server in experiment.client.list_servers()),
        f"rack {rack} is up",
    )
    report_progress(f"Rack {rack} is up again, as spare capacity.")
    return slot_count


def _pause_owner(experiment: Experiment, report_progress: ProgressReporter) -> int:
    """Return the number of stale writes that storage has rejected."""

    def get_stale_write_count() -> int:
        return experiment.client.get_status().stale_write_count or 0

    owner = next(slot.process for slot in experiment.client.list_slots() if slot.process)
    failure = Failure(FaultKind.PAUSE, f"process/{owner}")
    report_progress(f"Pausing the owner {owner} until it is replaced.")
    _inject_until_replaced(experiment, failure, report_progress)
    time.sleep(STEP_INTERVAL_S)
    initial_count = get_stale_write_count()
    report_progress(f"Waking {owner}, which still holds its old epochs.")
    experiment.cluster.restore(failure.target)
    wait_until(lambda: get_stale_write_count() > initial_count, "storage rejects a stale write", STALE_WRITE_TIMEOUT_S)
    stale_write_count = get_stale_write_count()
    report_progress(f"Storage has rejected {stale_write_count} stale writes.")
    return stale_write_count


def _inject_until_replaced(experiment: Experiment, failure: Failure, report_progress: ProgressReporter) -> None:
    move_counts = {
        slot: info.move_count for slot, info in experiment.get_slots().items() if failure.is_owner_lost(info)
    }
    experiment.cluster.inject_fault(failure.kind, failure.target)

    def are_slots_replaced() -> bool:
        slots = experiment.get_slots()
        return all(
            slots[slot].move_count > count and slots[slot].state == "capturing" for slot, count in move_counts.items()
        )

    wait_until(are_slots_replaced, f"the slots of {failure.target} have new owners")
    report_progress(f"Slots {format_slots(move_counts)} were saved by their standbys, which now own them.")
