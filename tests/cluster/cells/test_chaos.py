import random
from dataclasses import replace

from runctl.sim.bench.chaos.schedule import Scheduler
from runctl.sim.bench.chaos.trial import ChaosTrial, run_chaos_trial
from runctl.sim.bench.trial import TrialSettings
from runctl.sim.faults import FaultKind
from runctl.sim.profiles import build_profile
from tests.support.cli import run_cli_json
from tests.support.progress import LONGER_THAN_RING_S

# Cell 0 needs four of its eight servers. These five have no role in the control plane.
EXHAUSTING_SERVERS = ("r2-s1", "r4-s1", "r6-s1", "r7-s1", "r8-s1")


class CellExhaustionScheduler(Scheduler):
    """Random faults seldom exhaust one cell while the other has room. These must pass the same tolerance check."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._servers = list(EXHAUSTING_SERVERS)

    def draw_action(self, current, _leader_nodes, _declared_names):
        action = self._build_action(FaultKind.POWER_LOSS, f"server/{self._servers[0]}")
        if not self._is_allowed(action, current):
            return None
        del self._servers[0]
        return replace(action, duration_s=2 * LONGER_THAN_RING_S)


class CellExhaustionTrial(ChaosTrial):
    scheduler_type = CellExhaustionScheduler


def test_short_chaos_run_on_two_cells_breaks_no_promise(tmp_path):
    arguments = ("bench", "chaos", "--profile", "two-cells", "--faults", 25, "--seed", 1, "--directory", tmp_path)
    [trial] = run_cli_json(None, *arguments, timeout_s=500)["trials"]
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert (trial["fault_count"], trial["healthy_moves"]) == (25, 0)


def test_cell_that_chaos_exhausts_borrows_capacity_and_breaks_no_promise(tmp_path):
    settings = TrialSettings(
        config=build_profile("two-cells", {"dump.duration_s": 3}),
        parent_directory=tmp_path,
        generator=random.Random(1),
        duration_s=0,
        fault_count=len(EXHAUSTING_SERVERS),
        controller_cpu_percent=None,
        report_progress=print,
    )
    trial = run_chaos_trial(settings, CellExhaustionTrial)
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert trial["max_concurrent_fault_count"] == len(EXHAUSTING_SERVERS)
    assert trial["loan_count"] > 0
