"""A dialog does no more than it offered, and reports the server's verdict."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from runctl.api.schemas.data import VerificationReport
from runctl.api.schemas.tokens import Role
from runctl.api_server.routes import data
from runctl.model.ticks import to_ticks
from runctl.runs import transitions
from tests.support.browser import click_button, find_button, select_page, submit_dialog


@pytest.fixture
def token(api):
    return api.client.create_token("coordinator", Role.EXPERT).token


def test_rollback_asks_again_after_another_generation(api, page):
    api.apply_edit(lambda config: config.update(reboot_command=["true"]))
    click_button(select_page(page, "Cluster"), "Roll back")
    api.apply_edit(lambda config: config.update(run_types=[{"name": "laser"}]))

    dialog = submit_dialog(page, "Roll back")

    expect(dialog).to_contain_text("This undoes generation 3")
    assert api.client.get_config().generation == 3


def test_clearing_the_queue_asks_again_after_an_addition(api, page):
    api.client.enqueue_run(60)
    click_button(select_page(page, "Runs"), "Clear queue")
    for _ in range(2):
        api.client.enqueue_run(60)

    dialog = submit_dialog(page, "Clear queue")

    expect(dialog).to_contain_text("Remove 3 runs")
    assert len(api.client.list_partitions()[0].queue) == 3


def test_verification_is_intact_only_if_everything_was_read(api, page, monkeypatch):
    reports = []

    async def get_report(*_):
        return reports.pop()

    monkeypatch.setattr(data, "_verify_selection", get_report)
    api.start_run()
    page.evaluate("location.hash = '#/runs/1'")
    panel = page.locator("#verification")
    for fields, expected_badge in [
        ({"released_ticks": to_ticks(5)}, "not all data was verified"),
        ({"lost_ticks": 1}, "data was lost"),
        ({"pending_ticks": 1}, "not all data was verified"),
        ({"is_final": False}, "not all data was verified"),
        ({"ok": False, "violations": ["bad checksum"]}, "verification failed"),
        ({}, "stored data is intact"),
    ]:
        report = VerificationReport(**fields)
        reports.append(report)
        find_button(panel, "Verify").press("Enter")
        expect(panel.locator(".badge")).to_have_text(expected_badge)
        expect(panel).to_contain_text(report.summary)


def test_marking_all_files_names_the_locations_that_it_replaces(api, page):
    copy = {"location": "tape 17", "operator": "admin", "time": "2030-01-31T08:00:00Z"}
    file = {"name": "m1.hdf5", "stream": "raw", "slots": "0-5", "copies": [], "offsite_copy": copy}
    page.route("**/api/v1/files?*", lambda route: route.fulfill(json=[] if "after=" in route.request.url else [file]))
    api.start_run()
    page.evaluate("location.hash = '#/runs/1'")
    expect(page.locator("#files")).to_contain_text("m1.hdf5")
    for label in ("Mark all copied", "Mark copied"):
        click_button(page, label)
        expect(page.get_by_role("dialog")).to_contain_text("This replaces 1 recorded location: “tape 17”.")
        page.keyboard.press("Escape")


def test_marking_all_files_marks_only_those_that_the_page_lists(api, page):
    files = [{"name": f"m{index}.hdf5", "stream": "raw", "slots": "0-5", "copies": []} for index in range(2)]
    page.route("**/api/v1/files?*", lambda route: route.fulfill(json=[] if "after=" in route.request.url else files))
    page.route("**/api/v1/files/mark-copied", lambda route: route.fulfill(json={"marked": []}))
    api.start_run()
    page.evaluate("location.hash = '#/runs/1'")
    expect(page.locator("#files")).to_contain_text("m1.hdf5")
    click_button(page, "Mark all copied")
    files.append(files[0] | {"name": "late.hdf5"})

    with page.expect_request("**/mark-copied") as request:
        submit_dialog(page, "Mark all copied", {"Location": "tape 17"})

    body = request.value.post_data_json
    assert (body.get("names"), body.get("runs")) == (["m0.hdf5", "m1.hdf5"], None)


def test_restart_of_a_process_that_has_exited_is_refused(api, page):
    find_button(select_page(page, "Processes"), "Restart").first.click()
    api.processes = [replace(process, pid=None) for process in api.processes]
    expect(submit_dialog(page, "Restart")).to_contain_text("is not running")
    api.processes = [replace(process, pid=2) for process in api.processes]
    expect(submit_dialog(page, "Restart")).to_contain_text("has already restarted")


def test_slow_configure_says_that_it_waits_and_then_that_it_failed(api, page, monkeypatch):
    finish_configuring, failures = transitions.finish_configuring, []

    def finish_after_failure(change, name, _):
        if failures:
            finish_configuring(change, name, failures)
        else:
            change.update_partition(name, finished_sequence=0)

    monkeypatch.setattr(transitions, "finish_configuring", finish_after_failure)
    click_button(select_page(page, "Runs"), "Configure")
    dialog = submit_dialog(page, "Configure")
    expect(dialog).to_contain_text("Waiting for the cluster")
    failures.append("process dqm-0: no calibration file")
    expect(dialog).to_contain_text("could not be configured: process dqm-0: no calibration file")


def test_start_that_was_sent_offline_is_withdrawn_after_a_reload_and_another_run(api, page, token):
    page.route("**/runs/start*", lambda route: route.abort())
    click_button(page, "Start run")
    with page.expect_request("**/runs/start*") as request:
        expect(submit_dialog(page, "Start run")).to_contain_text("outcome is unknown")
    url, body = request.value.url, request.value.post_data_json
    page.route("**/requests/abandon", lambda route: route.abort())
    page.reload()
    api.client.start_run()
    api.client.stop_run()

    assert api.create_http_client(token).post(url, json=body | {"request_id": "other"}).status_code == 409
    page.unroute("**/requests/abandon")
    page.reload()
    expect(page.locator("#pending")).to_contain_text("it will not be applied, because run 1 has started")
    assert len(api.client.list_runs()) == 1


def test_only_commands_that_can_work_are_offered_during_an_outage(api, page):
    api.start_run()
    expect(find_button(page, "Next run")).to_be_enabled()
    api.stop_controller()
    expect(find_button(page, "Next run")).to_be_disabled()
    expect(find_button(page, "Stop run")).to_be_enabled()
    api.store.is_available = False
    expect(find_button(page, "Stop run")).to_be_disabled()
    expect(find_button(page, "Send alert")).to_be_enabled()
