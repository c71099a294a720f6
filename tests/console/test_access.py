"""Reaching the console: through outages, by host name, with a keyboard, and on a phone."""

import os
import subprocess

import pytest
from msgspec.structs import replace
from playwright.sync_api import Error as PlaywrightError
from playwright.sync_api import expect

from runctl.client.browser_certificate import fetch_browser_certificate
from tests.support.browser import (
    CHROMIUM_ARGUMENTS,
    CHROMIUM_PATH,
    PHONE_OPTIONS,
    confirm_command,
    find_button,
    open_page,
    requires_certutil,
    select_page,
    submit_token,
)
from tests.support.https_server import serve_https


def test_reload_during_an_outage_reconnects(page):
    page.route("**/api/v1/**", lambda route: route.abort())
    page.reload()
    expect(page.get_by_role("alert")).to_contain_text("no API server responds")
    page.unroute("**/api/v1/**")
    expect(page.get_by_role("status")).to_contain_text("Healthy, not recording")


def import_browser_certificate(api, directory):
    """Return the environment of a Chromium that trusts it."""
    database, path = directory / "home/.pki/nssdb", directory / "browser.crt"
    database.mkdir(parents=True)
    path.write_text(fetch_browser_certificate(api.settings))
    for arguments in (["-N", "--empty-password"], ["-A", "-n", "runctl", "-t", "C,,", "-i", path]):
        subprocess.run(["certutil", "-d", f"sql:{database}", *arguments], check=True)
    return {"PATH": os.environ["PATH"], "HOME": str(directory / "home")}


@requires_certutil
def test_browser_refuses_a_certificate_of_the_authority_for_another_site(browser, api, tmp_path):
    environment = import_browser_certificate(api, tmp_path)
    with (
        serve_https(api, "other.invalid", tmp_path) as other_port,
        serve_https(api, "s1.invalid", tmp_path) as own_port,
    ):
        arguments = [*CHROMIUM_ARGUMENTS, "--host-resolver-rules=MAP * 127.0.0.1"]
        with browser.browser_type.launch(executable_path=CHROMIUM_PATH, args=arguments, env=environment) as chromium:
            page = chromium.new_page()
            assert page.goto(f"https://s1.invalid:{own_port}/").ok
            with pytest.raises(PlaywrightError, match="ERR_CERT"):
                page.goto(f"https://other.invalid:{other_port}/")


@requires_certutil
def test_console_fails_over_between_host_names_with_the_authority_trusted(browser, api, token, tmp_path):
    environment = import_browser_certificate(api, tmp_path)
    settings = replace(api.settings, endpoints=api.spec.list_api_endpoints())
    pairs = zip(settings.endpoints, api.settings.endpoints, strict=True)
    rules = ",".join(f"MAP {name} {address}".replace("https://", "") for name, address in pairs)
    arguments = [*CHROMIUM_ARGUMENTS, f"--host-resolver-rules={rules}"]

    with (
        browser.browser_type.launch(executable_path=CHROMIUM_PATH, args=arguments, env=environment) as chromium,
        open_page(chromium, settings, ignore_https_errors=False) as page,
    ):
        submit_token(page, token)
        expect(page.locator("#header")).to_contain_text("2 of 2 API servers")
        page.route("https://s1.invalid:7402/**", lambda route: route.abort())
        expect(page.locator("#header")).to_contain_text("1 of 2 API servers")
        with page.expect_response("https://s2.invalid:7402/api/v1/runs/start*"):
            confirm_command(page, "Start run")
        expect(page.get_by_role("status")).to_contain_text("run 1 running")


def focus_with_tab_key(page, target):
    expect(target).to_be_visible()
    for _ in range(60):
        page.keyboard.press("Tab")
        if target.evaluate("element => element === document.activeElement"):
            return
    raise AssertionError(f"the Tab key does not reach {target}")


def test_keyboard_starts_a_run_acknowledges_an_alarm_and_opens_a_slot(api, page):
    api.raise_alarm("fault")
    start_button = find_button(page.get_by_role("main"), "Start run")
    focus_with_tab_key(page, start_button)
    page.keyboard.press("Enter")
    focus_with_tab_key(page, page.get_by_label("Comment"))
    page.keyboard.type("typed\n")
    expect(page.get_by_role("status")).to_contain_text("run 1 running")
    expect(start_button).to_be_focused()

    for role, name in [("button", "Acknowledge"), ("link", "Slots"), ("link", "0")]:
        focus_with_tab_key(page, page.get_by_role(role, name=name, exact=True))
        page.keyboard.press("Enter")

    expect(page.get_by_role("region", name="Slot 0")).to_be_visible()
    assert (api.client.list_runs()[0].comment, api.client.list_alarms()[0].state) == ("typed", "acknowledged")


@pytest.mark.parametrize("page", [PHONE_OPTIONS], indirect=True)
def test_every_page_fits_a_phone(api, page):
    api.start_run(comment="x" * 1000)
    api.raise_alarm("fault", cause="y" * 300)
    find_button(page, "Acknowledge").tap()
    expect(page.locator("#alarms")).to_contain_text("Acknowledged by night-shift")
    for name in page.get_by_role("navigation").get_by_role("link").all_inner_texts():
        expect(select_page(page, name).locator(".loading:visible")).to_have_count(0)
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_OPTIONS["viewport"]["width"], name
        expect(page.get_by_role("status")).to_be_in_viewport()
