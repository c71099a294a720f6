"""Lists and details views."""

import re

import pytest
from playwright.sync_api import expect

from runctl.model.events import Event
from runctl.model.identifiers import Stream
from tests.support.browser import click_button, click_link, find_button, select_page, submit_dialog

LARGE_SIZE = {"rack_count": 80, "rack_size": 12, "slot_count": 6000}


def build_event(time_s, message, kind="test", **subjects):
    return Event(time=time_s, kind=kind, actor="controller", message=message, **subjects)


@pytest.mark.parametrize("api", [LARGE_SIZE], indirect=True)
def test_large_lists_are_searched_sorted_and_paged(api, page):
    api.slots[4321].bytes_per_s = {Stream.REDUCED: 1e5, Stream.RAW: 1e6}
    api.put_past_runs(10_000)
    expect(page.locator("#map [data-server]")).to_have_count(960)

    numbers = select_page(page, "Runs").locator("#runs td:first-child")
    expect(numbers).to_have_text([str(number) for number in range(10_000, 9950, -1)])
    click_button(page, "Older")
    expect(numbers.first).to_have_text("9950")
    page.get_by_role("searchbox").fill("FILL 007.")
    expect(numbers).to_have_text([str(number) for number in range(9007, 7, -1000)])
    click_link(page, "1007")
    expect(page.get_by_role("region", name="Run 1007")).to_contain_text("Length1 h 0 min")
    page.go_back()
    expect(numbers).to_have_count(9)

    slots = select_page(page, "Slots").locator("#slots td:first-child")
    click_button(page, "Last")
    expect(slots.last).to_have_text("5999")
    click_button(page, "Rate")
    expect(page.locator("#slots tbody tr").first).to_contain_text(re.compile("^4321.*1.1 MB/s"))
    page.get_by_role("searchbox").fill("server:s1")
    expect(slots).to_have_text([str(slot) for slot in range(0, 6000, 960)])


def test_runs_are_tagged_and_filtered(api, page):
    api.put_past_runs(3)
    click_link(select_page(page, "Runs"), "2")
    click_button(page, "Tag")
    page.get_by_role("dialog").get_by_role("combobox").select_option("bad")
    submit_dialog(page, "Tag", {"Reason": "HV trip"})
    expect(page.locator("#details")).to_contain_text("HV trip")

    numbers = select_page(page, "Runs").locator("#runs td:first-child")
    page.get_by_role("combobox").select_option("bad")
    expect(numbers).to_have_text(["2"])
    page.get_by_role("combobox").select_option("none")
    expect(numbers).to_have_text(["3", "1"])
    page.get_by_label("To (UTC)").fill(f"{api.client.get_run(2).start_time:%Y-%m-%dT%H:%M}")
    expect(numbers).to_have_text(["1"])
    page.get_by_label("Run type").fill("absent")
    expect(page.locator("#runs")).to_contain_text("No runs.")


def test_events_are_paged_to_their_beginning(api, page):
    api.put_events(build_event(1e9 + index, f"event {index}") for index in range(120))
    rows = select_page(page, "Events").locator("tbody tr")
    for _ in range(2):
        click_button(page, "Older")
    expect(rows.last).to_contain_text("event 0")
    expect(find_button(page, "Older")).to_be_disabled()
    click_button(page, "Newest")
    expect(rows.first).to_contain_text("night-shift")


def test_events_say_what_recovered_use_times_and_list_every_server(api, page):
    message, servers = "rack_down/r1: rack r1 is down", tuple(server.name for server in api.spec.servers)
    api.put_events([build_event(1e9, message, "alarm_raised"), build_event(1e9 + 9, message, "alarm_cleared")])
    api.put_events([build_event(1e9, "slots moved to s1 and 5 more", servers=servers)])
    run = api.client.start_run()

    events = select_page(page, "Events")

    expect(events.get_by_role("row", name="rack_down/r1")).to_contain_text(["Recovered", "rack r1 is down"])
    expect(events.get_by_role("row", name="is down")).to_have_count(1)
    expect(events.get_by_role("row", name="run started")).to_contain_text(f"at {run.start_time:%Y-%m-%dT%H:%M:%SZ}")
    expect(events).not_to_contain_text("tick")
    events.get_by_text("and 5 more").click()
    expect(events.get_by_role("link")).to_have_text(list(servers))


def test_selection_and_the_row_under_the_pointer_survive_updates(api, page):
    api.client.add_note("selected")
    rows = select_page(page, "Logbook").locator("tbody tr")
    page.get_by_text("selected").dblclick()
    page.mouse.move(0, 0)

    api.client.add_note("newer")

    expect(page.locator("#logbook")).to_contain_text("1 new row")
    assert page.evaluate("getSelection().toString()") == "selected"
    rows.first.click()
    api.client.add_note("newest")
    expect(page.locator("#logbook")).to_contain_text("2 new rows")
    expect(rows).to_have_count(1)
    page.mouse.move(0, 0)
    expect(rows).to_contain_text(["newest", "newer", "selected"])


def test_details_views_have_addresses(api, page):
    page.locator("[data-slot='3']").click()
    expect(page).to_have_url(re.compile("#/slots/3$"))
    page.reload()
    expect(page.get_by_role("region", name="Slot 3")).to_contain_text("Ratereduced: 15 kB/s")
    click_link(page, api.slots[3].server)
    expect(page.locator("#details")).to_contain_text("Owned slots3, 9")
    click_link(select_page(page, "Cluster"), "1")
    expect(page.locator("#configuration")).to_contain_text("host: s1.invalid")

    for address, expected_text in [
        ("runs/7", "unknown run 7"),
        ("servers/%E0", "unknown server"),
        ("x", "No such page"),
    ]:
        page.goto(f"{page.url.partition('#')[0]}#/{address}")
        expect(page.get_by_role("main")).to_contain_text(expected_text)
