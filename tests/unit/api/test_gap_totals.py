"""`get gaps` lists each `packet_loss` total once, and says which counts are estimates."""

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, build_loss_key
from runctl.model.control import SlotGroup
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.runs.tables import DUMPS
from tests.unit.api.test_restored_history import build_run, put_runs
from tests.unit.api.test_restored_numbers import build_dump, put_captures
from tests.unit.api.test_store_backup import put_values

GROUPS = (SlotGroup("m1", (Stream.RAW,), "0"),)
RUN = replace(build_run(1), start_tick=to_ticks(50), stop_tick=to_ticks(250), slot_groups=GROUPS)
TOTAL = Gap(to_ticks(100), to_ticks(200), GapReason.PACKET_LOSS, to_ticks(10))


def put_losses(api, *gaps):
    put_runs(api, RUN)
    put_values(api, {build_loss_key((0, Stream.RAW), gap): LOSSES.encode(gap) for gap in gaps})


def list_totals(api, run_number, **bounds):
    rows = api.client.list_gaps(run_number, slots=[0], **bounds)
    assert not any(row.is_estimated for row in rows if row.reason != "packet_loss")
    return [(row.missing_ticks, row.is_estimated) for row in rows if row.reason == "packet_loss"]


@pytest.mark.parametrize("run_number", [1, None])
def test_total_is_estimated_only_if_the_bounds_of_the_query_cut_it(api, run_number):
    put_losses(api, TOTAL)
    assert list_totals(api, run_number, start_tick=TOTAL.start_tick) == [(TOTAL.lost_ticks, False)]
    for bounds in ({"start_tick": to_ticks(150)}, {"end_tick": to_ticks(150)}):
        assert list_totals(api, run_number, **bounds) == [(to_ticks(5), True)]


def test_parts_of_a_total_beside_lost_storage_are_estimated(api, run_command):
    put_losses(api, TOTAL, Gap(to_ticks(120), to_ticks(160), GapReason.STORAGE_LOST))
    assert list_totals(api, 1) == [(to_ticks(2), True), (to_ticks(4), True)]
    assert "estimate" in run_command("get", "gaps", "--run", "1").stderr


def test_total_that_a_run_and_a_dump_share_is_listed_once(api, run_command):
    put_losses(api, TOTAL)
    dump = replace(build_dump(1, TOTAL.start_tick), stop_tick=TOTAL.end_tick, slot_groups=GROUPS)
    put_values(api, {DUMPS.build_key(1): DUMPS.encode(dump)})
    assert list_totals(api, None) == [(TOTAL.lost_ticks, False)]
    assert "estimate" not in run_command("get", "gaps").stderr


@pytest.mark.parametrize("is_cut", [False, True])
def test_run_and_dump_say_whether_their_lost_ticks_are_an_estimate(api, run_command, is_cut):
    put_losses(api, TOTAL, *[Gap(to_ticks(120), to_ticks(160), GapReason.STORAGE_LOST)] * is_cut)
    dump = replace(build_dump(1, TOTAL.start_tick), stop_tick=TOTAL.end_tick, slot_groups=GROUPS)
    put_captures(api, [RUN], [dump])
    records = [api.client.get_run(1), *api.client.list_runs(), api.client.get_dump(1), *api.client.list_dumps()]
    assert [record.is_loss_estimated for record in records] == [is_cut] * 4
    assert ["~" in run_command("get", kind).stdout for kind in ("runs", "dumps")] == [is_cut] * 2


def test_run_whose_start_cuts_a_total_has_an_estimated_loss(api):
    put_losses(api, replace(TOTAL, start_tick=to_ticks(40)))
    assert api.client.get_run(1).is_loss_estimated


@pytest.mark.parametrize(("end_s", "is_estimated"), [(90, False), (150, True), (250, False)])
def test_uptime_is_estimated_only_if_its_period_cuts_a_total(api, end_s, is_estimated):
    put_losses(api, TOTAL)
    assert api.client.report_uptime(to_ticks(50), to_ticks(end_s)).detector.is_estimated is is_estimated
