"""`store recover` confirms its token in etcd, and does not need etcd."""

from tests.unit.api.test_every_command import Command

PATH, BODY = "/api/v1/store/recover", {"absent_servers": ["unknown"]}


def test_revoked_token_is_refused(api):
    command = Command(api, "/logbook")
    command.revoke_token_unnoticed()
    assert command.http.post(PATH, json=BODY).status_code == 401


def test_valid_token_is_accepted_without_etcd(api):
    api.store.is_available = False
    assert api.create_http_client(api.expert_token).post(PATH, json=BODY).status_code == 404
