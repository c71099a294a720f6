"""A figure that no controller has confirmed is shown as unknown, and a past loss hides no present fault."""

import re

from msgspec.structs import replace
from playwright.sync_api import expect

from runctl.model.gaps import GapReason
from runctl.model.health import Health
from runctl.model.identifiers import Stream
from tests.support.browser import click_link, find_button, select_page


def test_loss_is_unknown_or_a_lower_bound_without_a_controller(api, page):
    api.start_run(age_s=100)
    api.client.send_alert()
    run_panel = page.locator(".current-run")
    expect(run_panel).to_contain_text(re.compile(r"Lost\s*none"))

    api.stop_controller()

    expect(run_panel).to_contain_text(re.compile(r"Lost\s*unknown"))
    expect(page.locator("#dumps")).to_contain_text("lost: unknown")
    start_s = int(api.get_present_time()) - 60
    api.put_losses(range(2), start_s, start_s + 3, GapReason.FRONTEND_DOWN)
    expect(run_panel).to_contain_text("at least 6 slot-s")
    expect(select_page(page, "Runs").locator("#runs")).to_contain_text("at least 6 slot-s")
    click_link(page.locator("#runs"), "1")
    expect(page.locator("#details")).to_contain_text("at least 6 slot-s")
    expect(select_page(page, "Dumps").locator("#dumps tbody")).not_to_contain_text("none")


def test_loss_in_a_stale_row_is_unknown(api, page):
    api.start_run()
    expect(page.locator(".current-run")).to_contain_text(re.compile(r"Lost\s*none"))
    page.route(
        "**/api/v1/runs?*", lambda route: route.fulfill(status=503, json={"error": "unavailable", "message": ""})
    )
    expect(page.locator(".current-run")).to_contain_text(re.compile(r"Lost\s*unknown"))


def test_moves_are_offered_only_with_the_cell_controllers_that_they_need(api, page):
    main = select_page(page, "Slots")
    for api.cell_controllers, expected_states in [
        ([None, None], {"Move": False, "Rebalance": False}),
        (["s1", None], {"Move": True, "Rebalance": False}),
        (["s1", "s1"], {"Move": True, "Rebalance": True}),
    ]:
        for label, is_enabled in expected_states.items():
            expect(find_button(main, label)).to_be_enabled(enabled=is_enabled)


def test_new_rack_failure_precedes_an_acknowledged_loss(api, page):
    api.start_run(age_s=100)
    start_s = int(api.get_present_time()) - 60
    api.put_losses(range(2), start_s, start_s + 3, GapReason.FRONTEND_DOWN)
    api.raise_alarm("data_lost/run/1", Health.DEGRADED)
    # The alarm of a loss is no condition of health.
    api.conditions.clear()
    causes = page.locator("#summary .causes .cause")
    expect(causes).to_have_text(["Run 1 has lost 6 slot-s"])
    api.client.acknowledge_alarm("data_lost/run/1")

    api.raise_alarm("rack_down/r2", Health.HEALTHY, cause="rack r2 is down")

    expect(causes).to_have_text(["Rack r2 is down", "Earlier, run 1 lost 6 slot-s"])


def test_final_tick_of_a_slot_is_a_time(api, page):
    api.slots[0] = replace(api.slots[0], final_ticks={Stream.REDUCED: 112_500_000_000_000_000, Stream.RAW: 0})
    page.evaluate("location.hash = '#/slots/0'")
    expect(page.locator("#details")).to_contain_text(re.compile(r"Final\s*reduced: 2027-01-15 08:00:00\s*raw: \u2013"))


def test_dump_with_an_unreadable_file_is_not_shown_as_capturing(api, page):
    api.client.send_alert()
    dump = api.client.list_dumps()[0].model_dump(mode="json") | {"is_unreadable": True, "is_loss_known": False}
    page.route("**/api/v1/dumps?*", lambda route: route.fulfill(json=[dump]))
    rows = select_page(page, "Dumps").locator("#dumps tbody")
    expect(rows).to_contain_text(re.compile("unreadable.*unknown"))
    expect(rows).not_to_contain_text("capturing")


def test_estimated_loss_is_marked(api, page):
    api.client.send_alert()
    fields = {"lost_ticks": "62500000", "is_loss_known": True, "is_loss_estimated": True}
    dump = api.client.list_dumps()[0].model_dump(mode="json") | fields
    page.route("**/api/v1/dumps?*", lambda route: route.fulfill(json=[dump]))
    expect(select_page(page, "Dumps").locator("#dumps tbody")).to_contain_text("about 1")
