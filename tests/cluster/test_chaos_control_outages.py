"""A short chaos trial may draw no outage of the control plane, so this one has nothing else."""

import random

from runctl.model.identifiers import NodeKind
from runctl.sim.bench.chaos.schedule import Action, CompoundFault, Scheduler
from runctl.sim.bench.chaos.tolerance import Impact
from runctl.sim.bench.chaos.trial import ChaosTrial, run_chaos_trial
from runctl.sim.bench.trial import TrialSettings
from runctl.sim.profiles import build_profile
from tests.support.progress import LONGER_THAN_RING_S

# The trial alternates between a start and a resume before its outages.
TARGETS = (
    "pause/controller,etcd",
    "pause/controller,etcd",
    "slow-cpu/{run_controller}",
    "slow-cpu/{cell_controller}",
    "slow-cpu/controller",
)


class ControlOutageScheduler(Scheduler):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._targets = list(TARGETS)

    def draw_action(self, current, leader_nodes, _declared_names):
        if current.stops_control or current.unavailable_nodes:
            return None
        [run_controller, cell_controller] = [name for name in leader_nodes if name.startswith(NodeKind.CONTROLLER)]
        target = self._targets.pop(0).format(run_controller=run_controller, cell_controller=cell_controller)
        return Action(CompoundFault.CONTROL_OUTAGE, target, Impact(stops_control=True), LONGER_THAN_RING_S)


class ControlOutageTrial(ChaosTrial):
    scheduler_type = ControlOutageScheduler


def test_runs_that_start_or_resume_just_before_outages_and_starvation_lose_nothing(tmp_path, monkeypatch):
    # No other fault is waiting here, so each outage can wait for its run even on a loaded machine.
    monkeypatch.setattr("runctl.sim.bench.chaos.trial.REOPENING_TIMEOUT_S", 30)
    settings = TrialSettings(
        config=build_profile("small", {"dump.duration_s": 3}),
        parent_directory=tmp_path,
        generator=random.Random(1),
        duration_s=0,
        fault_count=len(TARGETS),
        controller_cpu_percent=None,
        report_progress=print,
    )
    trial = run_chaos_trial(settings, ControlOutageTrial)
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert trial["control_outage_count"] == trial["reopened_run_count"] == len(TARGETS)
