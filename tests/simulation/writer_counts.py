"""Counts what a writer does in each flush interval: its messages, its wake-ups and its core's decisions.

`python -m tests.simulation.writer_counts` prints the counts. They do not depend on the machine.
"""

import asyncio
from collections import Counter
from unittest.mock import patch

from msgspec.structs import replace

from runctl.log.batches import Batch
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec
from runctl.readout.core import planner
from tests.simulation import scenario
from tests.simulation.commands import Operator
from tests.simulation.network import SimulatedConnection, SimulatedNetwork
from tests.simulation.virtual_cluster import use_two_replicas
from tests.simulation.virtual_loop import CURRENT_PROCESS, Handle

RACK_COUNT, WRITER_COUNT, SLOTS_PER_WRITER, SLOT_CAPACITY = 6, 18, 5, 8
PHASE_DURATION_S = 8


def use_lab_proportions(spec):
    """Like `lab`, it has one disk in each rack, and slots with both streams."""
    spec = use_two_replicas(spec)
    servers = [server for server in spec.servers if NodeKind.CONTROLLER in server.roles]
    roles = {f"s{index}": {"roles": (NodeKind.STORAGE,)} for index in range(RACK_COUNT)}
    roles |= {f"r{index}": {"slot_capacity": SLOT_CAPACITY} for index in range(WRITER_COUNT)}
    for name, fields in roles.items():
        servers.append(
            ServerSpec(name=name, host=name, site="site", rack=f"rack{int(name[1:]) % RACK_COUNT}", **fields)
        )
    slots = [replace(spec.slots[1], slot=slot) for slot in range(WRITER_COUNT * SLOTS_PER_WRITER)]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def is_writer(process):
    return process is not None and process.name.startswith(NodeKind.READOUT)


class WriterCounter:
    """It patches modules and classes for good, so it needs the forked process of `run_seed`."""

    def __init__(self, cluster, counts):
        self.phase = "other"
        transmit, send_datagram = SimulatedConnection._transmit, SimulatedNetwork.send_datagram
        create_handle, create_batch, find_candidate = Handle.__init__, Batch.__init__, planner.find_candidate
        wake_times = {}

        def count_message(connection, kind, call_id, message):
            if is_writer(connection.process):
                name = "Probe" if getattr(message, "entries", None) == [] else type(message).__name__
                counts[self.phase, name if message else "Keepalive"] += 1
            transmit(connection, kind, call_id, message)

        def count_datagram(network, addresses, message):
            counts[self.phase, type(message).__name__] += is_writer(CURRENT_PROCESS.get())
            send_datagram(network, addresses, message)

        def count_batch(*arguments):
            counts[self.phase, "batches"] += 1
            create_batch(*arguments)

        def count_group(group, *arguments):
            counts[self.phase, "leading_groups"] += group.capture.is_leading
            return find_candidate(group, *arguments)

        def create_counted_handle(handle, callback, arguments, context):
            def count_wake_up(*arguments):
                # A polled connection wakes no process, and real connections share the timers of their silence checks.
                sender = getattr(callback, "__self__", None)
                is_silent = isinstance(sender, SimulatedConnection) and (
                    sender.peer.is_polled or callback == sender._check_silence
                )
                if not is_silent and cluster.loop.time() - wake_times.get(process, 0.0) > 1e-6:
                    wake_times[process] = cluster.loop.time()
                    counts[self.phase, "wake_ups"] += 1
                callback(*arguments)

            create_handle(handle, callback, arguments, context)
            if is_writer(process := handle.context.get(CURRENT_PROCESS)):
                handle.callback = count_wake_up

        SimulatedConnection._transmit, SimulatedNetwork.send_datagram = count_message, count_datagram
        Handle.__init__, Batch.__init__, planner.find_candidate = create_counted_handle, count_batch, count_group


async def play_phases(cluster, oracle, *_):
    operator, counter = Operator(cluster), WriterCounter(cluster, oracle.counts)

    async def count_phase(phase):
        await asyncio.sleep(4)
        counter.phase = phase
        await asyncio.sleep(PHASE_DURATION_S)
        counter.phase = "other"

    await cluster.boot()
    await scenario.wait_until_capturing(cluster, operator)
    await count_phase("idle")
    await operator.start_run()
    await count_phase("run")
    oracle.counts["flush_count"] = WRITER_COUNT * PHASE_DURATION_S / cluster.spec.flush_interval_s


def run_counted_script(play_script):
    """Return the counts of the `WriterCounter` that `play_script` creates."""

    class CountsOnly:
        def __init__(self, _cluster):
            self.counts = Counter()

    result = scenario.run_seed(
        1,
        is_tolerated=True,
        mutate=patch.multiple(scenario, play_and_check_properties=play_script, Oracle=CountsOnly).start,
        edit_spec=use_lab_proportions,
    )
    assert not result.failure, result.failure
    return result.counts


def count_writer_work():
    """Return, for the phases `idle` and `run`, the mean counts per writer and flush interval."""
    counts = run_counted_script(play_phases)
    flush_count = counts.pop("flush_count")
    return {
        phase: {kind: count / flush_count for (name, kind), count in counts.items() if name == phase and count}
        for phase in ("idle", "run")
    }


if __name__ == "__main__":
    for phase_name, phase_counts in count_writer_work().items():
        print(phase_name, {kind: round(count, 2) for kind, count in sorted(phase_counts.items())})
