import random
from collections import deque
from itertools import permutations

import pytest

from runctl.api.schemas.runs import GapInfo
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds, to_ticks
from runctl.sim.bench.chaos.monitor import Execution, ObservedMove
from runctl.sim.bench.chaos.resources import Usage, iterate_trends
from runctl.sim.bench.chaos.schedule import Action, CompoundFault, OperatorCommand, RackFault, Scheduler
from runctl.sim.bench.chaos.tolerance import Impact, combine_impacts, iterate_exceeded_limits
from runctl.sim.faults import FaultKind, build_fault
from runctl.sim.processes import SimulatedProcess
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document

SPECS = {name: validate_document(build_profile(name))[0] for name in ("small", "lab")}
TWO_CELL_SPEC = validate_document(build_profile("two-cells"))[0]
KINDS = [*FaultKind, *CompoundFault, *OperatorCommand]
RACK_READOUTS = "readout-r1-s1-0 readout-r1-s2-0 readout-r1-s3-0"


@pytest.mark.parametrize(
    ("profile", "field", "current", "added", "expected"),
    [
        ("small", "unavailable_nodes", "etcd-r1-s3", "etcd-r1-s3", []),
        ("small", "unavailable_nodes", "etcd-r1-s3", "etcd-r2-s3", ["etcd availability"]),
        ("lab", "unavailable_nodes", "etcd-r1-s3", "etcd-r2-s3", []),
        (
            "lab",
            "unavailable_nodes",
            "controller-r1-s1 controller-r2-s1",
            "controller-r3-s1",
            ["controller availability"],
        ),
        ("small", "unavailable_nodes", RACK_READOUTS, "readout-r2-s1-0", []),
        ("small", "unavailable_nodes", RACK_READOUTS, "readout-r2-s1-0 readout-r3-s1-0", ["readout availability"]),
        ("small", "damaged_nodes", "storage-r1-s1", "storage-r1-s2 archiver-surface-s1", []),
        ("small", "damaged_nodes", "storage-r1-s1", "storage-r2-s1", ["storage copies"]),
        ("small", "damaged_nodes", "archiver-surface-s1", "archiver-surface-s2", ["archiver copies"]),
    ],
)
def test_tolerance_limits(profile, field, current, added, expected):
    impacts = (Impact(**{field: frozenset(names.split())}) for names in (current, added))
    assert list(iterate_exceeded_limits(SPECS[profile], *impacts)) == expected


@pytest.mark.parametrize("field", ["unavailable_nodes", "unreplaced_nodes"])
@pytest.mark.parametrize(
    ("node", "expected"),
    [("storage-r1-s2", []), ("agent-surface-s1", []), ("storage-r2-s1", ["standbys"]), ("agent-r2-s3", ["standbys"])],
)
def test_control_outage_may_overlap_the_failures_of_one_rack(field, node, expected):
    rack = Impact(**{field: frozenset(RACK_READOUTS.split())})
    for first, second in permutations([Impact(stops_control=True), Impact(frozenset([node]))]):
        assert list(iterate_exceeded_limits(SPECS["small"], combine_impacts(rack, first), second)) == expected


@pytest.mark.parametrize(
    ("action", "move_time", "expected"),
    [
        (Action(FaultKind.PAUSE, "process/readout-r1-s1-0", Impact(frozenset(["readout-r1-s1-0"]))), 103, True),
        (Action(FaultKind.PAUSE, "process/readout-r1-s1-0", Impact(frozenset(["readout-r1-s1-0"]))), 120, False),
        (Action(FaultKind.PAUSE, "process/readout-r2-s1-0", Impact(frozenset(["readout-r2-s1-0"]))), 103, False),
        (Action(CompoundFault.CONTROL_OUTAGE, "pause/controller", Impact(stops_control=True)), 103, False),
        (Action(OperatorCommand.MOVE, "slots/0,5"), 101, True),
        (Action(OperatorCommand.MOVE, "slots/5"), 101, False),
    ],
)
def test_only_a_fault_of_the_owner_or_a_command_explains_a_move(action, move_time, expected):
    move = ObservedMove(0, "r1-s1", move_time, move_time + 0.2)
    assert Execution(action, start_time=100, end_time=102).explains_move(move, SPECS["small"]) == expected


@pytest.mark.parametrize(
    ("kind", "node", "move_time", "expected"),
    [
        (FaultKind.POWER_LOSS, "readout-r1-s1-0", 122, True),
        (FaultKind.POWER_LOSS, "readout-r1-s1-0", 124, False),
        (FaultKind.PAUSE, "readout-r1-s1-0", 114, False),
        (FaultKind.KILL, "storage-r1-s1", 114, False),
    ],
)
def test_control_outage_postpones_only_the_move_of_a_restarted_owner(kind, node, move_time, expected):
    fault = Execution(Action(kind, "server/r1-s1", Impact(frozenset([node]))), 100, 102)
    outage = Execution(Action(CompoundFault.CONTROL_OUTAGE, "pause/etcd", Impact(stops_control=True)), 101, 113)
    move = ObservedMove(0, "r1-s1", move_time, move_time + 0.2)
    assert fault.explains_move(move, SPECS["small"], [fault, outage]) == expected


@pytest.mark.parametrize(("cell", "expected"), [(0, True), (1, False), (None, False)])
def test_only_an_outage_of_the_slots_own_controllers_postpones_its_move(cell, expected):
    fault = Execution(Action(FaultKind.POWER_LOSS, "server/r1-s1", Impact(frozenset(["readout-r1-s1-0"]))), 100, 102)
    target = "pause/" + ",".join(node.name for node in TWO_CELL_SPEC.list_controllers(cell))
    outage = Execution(Action(CompoundFault.GROUP_OUTAGE, target, Impact(stops_control=True)), 101, 113)
    assert fault.explains_move(ObservedMove(0, "r1-s1", 122, 122.2), TWO_CELL_SPEC, [fault, outage]) == expected


@pytest.mark.parametrize("kind", [NodeKind.READOUT, NodeKind.STORAGE])
def test_cell_may_be_exhausted_only_while_it_can_borrow(kind):
    names = [node.name for node in TWO_CELL_SPEC.list_nodes(kind) if TWO_CELL_SPEC.find_node_cell(node) == 0]
    exhaustion, outage = Impact(frozenset(names[1:])), Impact(stops_control=True)
    assert list(iterate_exceeded_limits(TWO_CELL_SPEC, Impact(), exhaustion)) == []
    for first, second in permutations([exhaustion, outage]):
        assert list(iterate_exceeded_limits(TWO_CELL_SPEC, first, second)) == ["standbys"]


def test_9_of_13_control_outages_are_total():
    scheduler = Scheduler(TWO_CELL_SPEC, random.Random(1), [CompoundFault.CONTROL_OUTAGE, FaultKind.NETWORK_PARTITION])
    leaders = [TWO_CELL_SPEC.list_controllers(cell)[0].name for cell in (None, 0, 1)]
    actions = [scheduler.draw_action(Impact(), leaders, []) for _ in range(2000)]
    targets = [action.target for action in actions if action and action.impact.stops_control]
    total_count = sum(not target.startswith("slow-cpu") and "-" not in target.partition("/")[2] for target in targets)
    assert total_count / len(targets) == pytest.approx(9 / 13, abs=0.05)


@pytest.mark.parametrize(
    ("kind", "rack_count"), [(RackFault.TWO_RACK_OUTAGE, 2), (RackFault.POWER_CYCLES, 3), (RackFault.RESTART_WAVE, 4)]
)
def test_rack_fault_waits_for_a_recovered_cluster_that_survives_two_racks(kind, rack_count):
    scheduler = Scheduler(validate_document(build_profile("six-racks"))[0], random.Random(1), [kind])
    assert scheduler.draw_action(Impact(unreplaced_nodes=frozenset({"storage-r1-s1"})), [], []) is None
    assert scheduler.draw_action(Impact(needs_rebalance=True), [], []).kind is OperatorCommand.REBALANCE
    action = scheduler.draw_action(Impact(), [], [])
    assert (action.kind, len(set(action.target.removeprefix("racks/").split(",")))) == (kind, rack_count)
    assert action.impact.stops_control and action.impact.unavailable_nodes.isdisjoint(scheduler.long_lived_nodes)


def draw_actions(spec, seed):
    """Each action's impact lasts for the next five draws."""
    scheduler = Scheduler(spec, random.Random(seed), KINDS)
    impacts = deque(maxlen=5)
    for _ in range(100):
        current = combine_impacts(*impacts)
        action = scheduler.draw_action(current, ["controller-r1-s1", "etcd-r2-s3"], ["trigger-0"])
        impacts.append(action.impact if action else Impact())
        if action:
            assert list(iterate_exceeded_limits(spec, current, action.impact)) == []
            if action.kind is FaultKind.SNAPSHOT_DISK:
                scheduler.snapshot_targets.append(action.target)
            yield action


@pytest.mark.parametrize("profile", SPECS)
def test_schedule_is_reproducible_and_has_every_kind(profile):
    actions = list(draw_actions(SPECS[profile], seed=1))
    assert list(map(str, actions)) == list(map(str, draw_actions(SPECS[profile], seed=1)))
    assert {action.kind for action in actions} == set(KINDS)
    for action in actions:
        if isinstance(action.kind, FaultKind):
            build_fault(action.kind, [action.target], action.options)


@pytest.mark.parametrize(
    ("kind", "slot", "reason", "start_s", "end_s", "expected"),
    [
        (FaultKind.FRONTEND_DOWN, 0, "frontend_down", 95, 102.5, True),
        (FaultKind.FRONTEND_DOWN, 0, "ring_overrun", 100, 102, False),
        (FaultKind.FRONTEND_DOWN, 0, "cause_unknown", 100, 102, False),
        (FaultKind.FRONTEND_DOWN, 23, "frontend_down", 100, 102, False),
        (FaultKind.FRONTEND_DOWN, 0, "frontend_down", 85, 102, False),
        (FaultKind.FRONTEND_DOWN, 0, "frontend_down", 100, 120, False),
        (FaultKind.FRONTEND_LINK_DOWN, 0, "frontend_down", 100, 102, True),
        (FaultKind.FRONTEND_LINK_DOWN, 0, "frontend_down", 99, 102, False),
        (FaultKind.FRONTEND_LINK_DOWN, 1, "frontend_down", 100, 102, False),
        (FaultKind.FRONTEND_CLOCK, 0, "frontend_down", 100, 102, False),
        (FaultKind.PAUSE, 0, "frontend_down", 100, 102, False),
    ],
)
def test_only_a_halted_frontend_or_a_dead_link_explains_a_loss(kind, slot, reason, start_s, end_s, expected):
    execution = Execution(Action(kind, "module/m1", options={"slots": [0]}), start_time=100, end_time=102)
    ticks = {"start_tick": to_ticks(start_s), "end_tick": to_ticks(end_s)}
    gap = GapInfo(slot=slot, stream="raw", reason=reason, is_open=False, **ticks)
    assert execution.explains_loss(gap, SPECS["small"], to_seconds) == expected


@pytest.mark.parametrize(
    ("node_kind", "start_time", "expected"),
    [("readout", 101, True), ("readout", 80, False), ("readout", 110, False), ("storage", 101, False)],
)
def test_loss_of_a_halted_frontend_is_cause_unknown_only_beside_a_failed_witness(node_kind, start_time, expected):
    spec = SPECS["small"]
    name = spec.list_nodes(NodeKind(node_kind))[0].name
    other = Execution(Action(FaultKind.PAUSE, f"process/{name}", Impact(frozenset([name]))), start_time, start_time + 2)
    execution = Execution(Action(FaultKind.FRONTEND_DOWN, "module/m1"), start_time=100, end_time=102)
    ticks = {"start_tick": to_ticks(100), "end_tick": to_ticks(102)}
    gap = GapInfo(slot=0, stream="raw", reason="cause_unknown", is_open=False, **ticks)
    assert execution.explains_loss(gap, spec, to_seconds, [execution, other]) == expected


@pytest.mark.parametrize(
    ("get_usage", "is_flat"),
    [
        (lambda index: Usage(10**8 + index * 2**21, 20), False),
        (lambda index: Usage(10**8, 20 + index), False),
        (lambda index: Usage(10**9, 500) if index % 10 > 6 else Usage(10**8, 20), True),
        (lambda index: Usage(10**7 * min(index, 20), 20), True),
    ],
    ids=["memory-leak", "file-leak", "bursts", "warm-up"],
)
def test_trend_detects_only_leaks(get_usage, is_flat):
    process = SimulatedProcess(pid=1, name="storage-r1-s1", kind="storage", server="r1-s1", rack="r1")
    [trend] = iterate_trends({process: list(map(get_usage, range(100)))})
    assert trend.is_flat == is_flat


@pytest.mark.parametrize(
    ("get_usage", "warm_up_count", "is_flat"),
    [
        (lambda index: Usage(2**23 * min(index, 60), 20), 60, True),
        (lambda index: Usage(2**23 * index, 20), 100, True),
        (lambda index: Usage(2**23 * index, 20), 60, False),
        (lambda index: Usage(10**8, 20 + index), 100, False),
    ],
    ids=["plateau", "before-plateau", "leak-after-plateau", "file-leak-before-plateau"],
)
def test_memory_of_etcd_is_judged_after_its_plateau(get_usage, warm_up_count, is_flat):
    process = SimulatedProcess(pid=1, name="etcd-r1-s3", kind="etcd", server="r1-s3", rack="r1")
    [trend] = iterate_trends({process: list(map(get_usage, range(100)))}, {process: warm_up_count})
    assert trend.is_flat == is_flat
