"""Roles, commands and users' text in the console. The tests share one cluster, and each leaves it idle."""

import hashlib
import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import Error, expect

from runctl.api.schemas.tokens import Role
from runctl.client.client import Client
from runctl.sim.profiles import build_profile
from tests.support.browser import (
    click_button,
    click_link,
    confirm_command,
    requires_chromium,
    select_page,
    submit_dialog,
    submit_token,
)
from tests.support.cli import run_cli
from tests.support.waiting import wait_until

pytestmark = requires_chromium

HOSTILE_TEXT = "</td>\"'><img src=/injected onerror=window.injected=1><script>window.injected=1</script> &amp; Größe"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    config = build_profile("small", {"dump.duration_s": 8})
    config["processes"] = [{"name": "printer", "command": ["sh", "-c", 'echo "$0"; exec sleep 3600', HOSTILE_TEXT]}]
    return start_module_cluster(config)


def sign_in_user(page, cluster, name, role=Role.OPERATOR):
    submit_token(page, cluster.client.create_token(name, role).token)


def test_sign_in_follows_the_role_and_ends_with_a_revocation(cluster, page):
    submit_token(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("Sign-in failed")
    sign_in_user(page, cluster, "alert-source", Role.ALERT)
    expect(page.get_by_role("alert")).to_contain_text("requires 'viewer'")

    sign_in_user(page, cluster, "guest", Role.VIEWER)
    expect(page.locator("#header")).to_contain_text("guest")
    page.reload()
    expect(page.locator("#run-control")).to_contain_text("Control lock is free")
    expect(page.locator(".controls button")).to_have_count(0)
    expect(select_page(page, "Storage").locator("tbody tr")).to_have_count(len(cluster.client.list_storage()))
    expect(page.locator("#totals")).to_contain_text(re.compile("Archive backlog[0-9.]+ k?B"))
    select_page(page, "Overview").locator("[data-slot='3']").click()
    expect(page.locator("#events")).to_contain_text("got a new owner because")

    cluster.client.revoke_token("guest")

    expect(page.get_by_role("alert")).to_contain_text("Signed out")
    assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_run_commands_need_confirmation_and_the_control_lock(cluster, page):
    client, dialog = cluster.client, page.get_by_role("dialog")
    with Client(replace(client.settings, token=client.create_token("day-shift", Role.OPERATOR).token)) as day_shift:
        day_shift.acquire_lock()
        number = day_shift.start_run().number
    sign_in_user(page, cluster, "night-shift")
    expect(page.locator("#run-control")).to_contain_text("held by day-shift")
    expect(page.get_by_role("button", name="Stop run")).to_be_disabled()

    confirm_command(page, "Take over", {"Reason": "end of shift"})
    click_button(page, "Stop run")
    click_button(dialog, "Cancel")
    confirm_command(page, "Pause")
    expect(page.get_by_role("status")).to_contain_text(f"run {number} paused")
    confirm_command(page, "Resume")
    click_button(page, "Release lock")
    expect(page.locator("#run-control")).to_contain_text("Control lock is free")

    click_button(page, "Stop run")
    run_cli(cluster, "run", "next")
    click_button(dialog, "Stop run")
    expect(dialog).to_contain_text("Nothing changed")
    assert client.list_runs()[-1].state == "running"
    assert client.stop_run().number == number + 1


def test_retry_after_lost_responses_applies_the_command_once(cluster, page):
    number = cluster.client.start_run().number
    sign_in_user(page, cluster, "retrying-operator")
    expect(page.locator("#header")).to_contain_text("3 of 3 API servers")
    dialog = page.get_by_role("dialog")
    status_codes = []

    def drop_response(route):
        status_codes.append(route.fetch().status)
        route.abort()

    page.route("**/runs/next*", drop_response)
    click_button(page, "Next run")
    submit_dialog(page, "Next run")
    expect(dialog).to_contain_text("The outcome is unknown")
    page.unroute("**/runs/next*")
    click_button(dialog, "Retry")

    expect(dialog).to_have_count(0)
    assert status_codes == [200] * 3
    assert cluster.client.stop_run().number == number + 1


def test_drill_shows_its_progress_and_is_plotted(cluster, page):
    sign_in_user(page, cluster, "drill-operator")
    confirm_command(page, "Start drill")
    expect(page.get_by_role("progressbar")).to_have_attribute("value", re.compile(r"^0\.[0-9]"))
    expect(page.locator("#dumps").locator("h3, .badge")).to_have_text(["Drill 1", "complete"])
    # After a reload, the peak can only come from the stored samples.
    page.reload()
    expect(page.locator("#plots")).to_contain_text(re.compile(r"highest [0-9.]+ MB/s"))
    for name, unit in [("Data rate", "[kM]?B/s"), ("Ring headroom", "s")]:
        page.get_by_role("figure", name=name).press("End")
        expect(page.get_by_role("figure", name=name)).to_contain_text(re.compile(f"{name}[0-9.]+ {unit}"))

    (file, *_) = wait_until(lambda: cluster.client.list_files(dump_number=1))
    click_link(page, "Drill 1")
    click_button(page, "Verify")
    expect(page.locator("#verification")).to_contain_text(re.compile("stored data is intact.*OK: .* with [0-9.]+ MB"))
    expect(page.locator("#files")).to_contain_text(file.name)
    select_page(page, "Files").get_by_role("searchbox").fill("absent")
    expect(page.locator("#files")).to_contain_text("Nothing matches.")
    page.get_by_role("searchbox").fill(file.sha256)
    expect(page.locator("#files summary")).to_have_text([file.name])
    with page.expect_download() as download:
        click_button(page, "Download")
    assert download.value.suggested_filename == file.name
    assert hashlib.sha256(download.value.path().read_bytes()).hexdigest() == file.sha256
    confirm_command(page, "Mark copied", {"Location": "tape 17"})
    expect(page.locator("#files tbody")).to_contain_text("tape 17")


def test_crew_moves_drains_and_restarts(cluster, page):
    client = cluster.client
    sign_in_user(page, cluster, "maintainer")
    old_server = client.list_slots()[3].server
    page.locator("[data-slot='3']").click()
    confirm_command(page, "Move")
    expect(page.locator("#pending")).to_contain_text("1 slot moved")
    assert client.list_slots()[3].server != old_server

    click_link(select_page(page, "Servers"), "r1-s2")
    confirm_command(page, "Drain", {"Reason": "new fan"})
    expect(page.locator("#maintenance")).to_contain_text("It can be rebooted.")
    old_pid = client.get_process("readout-r1-s2-0").pid
    confirm_command(page, "Restart", scope=page.locator("#processes").get_by_role("row", name="readout-r1-s2-0"))
    wait_until(lambda: client.get_process("readout-r1-s2-0").pid not in (None, old_pid))
    confirm_command(page, "Undrain")
    expect(page.locator("#maintenance")).to_contain_text("In service.")
    click_link(page, "Output of its agent")
    expect(page.get_by_role("main").get_by_role("heading")).to_have_text(["Output of agent-r1-s2"])
    controller_server = client.get_status().active_controller
    click_link(select_page(page, "Servers"), controller_server)
    click_link(page, f"controller-{controller_server}")
    click_button(page, "Load earlier output")
    page.get_by_role("searchbox").fill("BECAME the active")
    expect(page.locator("#output pre")).to_contain_text(re.compile("^.*became the active controller.*$"))
    expect(select_page(page, "Cluster").locator("#members .badge")).to_have_text(["voter"] * 3)
    expect(page.get_by_role("status")).to_contain_text("Healthy, not recording")


def test_text_of_users_stays_text(cluster, page):
    cluster.client.create_token("snews", Role.ALERT)
    run_cli(cluster, "mute", "snews", "--reason", HOSTILE_TEXT)
    sign_in_user(page, cluster, "author")
    confirm_command(page, "Start run", {"Comment": HOSTILE_TEXT})
    confirm_command(page, "Shelve", {"Reason": f"shelved {HOSTILE_TEXT}"})
    expect(page.locator("#alarms")).to_contain_text(f"shelved {HOSTILE_TEXT}")
    assert [alarm.state for alarm in cluster.client.list_alarms()] == ["shelved"]
    click_button(page, "Unshelve")
    expect(page.locator("#alarms")).to_contain_text("Not acknowledged")
    select_page(page, "Logbook")
    confirm_command(page, "Add note", {"Note": HOSTILE_TEXT + "x" * 3000})
    (process,) = (process for process in cluster.client.list_processes() if process.kind == "declared")
    click_link(select_page(page, "Processes"), process.name)

    expect(page.locator("#output")).to_contain_text(HOSTILE_TEXT)
    select_page(page, "Overview")
    for panel in ("#summary", "#run-control", "#alarms"):
        expect(page.locator(panel)).to_contain_text(HOSTILE_TEXT)
    for name in ("Runs", "Events", "Logbook"):
        expect(select_page(page, name)).to_contain_text(HOSTILE_TEXT)
        expect(page.locator("body img, body script")).to_have_count(0)
    assert page.evaluate("window.injected") is None
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = '<b>markup</b>'")
    run_cli(cluster, "unmute", "snews")
    cluster.client.stop_run()
