"""The controller's work for each kind of event stays within a budget. Counts do not depend on the machine."""

from tests.simulation.work_counts import count_work

SLOT_COUNT = 12
# Per slot: log decisions, writes of its record, and writes of its extents. A log with a look-back needs a second write,
# when the hole before its window has left the ring. That applies to every dump, and to a third of the slots' runs.
SLOT_BUDGETS = {
    "idle": (0, 0, 0),
    "start": (0, 0, 0),
    "stop": (3.5, 4 / 3, 1),
    "dump": (4.5, 2, 1),
    "steady_minute": (3, 1.5, 1.5),
    "owner_exit": (3, 3, 1.5),
}
# Each of the three writers gets a schedule twice for a stop or a dump, and each storage node a few batches of fences.
MESSAGE_BUDGETS = {
    "idle": {"ScheduleUpdate": 0, "Assignment": 0, "Fence": 0, "ReportProgress": 51},
    "start": {"ScheduleUpdate": 3, "Assignment": 0, "Fence": 0, "ReportProgress": 57},
    "stop": {"ScheduleUpdate": 6, "Assignment": 6, "Fence": 32, "ReportProgress": 105},
    "dump": {"ScheduleUpdate": 6, "Assignment": 6, "Fence": 32, "ReportProgress": 183},
}
# Each of the ten agents gets each schedule once. The cell sends eight summaries per second, and two for a settlement.
RUN_CONTROLLER_BUDGETS = {
    "idle": {"run/ScheduleUpdate": 0, "run/CellSummary": 32},
    "start": {"run/ScheduleUpdate": 10, "run/CellSummary": 32},
    "stop": {"run/ScheduleUpdate": 20, "run/CellSummary": 66},
    "dump": {"run/ScheduleUpdate": 20, "run/CellSummary": 114},
}


def test_each_event_stays_within_its_budget():
    counts = count_work(SLOT_COUNT)
    assert counts["stop", "slot_keys"] >= SLOT_COUNT
    for event, budgets in SLOT_BUDGETS.items():
        for kind, budget in zip(("decisions", "slot_keys", "extent_keys"), budgets, strict=True):
            assert counts[event, kind] <= budget * SLOT_COUNT, (event, kind)
    for event, budgets in (*MESSAGE_BUDGETS.items(), *RUN_CONTROLLER_BUDGETS.items()):
        for kind, budget in budgets.items():
            assert counts[event, kind] <= budget, (event, kind)
