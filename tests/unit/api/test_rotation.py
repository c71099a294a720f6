"""A rotation replaces the installer's token, wherever the old one was recorded."""

import pytest

from runctl.api.errors import UnauthenticatedError
from runctl.node.credentials import RotationPhase, read_expert_token, rotate_credentials
from tests.support.bundles import write_worker_bundle
from tests.support.waiting import wait_until


def test_bundle_holds_no_token_even_if_an_earlier_release_wrote_it(tmp_path):
    bundle_directory = write_worker_bundle(tmp_path)
    token = read_expert_token(tmp_path / "installation" / "credentials")
    (bundle_directory / "credentials" / "expert.token").write_text(token)
    write_worker_bundle(tmp_path)
    assert [path for path in bundle_directory.rglob("*.*") if token.encode() in path.read_bytes()] == []


def test_rotation_of_an_earlier_installation_ends_its_token_without_a_lockout(api):
    (api.credentials_directory / "expert.digest").unlink(missing_ok=True)
    # This also stores the record of the installer's token in etcd.
    operator_token = api.client.create_token("night-shift", "operator").token
    endpoint = api.start_server("second")
    for phase in RotationPhase:
        rotate_credentials(api.credentials_directory, api.spec, phase)
        token = read_expert_token(api.credentials_directory)
        assert api.create_client(token, [endpoint]).list_tokens()
        api.stop_server(endpoint)
        endpoint = api.start_server("second")
    with pytest.raises(UnauthenticatedError):
        api.create_client(api.expert_token, [endpoint]).list_tokens()
    assert [row.name for row in api.create_client(token, [endpoint]).list_tokens()] == ["admin", "night-shift"]
    assert api.create_client(operator_token, [endpoint]).list_partitions()


@pytest.mark.parametrize(
    ("phase_count", "revocation_count", "is_new_token_valid"), [(1, 1, True), (1, 2, False), (2, 1, False)]
)
def test_revoking_admin_spares_its_replacement_until_that_is_active(
    api, phase_count, revocation_count, is_new_token_valid
):
    def is_valid(token):
        try:
            return bool(api.create_client(token, [endpoint]).list_tokens())
        except UnauthenticatedError:
            return False

    expert_token = api.client.create_token("expert", "expert").token
    rotate_credentials(api.credentials_directory, api.spec, RotationPhase.PREPARE)
    new_token = read_expert_token(api.credentials_directory, "expert-next.token")
    if phase_count == 2:
        rotate_credentials(api.credentials_directory, api.spec, RotationPhase.ACTIVATE)
    endpoint = api.start_server("second")
    expert = api.create_client(expert_token, [endpoint])
    for _ in range(revocation_count):
        expert.revoke_token("admin")
    assert sum(row.name == "admin" and not row.revoked_by for row in expert.list_tokens()) == is_new_token_valid
    wait_until(lambda: (is_valid(api.expert_token), is_valid(new_token)) == (False, is_new_token_valid))
