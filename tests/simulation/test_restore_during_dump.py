"""The recovery that a restore requests, while a dump is in progress."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import RECOVERY, SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.store import Transaction
from runctl.model.spec import DumpSpec, ProcessSpec
from runctl.process_control.agents import AgentTable
from runctl.runs.restoration import RESTORE_EVIDENCE
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import wait_until
from tests.simulation.test_lookback import read_last_dump


@pytest.mark.xfail(
    reason="every recovery deletes the records of all replicas",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the replica is replaced during the dump"),
)
def test_required_process_keeps_its_replica_until_the_dump_ends(monkeypatch):
    """An agent restarts a replica whose record changes."""

    async def play_script(cluster, operator):
        spec, process = cluster.read_table(SPEC)[SPEC.prefix], ProcessSpec(name="dqm", command=("dqm",), required=True)
        spec = replace(spec, generation=spec.generation + 1, processes=(process,))
        cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
        await wait_until(lambda: cluster.read_table(REPLICAS))
        await asyncio.sleep(2)
        expected = cluster.read_table(REPLICAS)
        await operator.send_alert()
        cluster.store.apply_transaction(Transaction({}, {RECOVERY.prefix: RECOVERY.encode(RESTORE_EVIDENCE)}))
        await asyncio.sleep(10)
        assert cluster.get_present_tick() < read_last_dump(cluster).stop_tick
        assert cluster.read_table(REPLICAS) == expected, "the replica is replaced during the dump"

    # A simulated agent runs no declared process, and reports none.
    monkeypatch.setattr(AgentTable, "has_reported", AgentTable.is_reachable)
    run_health_script(
        play_script, edit_spec=lambda spec: replace(spec, dump=DumpSpec(pretrigger_s=1.0, duration_s=30.0))
    )
