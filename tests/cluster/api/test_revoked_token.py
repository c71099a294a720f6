"""A token that was revoked while an API server was away."""

import contextlib
import ssl

import httpx
import pytest

from runctl.model.identifiers import NodeKind
from tests.support.waiting import wait_until


@pytest.mark.parametrize("fault", ["power-loss", "pause"])
def test_returning_server_serves_no_read_to_a_revoked_token(start_cluster, fault):
    cluster = start_cluster("small")
    client, node = cluster.client, cluster.spec.list_nodes(NodeKind.API)[-1]
    token = client.create_token("former-shift", "viewer").token
    tls_context = ssl.create_default_context(cadata=client.settings.ca_certificate)
    tls_context.check_hostname = False
    with httpx.Client(verify=tls_context, headers={"Authorization": f"Bearer {token}"}, trust_env=False) as http:

        def get_status_code():
            with contextlib.suppress(httpx.TransportError):
                return http.get(f"{client.settings.endpoints[-1]}/api/v1/status").status_code

        assert get_status_code() == 200
        cache_directory = cluster.directory / "servers" / node.server.name
        wait_until(lambda: any(b"former-shift" in path.read_bytes() for path in cache_directory.rglob("tokens.json")))
        cluster.inject_fault(fault, f"server/{node.server.name}")
        client.revoke_token("former-shift")
        cluster.restore(f"server/{node.server.name}")
        assert wait_until(get_status_code, interval_s=0.005) == 401
