"""API servers refuse a replica that has no record only if REPLICA_EPOCH is at least its epoch."""

from runctl.etcd.process_tables import REPLICA_EPOCH
from runctl.etcd.store import Transaction
from runctl.model.processes import EPOCHS_PER_TERM
from tests.simulation.health_checks import restart_active_controllers, run_health_script
from tests.simulation.scenario import wait_until


def test_controller_on_a_store_of_0_3_0_covers_the_replica_epochs_of_earlier_terms():
    async def play_script(cluster, _operator):
        highest_epoch = (cluster.read_term(None).term + 1) * EPOCHS_PER_TERM - 1
        # Release 0.3.0 removed replicas without writing the key.
        cluster.store.apply_transaction(Transaction({}, {}, [REPLICA_EPOCH.prefix]))
        restart_active_controllers(cluster)
        await wait_until(lambda: cluster.read_table(REPLICA_EPOCH), 30)
        assert cluster.read_table(REPLICA_EPOCH)[REPLICA_EPOCH.prefix] >= highest_epoch

    run_health_script(play_script)
