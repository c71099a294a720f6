"""Sending alerts, and showing dumps and drills."""

import json
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from runctl.model.ticks import to_seconds
from tests.support.browser import click_button, click_link, confirm_command, select_page, submit_dialog
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_connection_refused", [False, True])
def test_delayed_alert_keeps_the_time_of_the_click(api, page, is_connection_refused):
    page.evaluate("Date.now = () => 0")
    held_routes = []
    page.route("**/api/v1/alerts*", lambda route: route.abort() if is_connection_refused else held_routes.append(route))
    click_button(page, "Send alert")
    earliest_time = api.get_present_time()
    with page.expect_request("**/api/v1/alerts*"):
        dialog = submit_dialog(page, "Send alert")
    latest_time = api.get_present_time()

    page.wait_for_timeout(7000)
    for route in held_routes:
        route.continue_()
    page.unroute("**/api/v1/alerts*")

    expect(dialog).to_have_count(0)
    ((alert,),) = (dump.alerts for dump in api.client.list_dumps())
    # The page's estimate of the detector time lags by the duration of one response.
    assert earliest_time - 1 < to_seconds(alert.trigger_tick) <= latest_time


def test_slow_reading_of_the_clock_does_not_move_the_trigger_back(api, page):
    held_routes = []
    page.route("**/api/v1/clock*", lambda route: held_routes.append((route, route.fetch())))
    while not held_routes:
        page.wait_for_timeout(100)
    page.wait_for_timeout(1500)
    route, response = held_routes[0]
    route.fulfill(response=response)

    click_button(page, "Send alert")
    earliest_time = api.get_present_time()
    expect(submit_dialog(page, "Send alert")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")

    ((alert,),) = (dump.alerts for dump in api.client.list_dumps())
    assert earliest_time - 1 < to_seconds(alert.trigger_tick)


def test_alert_does_not_wait_for_the_first_server(api, page):
    held_routes = []
    page.route(f"{api.endpoint}/api/v1/alerts*", lambda route: held_routes.append(route))
    failed_urls = []
    page.on("requestfailed", lambda request: failed_urls.append(request.url))

    confirm_command(page, "Send alert")

    assert (len(held_routes), failed_urls) == (1, [])
    assert [dump.alert_count for dump in api.client.list_dumps()] == [1]


def test_slots_that_no_server_reaches_are_named(api, page):
    api.held_slots = list(range(9))
    confirm_command(page, "Send alert")
    expect(page.locator("#pending")).to_contain_text("slots 9-11 have not confirmed the dump")


def test_alert_takes_a_trigger_time_or_a_notice_file(api, page):
    trigger_s = round(api.get_present_time()) - 2
    trigger_time = datetime.fromtimestamp(trigger_s, UTC).isoformat()
    click_button(page, "Send alert")
    expect(submit_dialog(page, "Send alert", {"Trigger time": "noon"})).to_contain_text(
        "Nothing changed: Trigger time:"
    )
    expect(submit_dialog(page, "Send alert", {"Trigger time": trigger_time, "Alert ID": "phone"})).to_have_count(0)

    content = json.dumps({"id": "notice-1", "trigger_time": trigger_time}).encode()
    click_button(page, "Start drill")
    page.get_by_label("notice file").set_input_files({"name": "a.json", "mimeType": "text/plain", "buffer": content})
    expect(submit_dialog(page, "Start drill")).to_have_count(0)

    dump, drill = api.client.list_dumps()
    assert (dump.alerts[0].id, to_seconds(dump.alerts[0].trigger_tick)) == ("phone", trigger_s)
    assert drill.is_drill and "notice-1" in drill.alerts[0].id


def test_drill_and_its_cancellation_are_labelled(page):
    confirm_command(page, "Start drill")
    expect(page.get_by_role("status")).to_contain_text("drill 1 in progress")
    confirm_command(page, "Cancel drill")
    expect(page.get_by_role("status")).not_to_contain_text("drill 1")
    expect(page.locator("#dumps .badge")).to_have_text(["cancelled"])

    click_link(select_page(page, "Dumps"), "Drill 1")
    expect(page.get_by_role("region", name="Drill 1").locator(".badge")).to_have_text(["cancelled"])
    expect(page.get_by_role("region", name="Alerts")).to_contain_text("night-shift")


def test_real_dump_stays_first_among_drills_and_without_a_quorum(api, page):
    api.client.send_alert()
    for _ in range(12):
        api.client.cancel_drill(api.client.send_alert(is_drill=True).number)
    api.client.send_alert(is_drill=True)
    expect(page.locator("#dumps h3")).to_contain_text(["Dump 1", "Drill 14"])
    expect(page.get_by_label("Progress of dump 1")).to_be_in_viewport()

    api.store.is_available = False
    page.reload()

    expect(page.locator("#summary")).to_contain_text("quorum")
    expect(page.get_by_role("status")).to_contain_text("Supernova dump 1 in progress")
    expect(page.locator("#dumps article").first).to_contain_text("Dump 1")


def test_dump_that_starts_without_a_quorum_is_shown(api, page):
    api.store.is_available = False
    confirm_command(page, "Send alert")
    page.reload()
    expect(page.get_by_role("status")).to_contain_text("Supernova dump (not numbered yet) in progress")
    expect(page.locator("#dumps article")).to_contain_text([" s left"])


def test_second_dump_is_announced_while_the_first_is_open(api, page):
    page.evaluate("""() => {
        window.toneCount = 0;
        window.OscillatorNode = class extends OscillatorNode {
            start(time) { super.start(time); toneCount += 1; }
        };
    }""")
    api.client.send_alert()
    wait_until(lambda: page.evaluate("toneCount") == 4)

    def add_dump(route):
        status = api.client.get_status().model_dump(mode="json")
        [first] = status["open_dumps"]
        second = first | {
            "number": None,
            "start_tick": first["stop_tick"],
            "stop_tick": str(int(first["stop_tick"]) + 1),
        }
        route.fulfill(json=status | {"open_dumps": [first, second]})

    page.route("**/api/v1/status", add_dump)
    wait_until(lambda: page.evaluate("toneCount") == 8, 15)
