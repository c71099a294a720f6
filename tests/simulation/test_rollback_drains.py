"""The drains of a store that is recovered."""

import pytest

from runctl.etcd.keys import DIRECTIVES, RECOVERY
from runctl.etcd.store import Transaction
from runctl.model.leases import SKIPPED_EPOCH_COUNT
from runctl.runs.restoration import RESTORE_EVIDENCE
from tests.simulation import scenario
from tests.simulation.commands import Operator, update_directives
from tests.simulation.test_store_rollback import read_epochs, roll_back_store


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_only_a_rollback_cancels_the_stored_drains(monkeypatch, is_rolled_back):
    async def play_recovery(cluster, oracle, _faults, _is_tolerated):
        operator = Operator(cluster)
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        update_directives(cluster, draining_servers=("r0",))
        snapshot, epoch = cluster.store.take_snapshot(), max(read_epochs(cluster))
        await operator.start_run()
        await scenario.wait_until_capturing(cluster, operator)
        if is_rolled_back:
            update_directives(cluster, draining_servers=())
            roll_back_store(cluster, oracle, snapshot)
        else:
            oracle.is_store_rolled_back = True
            cluster.store.apply_transaction(Transaction({}, {RECOVERY.prefix: RECOVERY.encode(RESTORE_EVIDENCE)}))
        await scenario.wait_until(lambda: min(read_epochs(cluster)) > epoch + SKIPPED_EPOCH_COUNT // 10, 30)
        directives = cluster.read_table(DIRECTIVES)[DIRECTIVES.prefix]
        assert directives.draining_servers == (() if is_rolled_back else ("r0",))

    monkeypatch.setattr(scenario, "play_scenario", play_recovery)
    result = scenario.run_seed(1, is_tolerated=False)
    assert not result.failure, result.failure
