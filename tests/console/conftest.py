import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from tests.support.browser import CHROMIUM_PATH, launch_chromium, open_page, submit_token
from tests.support.scripted_cluster import ScriptedCluster


@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("the console tests need `chromium` on PATH")
    with launch_chromium() as chromium:
        yield chromium


@pytest.fixture
def api(tmp_path, request):
    """Indirect parametrization sets the cluster's size."""
    cluster = ScriptedCluster(tmp_path, **getattr(request, "param", {}))
    yield cluster
    cluster.close()


@pytest.fixture
def token(api):
    return api.client.create_token("night-shift", Role.OPERATOR).token


@pytest.fixture
def page(browser, api, token, request):
    """The overview of a signed-in operator. Indirect parametrization sets the browser context's options."""
    with open_page(browser, api.settings, **getattr(request, "param", {})) as console_page:
        submit_token(console_page, token)
        expect(console_page.locator("#run-control")).to_contain_text("Control lock is free")
        yield console_page
