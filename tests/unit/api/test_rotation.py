"""A rotation replaces the installer's token, wherever the old one was recorded."""

import pytest

from runctl.api.errors import UnauthenticatedError
from runctl.node.credentials import RotationPhase, read_expert_token, rotate_credentials
from tests.support.bundles import write_worker_bundle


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
