"""An API server that cannot reach etcd may have missed an `apply`."""

import pytest

from runctl.api.schemas.base import PARTIAL_HEADER
from tests.support.waiting import wait_until


def test_name_is_unknown_only_by_a_spec_that_etcd_confirms(api):
    http = api.create_http_client(api.expert_token)
    wait_until(lambda: http.get("/api/v1/processes/builder/addresses").status_code == 404)
    api.store.is_available = False
    response = http.get("/api/v1/processes/builder/addresses")
    assert response.status_code == 503
    assert "by that one: unknown declared process 'builder'" in response.json()["message"]


@pytest.mark.parametrize("path", ["/run-types", "/console/settings"])
def test_reply_from_the_spec_is_partial_without_etcd(api, path):
    api.store.member_servers = ["s1"]
    http = api.create_http_client(api.expert_token)
    assert PARTIAL_HEADER not in http.get(f"/api/v1{path}").headers
    api.store.is_available = False
    response = http.get(f"/api/v1{path}")
    assert response.is_success and PARTIAL_HEADER in response.headers
