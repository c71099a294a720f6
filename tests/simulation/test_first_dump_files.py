"""A dump's oldest seconds are archived while it is captured, and a late alert can still reach before them."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.keys import LOSSES
from runctl.model.spec import ArchiveSpec, DumpSpec
from runctl.model.ticks import to_seconds, to_ticks
from tests.simulation.archive_faults import ArchiveFaults
from tests.simulation.scenario import ARCHIVE_MIXTURES, run_random_seed, run_script, wait_until
from tests.simulation.test_lookback import SLOT, read_last_dump
from tests.simulation.virtual_cluster import add_archivers, build_spec

DUMP = DumpSpec(pretrigger_s=5.0, duration_s=12.0)
# The hole before the dump leaves the ring 5 s after the alert.
FIRST_FILE_TIMEOUT_S = 9.0


def use_default_files(_spec):
    return replace(add_archivers(build_spec(2, ring_depth_s=10.0), ArchiveSpec().file_duration_s), dump=DUMP)


def list_dump_files(cluster):
    """Return those of SLOT. The run uses the raw stream of slot 0, so its start ends a file of that slot."""
    files = [file for file in cluster.read_table(CATALOGUE).values() if file.dump_numbers and file.find_range(SLOT)]
    return sorted(files, key=lambda file: file.start_tick)


def list_offsets(files, origin_tick):
    return [(to_seconds(file.start_tick - origin_tick), to_seconds(file.stop_tick - origin_tick)) for file in files]


def run_archived_script(play_script, **options):
    """Let the dump end. The scenario then requires the files to tile each log with exactly its fragments."""

    async def play_until_dump_ends(cluster, operator):
        await play_script(cluster, operator)
        await asyncio.sleep(to_seconds(read_last_dump(cluster).stop_tick - cluster.get_present_tick()))

    with patch.object(ArchiveFaults, "inject_faults", AsyncMock()):
        counts = run_script(play_until_dump_ends, edit_spec=use_default_files, **options)
    assert counts["archived_fragments"] == counts["fragments"]
    return counts


def test_first_file_exists_soon_after_the_hole_has_left_the_ring():
    async def play_script(cluster, operator):
        await operator.send_alert()
        start_tick = read_last_dump(cluster).start_tick
        await wait_until(lambda: list_dump_files(cluster), FIRST_FILE_TIMEOUT_S)
        assert list_offsets(list_dump_files(cluster), start_tick)[0] == (0, 1)
        await asyncio.sleep(10)
        assert list_offsets(list_dump_files(cluster), start_tick)[:4] == [(0, 1), (1, 2), (2, 4), (4, 8)]

    run_archived_script(play_script)


@pytest.mark.parametrize("is_first_a_drill", [False, True])
def test_first_file_waits_for_an_alert_that_reaches_further_back(is_first_a_drill):
    async def play_script(cluster, operator):
        await operator.send_alert(is_drill=is_first_a_drill)
        first_start_tick = read_last_dump(cluster).start_tick
        # The first file is due, and the ring still has the 3 s before it.
        await asyncio.sleep(2)
        await operator.send_alert(trigger_age_s=3)
        start_tick = read_last_dump(cluster).start_tick
        assert start_tick <= first_start_tick - to_ticks(0.9)
        await wait_until(lambda: list_dump_files(cluster), FIRST_FILE_TIMEOUT_S)
        assert list_dump_files(cluster)[0].start_tick == start_tick

    assert run_archived_script(play_script)["late_extents"] > 0


def test_alert_that_reaches_before_the_first_file_records_the_expired_ticks_as_lost():
    async def play_script(cluster, operator):
        await operator.send_alert()
        first_start_tick = read_last_dump(cluster).start_tick
        await wait_until(lambda: list_dump_files(cluster), FIRST_FILE_TIMEOUT_S)
        await asyncio.sleep(3)
        await operator.send_alert(trigger_age_s=12)
        start_tick = read_last_dump(cluster).start_tick
        await wait_until(lambda: len(cluster.read_table(LOSSES)) == len(cluster.spec.slots))
        losses = {(gap.start_tick, gap.end_tick, gap.reason) for gap in cluster.read_table(LOSSES).values()}
        assert losses == {(start_tick, first_start_tick, "alert_late")}

    run_archived_script(play_script, is_tolerated=False)


@pytest.mark.parametrize("seed", [1, 2, 4, 5, 7, 8])
def test_long_files_tile_each_log_under_random_faults(seed):
    result = run_random_seed(seed, ARCHIVE_MIXTURES["archive-long-files"])
    assert not result.failure, result.failure
    assert result.counts["archived_fragments"] == result.counts["fragments"]
