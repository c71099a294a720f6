"""The active controller of each kind fails at each step of a start, a stop and a dump, in a cluster of two cells."""

import asyncio
import itertools
from collections import Counter

import pytest

from runctl.etcd.keys import EVENTS, find_key_slot
from runctl.etcd.store import Outcome
from runctl.model.control import PartitionState
from runctl.node.signals import Broadcast
from runctl.protocol.cells import CellSummary
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.storage import Fence
from runctl.runs import transitions
from runctl.runs.tables import CONTROL
from tests.simulation import control_faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.faults import kill_nodes, pause_nodes
from tests.simulation.network import SimulatedConnection
from tests.simulation.scenario import MAX_FAILOVER_AGE_S, run_script, settle_runs, wait_until
from tests.simulation.test_rack_detection import isolate_nodes, list_move_counts
from tests.simulation.virtual_cluster import PARTITION, use_two_cells

# The fault outlasts the command, so a successor must finish it. This is below the timeout that closes a run unsaved.
MAX_COMMAND_DELAY_S = 3.0
FAULTY_CELL = 1


class StepRecorder:
    """Lists the distinct steps of a command. It patches classes, so it needs the forked process of `run_seed`."""

    def __init__(self, cluster):
        self.steps, self.changed = [], Broadcast()
        self._cluster = cluster
        apply_transaction, transmit = cluster.store.apply_transaction, SimulatedConnection._transmit

        def observe_transaction(transaction):
            result = apply_transaction(transaction)
            if result.outcome is Outcome.APPLIED:
                self._observe_commit(transaction.puts, result.revision)
            return result

        def observe_message(connection, kind, call_id, message):
            if connection.process.name in cluster.list_controllers(FAULTY_CELL):
                self._observe_message(message)
            transmit(connection, kind, call_id, message)

        cluster.store.apply_transaction, SimulatedConnection._transmit = observe_transaction, observe_message

    def _observe_commit(self, keys, revision):
        if CONTROL.prefix in keys:
            self._add_step("control", revision)
        if any(self._cluster.spec.cells_by_slot.get(find_key_slot(key)) == FAULTY_CELL for key in keys):
            self._add_step("log")

    def _observe_message(self, message):
        if isinstance(message, ScheduleUpdate):
            self._add_step("schedule", message.schedule.version)
        elif isinstance(message, Fence):
            self._add_step("fence")
        elif isinstance(message, CellSummary):
            for settlement in message.settlements:
                self._add_step("summary", settlement.is_committed)

    def _add_step(self, *step):
        if step not in self.steps:
            self.steps.append(step)
            self.changed.notify()


async def start_run(cluster, operator):
    await operator.commit_change(lambda change: transitions.configure_partition(change, PARTITION))
    await wait_until(lambda: cluster.read_control().get_partition(PARTITION).state is PartitionState.CONFIGURED)
    assert await operator.commit_change(control_faults.start_run) is Outcome.APPLIED
    sequence = cluster.read_control().get_partition(PARTITION).sequence
    await wait_until(lambda: cluster.read_control().get_partition(PARTITION).finished_sequence == sequence)


async def stop_run(cluster, operator):
    await operator.stop_run()
    await wait_until(lambda: not cluster.read_control().runs)


async def take_dump(cluster, operator):
    await operator.send_alert_by_both_paths()
    await wait_until(lambda: not cluster.read_control().dumps)


def count_events(cluster):
    return Counter(event.kind for event in cluster.read_table(EVENTS).values())


def run_command_with_fault(command, event_kind, fail_nodes, cell, step_index):
    """Return the kind of the step at which the fault began, or None if `command` has no step with that index."""

    async def play_script(cluster, operator):
        get_api_servers(cluster)
        if command is start_run:
            await settle_runs(cluster, operator)
            await operator.commit_change(lambda change: transitions.scrap_partition(change, PARTITION))
        await asyncio.sleep(0.5)
        recorder, expected_event_count = StepRecorder(cluster), count_events(cluster)[event_kind] + 1
        timeout_s = MAX_COMMAND_DELAY_S + (cluster.spec.dump.duration_s if command is take_dump else 0)
        task = asyncio.create_task(asyncio.wait_for(command(cluster, operator), timeout_s))
        if await recorder.changed.wait_until(lambda: len(recorder.steps) > step_index, timeout_s):
            cluster.counts["fault_step", recorder.steps[step_index][0]] += 1
            term = cluster.read_term(cell)
            for _ in fail_nodes(cluster, [term.node]):
                await task
                await wait_until(lambda: cluster.read_term(cell) != term)
        await task
        # The deposed controller resumes at the step at which it stopped.
        await asyncio.sleep(0.5)
        assert count_events(cluster)[event_kind] == expected_event_count
        assert not [event for event in cluster.read_table(EVENTS).values() if "pending ticks" in event.message]
        assert not any(list_move_counts(cluster))

    counts = run_script(play_script, max_age_s=MAX_FAILOVER_AGE_S, edit_spec=use_two_cells)
    return next((key[1] for key in counts if key[0] == "fault_step"), None)


@pytest.mark.parametrize("cell", [None, FAULTY_CELL], ids=["run_controller", "cell_controller"])
@pytest.mark.parametrize("fail_nodes", [kill_nodes, pause_nodes, isolate_nodes])
@pytest.mark.parametrize(
    ("command", "event_kind", "expected_steps"),
    [
        pytest.param(start_run, "run_started", {"control", "schedule"}, id="start"),
        pytest.param(stop_run, "run_stopped", {"control", "schedule", "fence", "log", "summary"}, id="stop"),
        pytest.param(take_dump, "dump_ended", {"control", "schedule", "fence", "log", "summary"}, id="dump"),
    ],
)
def test_command_finishes_once_and_loses_nothing(command, event_kind, expected_steps, fail_nodes, cell):
    steps = (run_command_with_fault(command, event_kind, fail_nodes, cell, index) for index in itertools.count())
    assert set(itertools.takewhile(bool, steps)) >= expected_steps
