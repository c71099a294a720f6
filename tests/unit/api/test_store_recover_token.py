"""`store recover` confirms its token in etcd, and does not need etcd."""

from runctl.config import load_config
from runctl.model.identifiers import NodeKind
from runctl.model.spec import PORT_OFFSETS
from tests.support.api_server import CONFIG_TEXT
from tests.support.waiting import wait_until
from tests.unit.api.test_every_command import Command

PATH, BODY = "/api/v1/store/recover", {"absent_servers": ["unknown"]}


def test_revoked_token_is_refused(api):
    command = Command(api, "/logbook")
    command.revoke_token_unnoticed()
    assert command.http.post(PATH, json=BODY).status_code == 401


def test_valid_token_is_accepted_without_etcd(api):
    api.store.is_available = False
    assert api.create_http_client(api.expert_token).post(PATH, json=BODY).status_code == 404


def test_revocation_that_only_another_server_knows_counts_without_etcd(api):
    token = api.client.create_token("former", "expert").token
    api.stop_server(api.endpoint)
    peer_endpoint = api.start_server("peer")
    api.create_client(endpoints=[peer_endpoint]).revoke_token("former")
    wait_until(lambda: api.create_http_client(token, peer_endpoint).get("/api/v1/identity").status_code == 401)
    api.store.is_available = False
    base_port = int(peer_endpoint.rpartition(":")[2]) - PORT_OFFSETS[NodeKind.API]
    peer = f"host: 127.0.0.1, base_port: {base_port}, roles: [api]"
    api.spec = load_config(CONFIG_TEXT.replace("host: s3.invalid, roles: [storage]", peer))
    endpoint = api.start_server("first")

    response = api.create_http_client(token, endpoint).post(PATH, json=BODY)
    assert response.status_code == 401 and "on s3" in response.json()["message"]
    assert api.create_http_client(api.expert_token, endpoint).post(PATH, json=BODY).status_code == 404
    api.stop_server(peer_endpoint)
    assert api.create_http_client(api.expert_token, endpoint).post(PATH, json=BODY).status_code == 404
