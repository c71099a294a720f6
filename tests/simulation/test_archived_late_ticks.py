"""A late alert requests ticks that an archive file already has as a gap record."""

import asyncio

import pytest

from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.keys import LOSSES
from runctl.model.gaps import GapReason
from runctl.model.identifiers import Stream
from tests.simulation.archive_oracle import read_records
from tests.simulation.scenario import wait_until
from tests.simulation.test_first_dump_files import FIRST_FILE_TIMEOUT_S, list_dump_files, run_archived_script
from tests.simulation.test_lookback import SLOT, read_last_dump


def read_archived_reasons(cluster, tick):
    names = {file.name for file in cluster.read_table(CATALOGUE).values()}
    return {
        reason
        for disk in cluster.archive_disks.values()
        for file, path in disk.read_durable_copies().items()
        if file.name in names
        for start_tick, end_tick, reason in read_records(file, path)[SLOT, Stream.RAW]
        if start_tick <= tick < end_tick
    }


@pytest.mark.xfail(
    reason="the file is written while a late alert can still reach its ticks, and is immutable",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the file calls a lost tick not_requested"),
)
def test_file_does_not_call_a_tick_of_a_dump_not_requested():
    async def play_script(cluster, operator):
        await operator.send_alert()
        await asyncio.sleep(FIRST_FILE_TIMEOUT_S)
        await operator.send_alert(trigger_age_s=12)
        tick = read_last_dump(cluster).start_tick
        await wait_until(lambda: len(cluster.read_table(LOSSES)) == len(cluster.spec.slots))
        assert {(gap.start_tick, gap.reason) for gap in cluster.read_table(LOSSES).values()} == {(tick, "alert_late")}
        await wait_until(lambda: list_dump_files(cluster), 120)
        reasons = read_archived_reasons(cluster, tick)
        assert reasons
        assert GapReason.NOT_REQUESTED not in reasons, "the file calls a lost tick not_requested"

    run_archived_script(play_script, is_tolerated=False)
