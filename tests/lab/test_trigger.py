"""The example supernova trigger on all 600 slots."""

from runctl.sim.audit.cluster import audit_cluster
from tests.support.trigger import (
    check_burst_during_rack_loss,
    check_every_fragment_was_seen,
    declare_trigger,
    read_trigger_progress,
)

REPLICA_COUNT = 4


def test_burst_as_the_rack_of_the_trigger_loses_power(start_cluster):
    lab = start_cluster("lab", {"dump.duration_s": 5})
    declare_trigger(lab, REPLICA_COUNT)
    initial_progress = read_trigger_progress(lab, REPLICA_COUNT)
    lab.client.start_run()
    check_burst_during_rack_loss(lab, REPLICA_COUNT)
    check_every_fragment_was_seen(lab, REPLICA_COUNT, initial_progress)
    audit = audit_cluster(lab)
    assert (audit.violations, audit.lost_ticks, audit.pending_ticks) == ([], 0, 0)
