"""A distribution's Firefox, driven over WebDriver BiDi. Playwright supports only its own build."""

import asyncio
import itertools
import json
import shutil
import subprocess
from contextlib import asynccontextmanager

import aiohttp
import pytest

from tests.support.waiting import wait_until

FIREFOX_PATH = shutil.which("firefox-esr") or shutil.which("firefox")
TIMEOUT_S = 30
# The equivalent of allowing notifications, and two names for loopback.
PREFERENCES = """
user_pref("permissions.default.desktop-notification", 1);
user_pref("network.dns.localDomains", "s1.invalid,other.invalid");
"""

requires_firefox = pytest.mark.skipif(FIREFOX_PATH is None, reason="this test needs `firefox-esr` or `firefox` on PATH")


class FirefoxTab:
    """Elements are selected by XPath."""

    def __init__(self, websocket):
        self._websocket = websocket
        self._command_ids = itertools.count()
        self._context = None
        self.script_errors = []

    async def open_url(self, url, ignores_certificate_errors):
        capabilities = {"alwaysMatch": {"acceptInsecureCerts": ignores_certificate_errors}}
        await self._send_command("session.new", capabilities=capabilities)
        await self._send_command("session.subscribe", events=["log.entryAdded"])
        self._context = await self.open_other_tab()
        await self.navigate(url)

    async def navigate(self, url):
        await self._send_command("browsingContext.navigate", context=self._context, url=url, wait="complete")

    async def open_other_tab(self):
        return (await self._send_command("browsingContext.create", type="tab"))["context"]

    async def evaluate(self, expression):
        """Return a primitive value, or the ID of an element."""
        target = {"context": self._context}
        reply = await self._send_command("script.evaluate", expression=expression, target=target, awaitPromise=False)
        assert reply["type"] == "success", reply
        return reply["result"].get("sharedId") or reply["result"].get("value")

    async def wait_until(self, expression):
        async with asyncio.timeout(TIMEOUT_S):
            while not (value := await self.evaluate(expression)):
                await asyncio.sleep(0.1)
        return value

    async def wait_for_element(self, xpath):
        return await self.wait_until(f"document.evaluate({json.dumps(xpath)}, document).iterateNext()")

    async def click(self, xpath):
        origin = {"type": "element", "element": {"sharedId": await self.wait_for_element(xpath)}}
        presses = [{"type": action, "button": 0} for action in ("pointerDown", "pointerUp")]
        await self._perform_actions("pointer", [{"type": "pointerMove", "x": 0, "y": 0, "origin": origin}, *presses])

    async def type_text(self, xpath, text):
        await self.click(xpath)
        actions = [{"type": action, "value": key} for key in text for action in ("keyDown", "keyUp")]
        await self._perform_actions("key", actions)

    async def _perform_actions(self, device, actions):
        sources = [{"type": device, "id": device, "actions": actions}]
        await self._send_command("input.performActions", context=self._context, actions=sources)

    async def _send_command(self, method, **parameters):
        command_id = next(self._command_ids)
        await self._websocket.send_json({"id": command_id, "method": method, "params": parameters})
        while (message := await self._websocket.receive_json(timeout=TIMEOUT_S)).get("id") != command_id:
            if message["params"].get("type") == "javascript":
                self.script_errors.append(message["params"]["text"])
        assert message["type"] == "success", message
        return message["result"]


@asynccontextmanager
async def open_firefox(url, profile_directory, authority_path=None):
    """Yield a tab at `url`. A script error fails. Without `authority_path`, every certificate is accepted."""
    profile_directory.mkdir()
    (profile_directory / "user.js").write_text(PREFERENCES)
    if authority_path:
        for arguments in (["-N", "--empty-password"], ["-A", "-n", "runctl", "-t", "C,,", "-i", authority_path]):
            subprocess.run(["certutil", "-d", f"sql:{profile_directory}", *arguments], check=True)
    address_path = profile_directory / "WebDriverBiDiServer.json"
    command = [FIREFOX_PATH, "--headless", "--no-remote", "--profile", profile_directory, "--remote-debugging-port=0"]
    with subprocess.Popen([*command, "about:blank"]) as process:
        try:
            address = json.loads(wait_until(lambda: address_path.exists() and address_path.read_text()))
            websocket_url = f"ws://127.0.0.1:{address['ws_port']}/session"
            async with aiohttp.ClientSession() as session, session.ws_connect(websocket_url) as websocket:
                tab = FirefoxTab(websocket)
                await tab.open_url(url, ignores_certificate_errors=authority_path is None)
                yield tab
        finally:
            process.terminate()
    assert tab.script_errors == []
