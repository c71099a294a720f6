"""No wait in the lease reconciler can stop the grants for good."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.store import Transaction
from runctl.model.spec import FIRST_CELL
from runctl.model.timing import derive_timing
from tests.simulation.scenario import run_script


@pytest.mark.parametrize("heartbeats_before_expiry", [0.25, 0.5, 0.75, 1.0])
def test_server_that_is_removed_as_it_expires_loses_its_slots(heartbeats_before_expiry):
    async def play_script(cluster, operator):
        timing, owner = derive_timing(cluster.spec), cluster.read_slot_record(1).owner
        cluster.processes[owner.node].is_paused = True
        await asyncio.sleep(timing.failure_timeout_s - (heartbeats_before_expiry + 0.5) * timing.heartbeat_interval_s)
        servers = tuple(server for server in cluster.spec.servers if server != cluster.nodes[owner.node].server)
        for spec in (replace(cluster.spec, generation=2), replace(cluster.spec, generation=3, servers=servers)):
            cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
            await asyncio.sleep(0.004)
        await asyncio.sleep(2)
        assert cluster.read_slot_record(1).owner not in (owner, None)

    run_script(play_script)


def test_stalled_reconciler_ends_its_term():
    async def play_script(cluster, operator):
        term, owner = cluster.read_term(FIRST_CELL), cluster.read_slot_record(1).owner
        batches = cluster.daemons[term.node].active.store.batches
        batches.submit = lambda *_, **__: cluster.loop.create_future()
        cluster.kill_node(owner.node)
        await asyncio.sleep(45)
        assert cluster.read_term(FIRST_CELL).term > term.term
        assert cluster.read_slot_record(1).owner not in (owner, None)

    run_script(play_script)
