"""The supernova live time of a trigger that is not declared as `required`."""

from unittest.mock import MagicMock

import pytest

from runctl.config import load_config
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
from runctl.process_control.trigger_readiness import TriggerReadiness
from runctl.protocol.processes import ProcessState, ProcessStatus
from tests.support.api_server import CONFIG_TEXT
from tests.unit.process_control.test_trigger_readiness import LIVE_CHECKPOINT


@pytest.mark.xfail(
    reason="only required followers count",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the time counts as live"),
)
def test_follower_that_may_send_alerts_causes_dead_time_while_it_is_down():
    store, membership, agents, followers = (MagicMock() for _ in range(4))
    store.control.muted_sources, store.control.runs, store.control.partitions = (), {}, {}
    membership.spec = load_config(CONFIG_TEXT.replace("replicas: 12", "api_role: operator"))
    followers.checkpoints.values = {CHECKPOINTS.build_key("dqm", 0): LIVE_CHECKPOINT}
    followers.find_processed_tick.return_value = to_ticks(40)
    agents.get_daemon_status.return_value = MagicMock(state=ProcessState.RUNNING)
    agents.get_replica_status.return_value = ProcessStatus(
        name="dqm-0", kind=NodeKind.DECLARED, server="s1", state=ProcessState.BACKOFF
    )
    summary = TriggerReadiness(store, membership, agents, followers).build_summary(to_ticks(100))
    assert "follower_absent" in [finding.state for finding in summary.findings], "the time counts as live"
