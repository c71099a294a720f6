"""A trial in which the two racks with the busiest slot's owner and standby lose power."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from runctl.api.errors import BadInputError
from runctl.model.identifiers import Stream
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.failover import FAULT_WINDOW_FRACTION, pause_control_plane
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes, compute_resume_time
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial
from runctl.sim.faults import FaultKind, select_servers
from runctl.sim.properties.headroom import check_ring_headroom

MAX_FAULT_INTERVAL_S = 30.0
# After the second fault, the racks and the control plane stay down for this many ring depths.
OUTAGE_RING_DEPTHS = 2.2


def _select_racks(experiment: Experiment) -> list[str]:
    spec = experiment.spec
    slot = experiment.get_slots()[max(spec.slots, key=lambda slot: slot.dump_bytes_per_s).slot]
    racks = [spec.servers_by_name[name].rack for name in (slot.server, slot.standby_server) if name]
    if len(set(racks)) < 2:
        raise BadInputError(f"slot {slot.slot} of {spec.name} has no standby in another rack; choose another --profile")
    return racks


def run_two_rack_loss_trial(settings: TrialSettings) -> Metrics:
    """The second fault comes in a dump. The first comes in the run before that, unless the interval is short."""
    has_control_plane = settings.has_control_plane is not False
    with start_experiment(settings.config, settings.parent_directory, run_duration_s=80.0) as experiment:
        cluster, spec, generator = experiment.cluster, experiment.spec, settings.generator
        if not experiment.wait_for_two_rack_tolerance():
            raise BadInputError(
                f"{spec.name} would not survive the loss of two racks; choose --profile lab or six-racks"
            )
        racks = generator.sample(_select_racks(experiment), 2)
        targets = [f"rack/{rack}" for rack in racks]
        servers = {server for target in targets for server in select_servers(spec, target)}
        interval_s = generator.uniform(0, MAX_FAULT_INTERVAL_S)
        fault_delay_s = generator.uniform(0, FAULT_WINDOW_FRACTION * spec.dump.duration_s)

        def start_dump_at(alert_time: float) -> None:
            time.sleep(max(0.0, alert_time - time.monotonic()))
            experiment.start_dump()

        with StatusPollers(experiment.client.settings) as pollers:
            experiment.start_run()
            slots = experiment.get_slots()
            # Without a control plane, `start_dump` returns only after the outage.
            with (
                ThreadPoolExecutor(1) as executor,
                contextlib.nullcontext() if has_control_plane else pause_control_plane(cluster, servers),
            ):
                second_time = time.monotonic() + max(interval_s, fault_delay_s)
                alert = executor.submit(start_dump_at, second_time - fault_delay_s)
                fault_times = [
                    cluster.inject_fault_at(start_time, FaultKind.POWER_LOSS, target)
                    for start_time, target in zip((second_time - interval_s, second_time), targets, strict=True)
                ]
                time.sleep(OUTAGE_RING_DEPTHS * spec.ring_depth_s)
                # The two racks can hold both copies of earlier data, or etcd's quorum.
                cluster.restore(*targets)
            alert.result()
            dump_state = experiment.wait_for_dump()
            wait_until(
                lambda: all(info.state == "capturing" for info in experiment.client.list_slots()),
                "every slot has a working owner",
            )
            cluster.wait_until_healthy()
            experiment.stop_run()
        saves = experiment.read_remaining_saves()
        after_fault = Extremes().add_saves(save for save in saves if save.time >= fault_times[0])
        orphaned = {slot for slot, info in slots.items() if info.server in servers}
        epochs = {slot: slots[slot].epoch for slot in orphaned}
        # Only the run's stream is being saved at both faults.
        run_saves = [save for save in saves if save.stream_code == Stream.REDUCED.code]
        return conclude_trial(experiment, after_fault, pollers, slots, orphaned) | {
            "violations": check_ring_headroom(Extremes().add_saves(saves).min_ring_headroom_s),
            "resume_s": max(compute_resume_time(run_saves, start, epochs, spec.grid_ticks) for start in fault_times),
            "slots_without_both_writers": sum(slots[slot].standby_server in servers for slot in orphaned),
            "fault": f"{FaultKind.POWER_LOSS} {' '.join(targets)}",
            "fault_interval_s": fault_times[1] - fault_times[0],
            "fault_delay_s": fault_delay_s,
            "has_control_plane": has_control_plane,
            "dump_state": dump_state,
        }
