"""Which agent's unfinished rollouts a recovery writes back."""

import asyncio
from types import SimpleNamespace

import pytest

from runctl.etcd.process_tables import ROLLOUTS
from runctl.model.processes import RolloutRecord
from runctl.model.spec import ClusterSpec
from runctl.protocol.processes import UnfinishedRollouts
from runctl.recovery.run.processes import ProcessRecovery


@pytest.mark.parametrize(("applied_time", "is_restored"), [(100.0, False), (200.0, True)])
def test_higher_version_counts_only_without_a_later_apply(applied_time, is_restored):
    replies = {
        "present": UnfinishedRollouts(version=1, spec_applied_time=200.0),
        "returning": UnfinishedRollouts(9, {"trigger": RolloutRecord()}, applied_time),
    }

    async def call_member(name, *_):
        return replies[name]

    store = SimpleNamespace(mirror=SimpleNamespace(get_view=lambda _: SimpleNamespace(values={}, get=lambda: None)))
    recovery = ProcessRecovery(store, SimpleNamespace(call_member=call_member), None, lambda: ClusterSpec(name="test"))
    asyncio.run(recovery.fetch_rollouts([SimpleNamespace(node=SimpleNamespace(name=name)) for name in replies], 1))
    assert (ROLLOUTS.build_key("trigger") in recovery.build_transaction(0).puts) is is_restored
