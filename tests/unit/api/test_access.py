"""Authentication, roles and request limits, on every endpoint that the application has."""

import re
from unittest.mock import Mock

import pytest

from runctl.api.errors import CommandRefusedError, UnauthenticatedError
from runctl.api.schemas.tokens import Role
from runctl.api_server.app import create_app
from runctl.api_server.auth import get_required_role
from runctl.api_server.middleware import MAX_BODY_BYTES
from runctl.api_server.routes import load_route_modules
from runctl.api_server.token_registry import CACHE_FILE
from tests.support.waiting import wait_until

ALLOWED_ROLES = {
    None: {"viewer", "operator", "expert", "alert"},
    "viewer": {"viewer", "operator", "expert"},
    "operator": {"operator", "expert"},
    "expert": {"expert"},
    "alert": {"alert", "operator", "expert"},
}


def list_endpoints():
    for module in load_route_modules():
        for route in module.router.routes:
            (method,) = route.methods
            yield method, "/api/v1" + re.sub(r"\{[^}]*\}", "1", route.path), get_required_role(route)


def is_token_accepted(api, token, endpoint):
    return api.create_http_client(token, endpoint).get("/api/v1/identity").is_success


def test_every_endpoint_refuses_a_missing_wrong_or_revoked_token(api):
    revoked_token = api.client.create_token("former", Role.EXPERT).token
    api.client.revoke_token("former")
    revision = api.store.revision
    endpoints = [*list_endpoints(), ("GET", "/metrics", None), ("GET", "/api/v1/openapi.json", None)]
    for token in (None, "wrong", api.expert_token[:-1], revoked_token):
        http = api.create_http_client(token)
        for method, path, _ in endpoints:
            assert http.request(method, path, json={}).status_code == 401, path
    assert api.store.revision == revision


@pytest.mark.parametrize("role", [Role.ALERT, Role.VIEWER, Role.OPERATOR])
def test_every_endpoint_refuses_a_role_that_is_too_low(api, role):
    http = api.create_http_client(api.client.create_token("user", role).token)
    revision = api.store.revision
    forbidden = [(method, path) for method, path, required in list_endpoints() if role not in ALLOWED_ROLES[required]]
    assert forbidden
    for method, path in forbidden:
        assert http.request(method, path, json={}).status_code == 403, path
    assert api.store.revision == revision


def test_alert_token_reads_only_the_clock_and_its_own_identity(api):
    http = api.create_http_client(api.client.create_token("snews", Role.ALERT).token)
    bodies = {"/api/v1/replica/checkpoint": {"stream": "reduced", "unread": {}}, "/api/v1/replica/alarm": {"cause": ""}}
    status_codes = {
        path.removeprefix("/api/v1"): http.request(method, path, json=bodies.get(path)).status_code
        for method, path, required in list_endpoints()
        if required is None
    }
    replica_paths = ["/replica/alarm", "/replica/checkpoint", "/replica/share"]
    assert status_codes == {"/clock": 200, "/identity": 200} | dict.fromkeys(replica_paths, 409)


def test_viewer_cannot_change_the_store(api):
    http = api.create_http_client(api.client.create_token("user", Role.VIEWER).token)
    revision = api.store.revision
    for method, path, _ in list_endpoints():
        if method != "GET":
            http.request(method, path, json={})
    assert api.store.revision == revision


def test_revocation_reaches_every_server(api):
    second_endpoint = api.start_server("second")
    token = api.client.create_token("night-shift", Role.OPERATOR).token
    assert is_token_accepted(api, token, second_endpoint)
    api.client.revoke_token("night-shift")
    assert not is_token_accepted(api, token, api.endpoint)
    wait_until(lambda: not is_token_accepted(api, token, second_endpoint))


def test_server_restarted_without_etcd_accepts_valid_tokens_only(api):
    alert_token = api.client.create_token("snews", Role.ALERT).token
    revoked_token = api.client.create_token("former", Role.OPERATOR).token
    api.client.revoke_token("former")
    cache_path = api.directory / "first" / CACHE_FILE
    wait_until(lambda: cache_path.exists() and b'"revoked_by":"admin"' in cache_path.read_bytes())
    api.stop_server(api.endpoint)
    second_client = api.create_client(endpoints=[api.start_server("second")])
    missed_token = second_client.create_token("gcn", Role.ALERT).token
    api.store.is_available = False

    endpoint = api.start_server("first")

    assert api.create_client(alert_token, [endpoint]).get_identity().name == "snews"
    assert api.create_client(missed_token, [endpoint]).get_identity().role is Role.ALERT
    assert not is_token_accepted(api, revoked_token, endpoint)
    assert not is_token_accepted(api, missed_token[:-2], endpoint)


def test_restoring_an_older_store_does_not_undo_a_revocation(api):
    user = api.create_user("former", Role.OPERATOR)
    snapshot = api.store.take_snapshot()
    api.client.revoke_token("former")

    async def restore_store():
        api.store.restore_snapshot(snapshot)

    api.run_coroutine(restore_store())
    api.client.create_token("other", Role.VIEWER)
    with pytest.raises(UnauthenticatedError, match="revoked"):
        user.get_identity()
    assert not is_token_accepted(api, user.settings.token, api.start_server("second"))


def test_store_holds_no_token_and_a_retry_returns_the_same_one(api):
    first, second = (api.client.create_token("user", Role.VIEWER, request_id="r1") for _ in range(2))
    assert first == second
    for token in (first.token, api.expert_token):
        assert not any(token[:32].encode() in entry.value for entry in api.store.entries.values())


def test_initial_token_can_be_revoked_once_another_expert_exists(api):
    with pytest.raises(CommandRefusedError, match="last expert token"):
        api.client.revoke_token("admin")
    api.create_user("successor", Role.EXPERT).revoke_token("admin")
    assert not is_token_accepted(api, api.expert_token, api.endpoint)


@pytest.mark.parametrize("is_chunked", [False, True])
def test_oversized_body_is_refused_with_the_limit(api, is_chunked):
    body = b" " * (MAX_BODY_BYTES + 1)
    http = api.create_http_client(api.expert_token)
    response = http.post("/api/v1/logbook", content=iter([body]) if is_chunked else body)
    assert response.status_code == 413
    assert str(MAX_BODY_BYTES) in response.json()["message"]


@pytest.mark.parametrize(
    "body",
    [b"{", b"[]", b"\xff", b'{"txet": "a"}', b'{"text": " "}', b'{"text": "\\ud800"}', b"[" * 100_000],
    ids=lambda body: repr(body[:20]),
)
def test_malformed_body_is_bad_input(api, body):
    http = api.create_http_client(api.expert_token)
    response = http.post("/api/v1/logbook", content=body, headers={"Content-Type": "application/json"})
    assert (response.status_code, response.json()["error"]) == (400, "bad_input")
    assert api.client.list_notes() == []


def test_browser_may_call_with_a_bearer_token_from_another_origin(api):
    headers = {
        "Origin": "https://console.invalid",
        "Access-Control-Request-Method": "POST",
        "Access-Control-Request-Headers": "authorization,content-type",
    }
    response = api.create_http_client(None).options("/api/v1/logbook", headers=headers)
    assert (response.status_code, response.headers["access-control-allow-origin"]) == (200, "*")
    assert "access-control-allow-credentials" not in response.headers


@pytest.mark.filterwarnings("error:.*parameter is deprecated")
def test_application_uses_no_deprecated_argument_and_has_no_html_documentation():
    paths = {getattr(route, "path", None) for route in create_app(Mock()).routes}
    assert "/api/v1/openapi.json" in paths and paths.isdisjoint({"/docs", "/redoc"})


def test_openapi_describes_ticks_as_strings(api):
    document = api.create_http_client(api.expert_token).get("/api/v1/openapi.json").json()
    assert "get" in document["paths"]["/api/v1/status"]
    assert document["components"]["schemas"]["SlotInfo"]["properties"]["saved_tick"]["type"] == "string"


def test_openapi_has_no_list_of_types_which_the_lowest_fastapi_refuses(api):
    assert '"type":[' not in api.create_http_client(api.expert_token).get("/api/v1/openapi.json").text
