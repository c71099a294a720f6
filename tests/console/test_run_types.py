"""The forms that use the declared run types, and the experts' commands."""

import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from tests.support.browser import click_button, confirm_command, select_page, submit_dialog

RUN_TYPES = [{"name": "pedestal", "is_raw": True, "duration_s": 100, "rolls_over": False}, {"name": "physics"}]


@pytest.fixture
def token(api):
    api.apply_edit(lambda config: config.update(run_types=RUN_TYPES, reboot_command=["true"]))
    return api.client.create_token("coordinator", Role.EXPERT).token


@pytest.mark.parametrize(
    ("values", "expected_overrides", "expected_settings"),
    [
        ({}, set(), (True, 100, False)),
        ({"raw stream": False, "Duration": ""}, {"is_raw", "is_untimed"}, (False, None, False)),
    ],
)
def test_start_form_sends_only_what_differs_from_the_type(api, page, values, expected_overrides, expected_settings):
    click_button(page, "Start run")
    selector = page.get_by_role("dialog").get_by_label("Run type")
    expect(selector).to_have_value("physics")
    selector.select_option("pedestal")
    expect(page.get_by_label("raw stream")).to_be_checked()
    with page.expect_request("**/runs/start*") as request:
        expect(submit_dialog(page, "Start run", values)).to_have_count(0)
    assert (
        request.value.post_data_json.keys() - {"partition", "request_id", "run_type", "last_run_number"}
        == expected_overrides
    )
    (run,) = api.client.list_runs()
    assert (run.run_type, run.is_raw, run.duration_s, run.rolls_over) == ("pedestal", *expected_settings)


def test_expert_starts_a_reboot_and_rolls_back(api, page):
    select_page(page, "Cluster")
    confirm_command(page, "Reboot servers")
    assert api.client.get_rolling_restart().is_reboot
    confirm_command(page, "Roll back")
    assert api.client.list_run_types() == []
