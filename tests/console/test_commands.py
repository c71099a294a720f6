"""A click does what it said when it was made, once, and its outcome stays visible."""

import re

import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from runctl.etcd.process_tables import RESTART
from runctl.model.processes import RestartRecord
from tests.support.browser import click_button, confirm_command, find_button, select_page, submit_dialog
from tests.support.waiting import wait_until


def click_twice(page, button, interval_ms=300):
    button.hover()
    for _ in range(2):
        page.mouse.down()
        page.mouse.up()
        page.wait_for_timeout(interval_ms)


def test_double_click_takes_the_lock_and_keeps_it(api, page):
    click_twice(page, find_button(page, "Take lock"))
    assert [event.kind for event in api.client.list_events() if "lock" in event.kind] == ["lock_acquired"]
    expect(page.locator("#run-control")).to_contain_text("held by night-shift")


@pytest.mark.parametrize("interval_ms", [300, 1000])
def test_two_clicks_acknowledge_one_alarm(api, page, interval_ms):
    for key in ("first", "second"):
        api.raise_alarm(key)
    expect(page.locator(".alarm")).to_have_count(2)
    click_twice(page, find_button(page, "Acknowledge").first, interval_ms)
    assert [alarm.state for alarm in api.client.list_alarms()] == ["acknowledged", "active"]


def test_double_click_does_not_confirm_the_dialog_that_it_opens(api, page):
    click_button(page, "Send alert")
    box = find_button(page.get_by_role("dialog"), "Send alert").bounding_box()
    page.keyboard.press("Escape")
    expect(page.get_by_role("dialog")).to_have_count(0)
    button = find_button(page, "Send alert")
    button.evaluate("(button, {x, y}) => button.style.cssText = `position: fixed; left: ${x}px; top: ${y}px`", box)

    click_twice(page, button)

    expect(page.get_by_role("dialog")).to_be_visible()
    assert api.client.list_dumps() == []


def test_start_dialog_opens_before_the_run_types_have_loaded(api, page):
    held_routes = []
    page.route("**/run-types*", lambda route: held_routes.append(route))
    page.reload()
    start_button = find_button(page.get_by_role("main"), "Start run")
    start_button.press("Enter")
    expect(page.get_by_role("dialog")).to_contain_text("Loading")
    page.unroute("**/run-types*")
    expect(page.get_by_label("Run type")).to_be_focused()
    page.get_by_label("Comment").press("Enter")
    expect(page.get_by_role("status")).to_contain_text("run 1 running")
    expect(start_button).to_be_focused()


@pytest.fixture
def deliver_delayed_start(api, page):
    """Leave a start hanging with its dialog closed. Return a function that delivers it to the API server."""
    routes = []
    page.route("**/runs/start*", lambda route: routes.append(route) if not routes else route.continue_())
    click_button(page, "Start run")
    with page.expect_request("**/runs/start*") as request:
        dialog = submit_dialog(page, "Start run")
    click_button(dialog, "Close")
    http, body = api.create_http_client(request.value.headers["authorization"].split()[1]), request.value.post_data_json
    return lambda: http.post(request.value.url, json=body)


def test_pending_command_survives_a_reload_and_can_be_abandoned(api, page, deliver_delayed_start):
    pending = page.locator("#pending")
    expect(pending).to_contain_text("Start a run in partition")
    page.reload()
    click_button(pending, "Abandon")
    expect(pending).to_contain_text("Abandoned: it will not be applied")
    assert deliver_delayed_start().status_code == 409
    assert api.client.list_runs() == []
    click_button(pending, "Dismiss")
    expect(pending).to_be_empty()


def test_hanging_start_does_not_apply_after_another_run(api, page, deliver_delayed_start):
    confirm_command(page, "Start run")
    confirm_command(page, "Stop run")
    wait_until(lambda: api.client.list_runs()[0].state == "stopped")
    assert deliver_delayed_start().status_code == 409
    expect(page.locator("#pending")).to_contain_text("it will not be applied, because run 1 has started")


def test_abandoning_an_applied_command_reports_its_result(api, page):
    page.route("**/api/v1/logbook", lambda route: route.fetch(), times=1)
    click_button(select_page(page, "Logbook"), "Add note")
    dialog = submit_dialog(page, "Add note", {"Note": "applied"})
    expect(page.locator("#logbook")).to_contain_text("applied")
    click_button(dialog, "Abandon")
    expect(dialog).to_have_count(0)
    expect(page.locator("#pending")).to_be_empty()
    assert len(api.client.list_notes()) == 1


def test_next_run_names_what_will_start_and_asks_again_if_that_changes(api, page):
    api.start_run()
    dialog = page.get_by_role("dialog")
    click_button(page, "Next run")
    expect(dialog).to_contain_text("starts another physics run")
    api.client.enqueue_run(300, run_type="pedestal", is_raw=True)

    submit_dialog(page, "Next run")

    expect(dialog).to_contain_text("starts the queued pedestal run of 5 min 0 s with raw data")
    assert len(api.client.list_runs()) == 1
    submit_dialog(page, "Next run")
    expect(page.locator("#run-control")).to_contain_text(
        re.compile("Run 2.*pedestal.*raw.*Duration5 min.*Time left4 min")
    )


def test_takeover_asks_again_after_the_lock_has_changed_hands(api, page):
    api.create_user("day-shift", Role.OPERATOR).acquire_lock()
    click_button(page, "Take over")
    api.client.acquire_lock(force=True, reason="repair", expected_holder="day-shift")

    dialog = submit_dialog(page, "Take over", {"Reason": "end of shift"})

    expect(dialog).to_contain_text("admin holds it.")
    assert api.client.list_locks()[0].holder == "admin"
    expect(submit_dialog(page, "Take over")).to_have_count(0)
    assert [(lock.holder, lock.reason) for lock in api.client.list_locks()] == [("night-shift", "end of shift")]


def test_crew_manages_the_queue_and_the_partition(api, page):
    queue = select_page(page, "Runs").get_by_role("region", name="Queue")
    confirm_command(page, "Configure")
    expect(queue.locator(".badge")).to_have_text("configured")
    confirm_command(page, "Scrap")
    expect(queue.locator(".badge")).to_have_text("initial")
    confirm_command(page, "Queue run", {"Run type": "pedestal", "Duration": "2", "raw stream": True})
    for run_type in ("laser", "noise"):
        api.client.enqueue_run(60, run_type=run_type)
    expect(queue).to_contain_text("noise")

    confirm_command(page, "Remove", scope=queue.get_by_role("row", name="laser"))
    assert [run.run_type for run in api.client.list_partitions()[0].queue] == ["pedestal", "noise"]
    page.mouse.move(0, 0)
    expect(queue).not_to_contain_text("laser")
    confirm_command(page, "Start queued run")
    confirm_command(page, "Clear queue")

    assert [(run.run_type, run.duration_s, run.is_raw) for run in api.client.list_runs()] == [("pedestal", 120, True)]
    assert api.client.list_partitions()[0].queue == []


def test_rolling_restart_is_shown_and_cancelled(api, page):
    restart = RestartRecord(operator="admin", start_time=1e9, rack_count=3, remaining_racks=("r2", "r3"))
    api.put_records(RESTART, {RESTART.build_key(): restart})
    expect(select_page(page, "Cluster")).to_contain_text("Remaining racksr2, r3")
    confirm_command(page, "Cancel restart")
    assert api.client.get_rolling_restart().state == "cancelled"


def test_draft_survives_escape_and_a_reload(api, page):
    text = "Line one.\n" + "long " * 300
    click_button(select_page(page, "Logbook"), "Add note")
    page.get_by_role("textbox", name="Note").fill(text)
    page.keyboard.press("Escape")
    page.reload()

    confirm_command(page, "Add note")

    assert [note.text for note in api.client.list_notes()] == [text]
    find_button(page, "Add note").press("Enter")
    expect(page.get_by_role("textbox", name="Note")).to_have_value("")


def test_command_that_failed_after_a_change_is_not_shown_as_refused(page):
    body = {"error": "failed", "message": "the command began to configure partition main"}
    page.route("**/runs/start*", lambda route: route.fulfill(status=502, json=body))
    click_button(page, "Start run")
    error = submit_dialog(page, "Start run").get_by_role("alert")
    expect(error).to_contain_text(f"Failed, and may have changed something: {body['message']}")


def test_errors_use_the_words_of_the_form(api, page):
    error = page.get_by_role("dialog").get_by_role("alert")
    click_button(page, "Start run")
    submit_dialog(page, "Start run", {"Run type": "a/b"})
    expect(error).to_contain_text("Nothing changed: Run type:")
    api.client.acquire_lock()
    submit_dialog(page, "Start run", {"Run type": "physics"})
    expect(error).to_contain_text("admin has held the control lock")
    expect(error).not_to_contain_text("--force")

    expect(page.locator("#run-control")).to_contain_text("held by admin")
    click_button(error, "Take over")
    submit_dialog(page, "Take over", {"Reason": " "})
    expect(error).to_have_text("Reason: must not be blank")
    expect(submit_dialog(page, "Take over", {"Reason": "agreed"})).to_have_count(0)

    click_button(select_page(page, "Slots"), "Exclude")
    for slots, expected_text in [("5-2", "Slots: “5-2” is not"), ("0-999999999", "more than"), ("", "either slots or")]:
        submit_dialog(page, "Exclude", {"Slots": slots, "Reason": "noisy"})
        expect(error).to_contain_text(expected_text)
