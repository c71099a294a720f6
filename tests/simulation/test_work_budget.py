"""The controller's work for each kind of event stays within a budget. Counts do not depend on the machine."""

import asyncio

from runctl.etcd.keys import EXTENTS
from runctl.runs import transitions
from runctl.slot_control.logs.sweeps import STEP_INTERVAL_S
from tests.simulation import control_faults, scenario
from tests.simulation.alert_path import get_api_servers
from tests.simulation.commands import Operator
from tests.simulation.virtual_cluster import PARTITION, add_archivers
from tests.simulation.work_counts import WorkCounter, count_work
from tests.simulation.writer_counts import SLOTS_PER_WRITER, WRITER_COUNT, WriterCounter, run_counted_script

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
# The event `start` lasts 4 s and the command's own duration.
RUN_CONTROLLER_BUDGETS = {
    "idle": {"run/ScheduleUpdate": 0, "run/CellSummary": 32},
    "start": {"run/ScheduleUpdate": 10, "run/CellSummary": 33},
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


def test_start_sends_the_schedule_only_to_the_writers_of_each_confirmed_slot():
    async def play_start(cluster, oracle, *_):
        counter = WriterCounter(cluster, oracle.counts)
        await cluster.boot()
        api_server = get_api_servers(cluster)[0]
        await scenario.wait_until_capturing(cluster, Operator(cluster))
        assert await api_server.commit_change(lambda change: transitions.configure_partition(change, PARTITION))
        await asyncio.sleep(4)
        counter.phase = "start"
        assert await api_server.commit_change(control_faults.start_run)
        await asyncio.sleep(3)
        oracle.counts["peer_count"] = len(
            {
                (record.owner.node, lease.writer.node)
                for record in map(cluster.read_slot_record, range(WRITER_COUNT * SLOTS_PER_WRITER))
                for lease in record.list_valid_leases()
                if lease.writer != record.owner
            }
        )

    counts = run_counted_script(play_start)
    assert counts["start", "ShareWindows"] == counts["peer_count"]
    assert counts["start", "ShareSchedule"] == counts["start", "CheckEpochs"] == 5 * WRITER_COUNT
    assert counts["start", "PeerReport"] <= 30 * WRITER_COUNT
    assert counts["start", "ShareLeases"] == counts["start", "MarksReport"] == 0


def test_trim_of_all_slots_is_committed_in_steps(monkeypatch):
    async def play_trim(cluster, oracle, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        await asyncio.sleep(0.2)
        await operator.stop_run()
        extents = cluster.get_active_term(0).slots.extents
        await scenario.wait_until(lambda: not cluster.read_control().runs)
        while any(extents.list_values(slot.slot, stream) for slot in cluster.spec.slots for stream in slot.streams):
            oracle.counts[len(cluster.read_table(EXTENTS))] += 1
            await asyncio.sleep(STEP_INTERVAL_S / 2)

    monkeypatch.setattr("runctl.slot_control.logs.sweeps.STEP_SLOT_COUNT", 1)
    assert len(count_work(SLOT_COUNT, play_trim, add_archivers)) == SLOT_COUNT


def test_runs_in_quick_succession_share_their_commits_and_all_settle(monkeypatch):
    run_count = 20

    async def play_runs(cluster, oracle, *_):
        operator, counter = Operator(cluster), WorkCounter(cluster, oracle.counts)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        counter.event = "runs"
        for _ in range(run_count):
            await operator.start_run()
            await asyncio.sleep(0.2)
            await operator.stop_run()
            await scenario.wait_until(lambda: cluster.read_control().get_partition(PARTITION).run_number is None)
        await scenario.wait_until(lambda: not cluster.read_control().runs)

    # A sweep then takes as many steps as with 288 slots.
    monkeypatch.setattr("runctl.slot_control.logs.sweeps.STEP_SLOT_COUNT", 1)
    counts = count_work(SLOT_COUNT, play_runs)
    assert SLOT_COUNT <= counts["runs", "slot_keys"] <= SLOT_COUNT * run_count / 2
