import stat

import pytest
from cryptography import x509
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError

from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node import credentials
from runctl.node.credentials import CredentialsError, RotationPhase, generate_credentials, rotate_credentials


def build_spec(*hosts):
    return ClusterSpec(
        name="test", servers=tuple(ServerSpec(name=host, site="s", rack="r", host=host) for host in hosts)
    )


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def accepts_certificate(verifier, presenter, host="localhost"):
    store = Store(x509.load_pem_x509_certificates(verifier[credentials.CA_BUNDLE_FILE]))
    certificate = x509.load_pem_x509_certificate(presenter[credentials.API_IDENTITY_FILE])
    try:
        PolicyBuilder().store(store).build_server_verifier(x509.DNSName(host)).verify(certificate, [])
    except VerificationError:
        return False
    return True


def list_acceptances(verifier, presenter):
    keys = [presenter[name][: credentials.KEY_SIZE] in verifier[name] for name in credentials.KEY_FILES]
    return [accepts_certificate(verifier, presenter), *keys]


def test_credentials_are_private_and_differ_between_clusters(tmp_path):
    for name in ("first", "second"):
        generate_credentials(tmp_path / name, build_spec("10.0.0.1"))
    assert stat.S_IMODE((tmp_path / "first").stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "first").iterdir()} == {0o600}
    contents = [*read_files(tmp_path / "first").values(), *read_files(tmp_path / "second").values()]
    assert len(set(contents)) == len(contents)


def test_added_server_gets_credentials_that_the_running_ones_accept(tmp_path):
    generate_credentials(tmp_path, build_spec("old.invalid"))
    old = read_files(tmp_path)
    generate_credentials(tmp_path, build_spec("old.invalid", "new.invalid"))
    new = read_files(tmp_path)
    assert not accepts_certificate(old, old, "new.invalid")
    assert accepts_certificate(old, new, "new.invalid") and all(list_acceptances(new, old))
    assert new[credentials.EXPERT_TOKEN_FILE] == old[credentials.EXPERT_TOKEN_FILE]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_adjacent_rotation_phases_accept_each_other_and_the_last_rejects_the_first(tmp_path, is_interrupted):
    spec = build_spec("10.0.0.1")
    generate_credentials(tmp_path, spec)
    first = previous = read_files(tmp_path)
    for phase in RotationPhase:
        if is_interrupted:
            credentials._rotate_key_file(tmp_path / credentials.CLUSTER_KEY_FILE, phase)
        rotate_credentials(tmp_path, spec, phase)
        current = read_files(tmp_path)
        assert all(list_acceptances(previous, current) + list_acceptances(current, previous))
        previous = current
    assert not any(list_acceptances(current, first))


def test_rotation_phase_cannot_be_skipped(tmp_path):
    generate_credentials(tmp_path, build_spec())
    files = read_files(tmp_path)
    with pytest.raises(CredentialsError, match="is 'prepare', not 'activate'"):
        rotate_credentials(tmp_path, build_spec(), RotationPhase.ACTIVATE)
    assert read_files(tmp_path) == files


def test_missing_bundle_does_not_replace_the_keys(tmp_path):
    generate_credentials(tmp_path, build_spec())
    files = read_files(tmp_path)
    (tmp_path / credentials.CA_BUNDLE_FILE).unlink()
    generate_credentials(tmp_path, build_spec())
    assert all(list_acceptances(files, read_files(tmp_path)))
