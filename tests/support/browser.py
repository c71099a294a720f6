"""The shift console in a real Chromium."""

import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 30_000
CHROMIUM_PATH = shutil.which("chromium")
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]

requires_chromium = pytest.mark.skipif(CHROMIUM_PATH is None, reason="the console tests need `chromium` on PATH")


@contextmanager
def open_console(settings):
    """Yield the page at the sign-in form. A script error, a CSP violation or a request to another origin fails."""
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=CHROMIUM_ARGUMENTS)
        # The equivalent of accepting the warning about the test cluster's CA.
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1680, "height": 1050})
        script_errors, messages, urls = [], [], []
        page.on("pageerror", lambda error: script_errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(settings.list_console_urls()[0])
        yield page
        browser.close()
    assert script_errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.startswith(tuple(f"{origin}/" for origin in settings.endpoints))] == []


def click_button(scope, name):
    scope.get_by_role("button", name=name, exact=True).click()


def submit_token(page, token):
    page.get_by_label("Token").fill(token)
    click_button(page, "Sign in")


def confirm_command(page, label, values=None):
    """Click the button `label`, fill in the dialog's fields by their labels, and confirm."""
    click_button(page, label)
    dialog = page.get_by_role("dialog")
    for field_label, value in (values or {}).items():
        dialog.get_by_label(field_label).fill(value)
    click_button(dialog, label)
    expect(dialog).to_have_count(0)


def select_tab(page, name):
    page.get_by_role("tab", name=name).click()
    return page.get_by_role("tabpanel")
