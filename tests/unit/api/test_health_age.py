"""A health report that is late confirms nothing."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.protocol.queries import GetHealth
from runctl.runs.tables import CONTROL
from tests.support.waiting import wait_until


def delay_health_reports(api, delays_s):
    async def report_late(*_):
        report = api._report_health()
        await asyncio.sleep(delays_s.pop(0) if delays_s else 0)
        return report

    api.router.add(GetHealth, report_late)


def test_status_is_degraded_while_every_report_is_late(api):
    delay_health_reports(api, [0.9] * 100)
    [reason] = wait_until(lambda: api.client.get_status().reasons, 10)
    assert "does not confirm" in reason and api.client.get_status().health == "degraded"
    with pytest.raises(CommandRefusedError, match="does not confirm"):
        api.client.start_run()


def test_time_for_which_the_controller_held_the_request_is_no_part_of_the_age(api):
    async def report_after_waiting(*_):
        await asyncio.sleep(0.6)
        return replace(api._report_health(), held_s=0.6, stale_write_count=7)

    def is_report_accepted():
        status = api.client.get_status()
        return (status.stale_write_count, status.health) == (7, "healthy")

    api.router.add(GetHealth, report_after_waiting)
    wait_until(is_report_accepted, 10)


def test_one_late_report_is_requested_again(api):
    delays_s = [0.9, 0]
    delay_health_reports(api, delays_s)
    while delays_s:
        assert api.client.get_status().health == "healthy"


def test_controller_is_told_the_schedule_version_that_the_api_has_read(api):
    versions = []
    api.router.add(GetHealth, lambda _, request: versions.append(request.schedule_version) or api._report_health())
    api.client.exclude_slots([0], "noisy")
    api.client.include_slots([0])
    api.client.get_status()
    control = CONTROL.decode(api.store.entries[CONTROL.prefix].value)
    assert versions[-1] == control.schedule_version > 0
