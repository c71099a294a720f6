"""A run's trigger statistics on the overview and on the run's page."""

import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from runctl.api_server.trigger_index import TriggerCounts
from runctl.api_server.triggers import statistics
from tests.support.browser import confirm_command

COUNTS = TriggerCounts(71, 4, 0, {"rate_limited": 25, "prescaled": 900}, 24.5, is_final=False)


@pytest.fixture
def token(api, monkeypatch):
    async def count_records(*_):
        return COUNTS

    monkeypatch.setattr(statistics, "count_trigger_records", count_records)
    api.apply_edit(lambda config: config.update(trigger_types=[{"name": "cosmic", "before_s": 0, "after_s": 0.003}]))
    return api.client.create_token("night-shift", Role.OPERATOR).token


def test_the_overview_and_the_run_show_rate_records_and_dead_time(page):
    panel = page.locator("#triggers")
    expect(panel).to_have_count(0)
    confirm_command(page, "Start run")

    def expect_statistics():
        expect(panel).to_contain_text("24.5 Hz", timeout=30_000)
        expect(panel).to_contain_text("Incomplete records4")
        expect(panel.get_by_role("row").last).to_contain_text("rate limited2525%")

    expect_statistics()
    panel.get_by_role("link", name="Run 1").click()
    expect(page.locator("#details")).to_contain_text("Run 1")
    expect_statistics()
