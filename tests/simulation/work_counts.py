"""Counts the active controllers' work for each kind of event: messages, log decisions and etcd keys.

The run controller's messages have the prefix `run/`.

`python -m tests.simulation.work_counts SLOT_COUNT` prints the counts, and the CPU time of the controllers' callbacks.
"""

import asyncio
import sys
import time
from collections import Counter
from unittest.mock import patch

from runctl.etcd.keys import EXTENTS, SLOTS
from runctl.slot_control.logs import reconciler as logs
from tests.simulation import faults, scenario
from tests.simulation.commands import Operator
from tests.simulation.network import SimulatedConnection
from tests.simulation.virtual_cluster import scale_spec, use_two_replicas
from tests.simulation.virtual_loop import CURRENT_PROCESS, Handle


def is_controller(process):
    return process is not None and process.name.startswith("controller")


class WorkCounter:
    """It patches modules and classes for good, so it needs the forked process of `run_seed`."""

    def __init__(self, cluster, counts):
        self.event = "boot"
        decide_slot, transmit = logs.decide_slot, SimulatedConnection._transmit
        apply_transaction, create_handle = cluster.store.apply_transaction, Handle.__init__

        def count_decision(*arguments):
            counts[self.event, "decisions"] += 1
            return decide_slot(*arguments)

        def count_message(connection, kind, call_id, message):
            processes = connection.process, connection.peer.process
            if message is not None and any(map(is_controller, processes)):
                is_run_controller = any(process.name in cluster.list_controllers(None) for process in processes)
                counts[self.event, ("run/" if is_run_controller else "") + type(message).__name__] += 1
            transmit(connection, kind, call_id, message)

        def count_keys(transaction):
            for key in [*transaction.puts, *transaction.deletes]:
                counts[self.event, "slot_keys"] += key.startswith(SLOTS.prefix)
                counts[self.event, "extent_keys"] += key.startswith(EXTENTS.prefix)
            return apply_transaction(transaction)

        def create_timed_handle(handle, callback, arguments, context):
            def time_callback(*arguments):
                start_time = time.thread_time()
                callback(*arguments)
                counts[self.event, "cpu_s"] += time.thread_time() - start_time

            create_handle(handle, callback, arguments, context)
            if is_controller(handle.context.get(CURRENT_PROCESS)):
                handle.callback = time_callback

        logs.decide_slot, SimulatedConnection._transmit = count_decision, count_message
        cluster.store.apply_transaction, Handle.__init__ = count_keys, create_timed_handle


async def play_events(cluster, oracle, *_):
    """With up to 48 slots, no periodic commit is due before the steady minute."""
    operator, counter = Operator(cluster), WorkCounter(cluster, oracle.counts)
    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    await asyncio.sleep(1)
    counter.event = "idle"
    await asyncio.sleep(4)
    counter.event = "start"
    await operator.start_run()
    await asyncio.sleep(4)
    counter.event = "stop"
    await operator.stop_run()
    await asyncio.sleep(8)
    counter.event = "dump"
    await operator.send_alert()
    await asyncio.sleep(14)
    counter.event = "second_start"
    await operator.start_run()
    await asyncio.sleep(4)
    counter.event = "steady_minute"
    await asyncio.sleep(60)
    counter.event = "owner_exit"
    owner = cluster.read_slot_record(1).owner.node
    for _ in faults.kill_nodes(cluster, [owner]):
        cluster.report_exit(owner)
        await asyncio.sleep(4)


def count_work(slot_count, play_script=play_events, edit_spec=lambda spec: spec):
    """Return the counts by event and kind of work, on three readout processes and four storage nodes."""

    class CountsOnly:
        def __init__(self, _cluster):
            self.counts = Counter()

    result = scenario.run_seed(
        1,
        is_tolerated=True,
        mutate=patch.multiple(scenario, play_and_check_properties=play_script, Oracle=CountsOnly).start,
        edit_spec=lambda spec: edit_spec(scale_spec(use_two_replicas(spec), slot_count, slot_count)),
    )
    assert not result.failure, result.failure
    return result.counts


if __name__ == "__main__":
    all_counts = count_work(int(sys.argv[1]))
    for event_name in dict.fromkeys(event for event, _ in all_counts):
        print(event_name, {kind: round(count, 2) for (event, kind), count in all_counts.items() if event == event_name})
