"""An `apply` renames a rack that a rolling restart has not reached yet."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import RESTART
from runctl.maintenance.run.rolling_restart import RestartReconciler
from tests.unit.api.test_store_backup import read_table

MAX_STEP_COUNT = 200


async def finish_restart(record, spec):
    """No agent is reachable, so the returned record lists each server that the restart has visited as skipped."""
    agents = MagicMock(replicas={}, is_reachable=lambda _: False)
    store, network, hazards, membership = MagicMock(), MagicMock(), MagicMock(), MagicMock()
    membership.spec = spec
    reconciler = RestartReconciler(store, membership, AsyncMock(), None, network, hazards, None, agents, None)
    reconciler._find_blocker = AsyncMock(return_value=None)
    for _ in range(MAX_STEP_COUNT):
        if (record := await reconciler._advance_restart(record)).state != "running":
            return record
    raise AssertionError(f"{record} has not ended after {MAX_STEP_COUNT} steps")


@pytest.mark.xfail(
    reason="the restart's record lists rack names, and a name without servers counts as done",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match=r"^the restart has finished without servers \['s3'\]"),
)
def test_rolling_restart_does_not_omit_a_renamed_rack(api):
    api.client.start_rolling_restart()
    with suppress(CommandRefusedError):
        api.apply_edit(lambda config: config["sites"][0]["racks"][-1].update(name="r3-east"))
    [record], [spec] = read_table(api, RESTART), read_table(api, SPEC)
    record = asyncio.run(finish_restart(record, spec))
    omitted_servers = sorted(spec.servers_by_name.keys() - set(record.skipped_servers))
    assert record.state == "failed" or not omitted_servers, (
        f"the restart has finished without servers {omitted_servers}"
    )
