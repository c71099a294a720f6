"""One pass in Firefox. It also has the hidden tab, because Playwright keeps every page of Chromium visible."""

import asyncio

import pytest

from runctl.client.browser_certificate import fetch_browser_certificate
from tests.support.browser import requires_certutil
from tests.support.firefox import open_firefox, requires_firefox
from tests.support.https_server import serve_https

# The browser's own classes still do the work.
RECORD_ANNOUNCEMENTS = """
    window.announcements = [];
    window.Notification = class extends Notification {
        constructor(title, options) {
            super(title, options);
            announcements.push(options.body);
        }
    };
    window.OscillatorNode = class extends OscillatorNode {
        start(time) {
            super.start(time);
            announcements.push("tone");
        }
    };
"""


@requires_firefox
def test_firefox_operates_the_console_and_announces_an_alarm_in_a_hidden_tab(api, token, tmp_path):
    async def work_shift():
        async with open_firefox(api.settings.list_console_urls()[0], tmp_path / "firefox") as tab:
            await tab.type_text("//input[@name='token']", token)
            await tab.click("//button[.='Sign in']")
            await tab.click("//button[.='Start run'][@aria-disabled='false']")
            await tab.type_text("//input[@name='comment']", "from Firefox")
            await tab.click("//dialog//button[.='Start run']")
            await tab.wait_for_element("//h2[.='Data is safe']")
            await tab.wait_for_element("//*[@role='figure']//canvas")
            await tab.click("//a[.='Run 1']")
            await tab.wait_for_element("//dd[.='from Firefox']")
            for name in (await tab.evaluate("[...document.querySelectorAll('nav a')].map((a) => a.text).join()")).split(
                ","
            ):
                await tab.click(f"//nav/a[.='{name}']")
                await tab.wait_for_element(f"//nav/a[.='{name}'][@aria-current='page']")
            await tab.evaluate(RECORD_ANNOUNCEMENTS)
            await tab.open_other_tab()
            await tab.wait_until("document.hidden")

            api.raise_alarm("rack_down/r1", cause="rack r1 is down")

            await tab.wait_until("announcements.includes('Rack r1 is down') && announcements.includes('tone')")
            await tab.wait_until("document.hidden && document.title.startsWith('(1) Recording, but at risk')")
            await tab.wait_for_element("//link[@href='/console/icon-alarm.svg']")
            api.client.acknowledge_alarm("rack_down/r1")
            await tab.wait_until("document.title.startsWith('Recording')")
            assert await tab.evaluate("announcements.filter((text) => text !== 'tone').length") == 1

    asyncio.run(work_shift())


@requires_certutil
@requires_firefox
def test_firefox_refuses_a_certificate_of_the_authority_for_another_site(api, tmp_path):
    async def visit_sites(own_port, other_port):
        async with open_firefox(
            f"https://s1.invalid:{own_port}/", tmp_path / "profile", tmp_path / "browser.crt"
        ) as tab:
            with pytest.raises(AssertionError, match=r"insecure certificate|ERROR_CERT|NS_ERROR_GENERATE_FAILURE"):
                await tab.navigate(f"https://other.invalid:{other_port}/")

    (tmp_path / "browser.crt").write_text(fetch_browser_certificate(api.settings))
    with (
        serve_https(api, "s1.invalid", tmp_path) as own_port,
        serve_https(api, "other.invalid", tmp_path) as other_port,
    ):
        asyncio.run(visit_sites(own_port, other_port))
