"""An API server that is added to the configuration while a console is open."""

import pytest

from runctl.config import load_config

CAN_CONNECT = "(url) => fetch(url).then(() => true, () => false)"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the policy blocks the added API server"),
    reason="the content security policy is fixed at the page's load",
)
def test_open_console_may_connect_to_an_added_api_server(api, browser):
    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.route("**/mock", lambda route: route.fulfill(headers={"Access-Control-Allow-Origin": "*"}))
        page.goto(api.settings.list_console_urls()[0])
        old_endpoints = api.spec.list_api_endpoints()
        if not all(page.evaluate(CAN_CONNECT, f"{endpoint}/mock") for endpoint in old_endpoints):
            pytest.fail("the policy blocks an API server that was configured from the start")
        api.apply_edit(lambda config: config["sites"][0]["racks"][2]["servers"][0]["roles"].append("api"))
        [added_endpoint] = set(load_config(api.client.get_config().text).list_api_endpoints()) - set(old_endpoints)
        assert page.evaluate(CAN_CONNECT, f"{added_endpoint}/mock"), "the policy blocks the added API server"
