"""The shift console in a real Chromium."""

import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 30_000
LAPTOP_OPTIONS = {"viewport": {"width": 1366, "height": 768}}
PHONE_OPTIONS = {"viewport": {"width": 390, "height": 844}, "is_mobile": True, "has_touch": True}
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

requires_certutil = pytest.mark.skipif(not shutil.which("certutil"), reason="importing a certificate needs `certutil`")


@contextmanager
def launch_chromium():
    expect.set_options(timeout=TIMEOUT_MS)
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=CHROMIUM_ARGUMENTS) as browser,
    ):
        yield browser


@contextmanager
def open_page(browser, settings, **options):
    """Yield the page at the sign-in form. A script error, a CSP violation or a request to another origin fails."""
    # Ignoring HTTPS errors is the equivalent of accepting the warning about the test cluster's CA.
    with browser.new_context(**{"ignore_https_errors": True, **LAPTOP_OPTIONS, **options}) as context:
        page = context.new_page()
        script_errors, messages, urls = [], [], []
        page.on("pageerror", lambda error: script_errors.append(error.stack))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(settings.list_console_urls()[0])
        yield page
    assert script_errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.startswith(tuple(f"{origin}/" for origin in settings.endpoints))] == []


@contextmanager
def open_console(settings):
    with launch_chromium() as browser, open_page(browser, settings) as page:
        yield page


def find_button(scope, name):
    return scope.get_by_role("button", name=name, exact=True)


def click_button(scope, name):
    find_button(scope, name).click()


def click_link(scope, name):
    scope.get_by_role("link", name=name, exact=True).click()


def submit_token(page, token):
    page.get_by_label("Token").fill(token)
    click_button(page, "Sign in")


def submit_dialog(page, label, values=None):
    """Fill in the open dialog's fields by their labels, and confirm with the keyboard."""
    dialog = page.get_by_role("dialog")
    for field_label, value in (values or {}).items():
        field = dialog.get_by_label(field_label)
        field.set_checked(value) if isinstance(value, bool) else field.fill(value)
    find_button(dialog, label).press("Enter")
    return dialog


def confirm_command(page, label, values=None, scope=None):
    click_button(scope or page.get_by_role("main"), label)
    expect(submit_dialog(page, label, values)).to_have_count(0)


def select_page(page, name):
    link = page.get_by_role("navigation").get_by_role("link", name=name)
    link.click()
    expect(link).to_have_attribute("aria-current", "page")
    return page.get_by_role("main")
