"""The credentials directory of a cluster: its generation and its rotation.

A rotation has three phases. Directories that are one phase apart accept each other, so the servers can take each phase
one at a time. The next phase may start only when every daemon has restarted with the previous one.
"""

import hashlib
import secrets
from enum import StrEnum
from pathlib import Path

from runctl.model.spec import ClusterSpec
from runctl.node.certificates import create_authority, extract_certificate, issue_identity
from runctl.node.files import write_file_atomically

KEY_SIZE = 32
# One or more concatenated keys. The transport signs with the first and accepts any.
CLUSTER_KEY_FILE = "cluster.key"
FRONTEND_KEY_FILE = "frontend.key"
# The certificates of the trusted authorities. This is the only file that is not secret.
CA_BUNDLE_FILE = "ca.crt"
# Each .pem file holds a certificate and its private key, so that one rename replaces both.
CA_IDENTITY_FILE = "ca.pem"
NEXT_CA_IDENTITY_FILE = "ca-next.pem"
ETCD_IDENTITY_FILE = "etcd.pem"
API_IDENTITY_FILE = "api.pem"
EXPERT_TOKEN_FILE = "expert.token"
NEXT_EXPERT_TOKEN_FILE = "expert-next.token"
# The digests of the installer's tokens that the API accepts, one per line. Servers get these instead of the tokens.
EXPERT_DIGEST_FILE = "expert.digest"
_PENDING_PREFIX = "pending "

KEY_FILES = (CLUSTER_KEY_FILE, FRONTEND_KEY_FILE)
# No daemon reads these, so they are not copied to the servers.
INSTALLER_FILES = (CA_IDENTITY_FILE, NEXT_CA_IDENTITY_FILE, EXPERT_TOKEN_FILE, NEXT_EXPERT_TOKEN_FILE)


class CredentialsError(ValueError):
    """The directory is not in the state that the operation requires. Nothing was changed."""


class RotationPhase(StrEnum):
    # Accept the new credentials too.
    PREPARE = "prepare"
    # Present the new credentials.
    ACTIVATE = "activate"
    # Stop accepting the old credentials.
    RETIRE = "retire"


def generate_credentials(directory: Path, spec: ClusterSpec) -> None:
    """Create the missing credentials, and issue certificates for the hosts of `spec`.

    Existing keys, the authority and the token are kept. After servers have been added to `spec`, a second call yields
    a directory for the new servers that the running ones accept.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.chmod(0o700)
    if not (directory / CA_BUNDLE_FILE).exists():
        contents = {name: secrets.token_bytes(KEY_SIZE) for name in KEY_FILES}
        contents[EXPERT_TOKEN_FILE] = _generate_token()
        contents[CA_IDENTITY_FILE] = create_authority()
        for name, content in contents.items():
            if not (directory / name).exists():
                write_file_atomically(directory / name, content)
        _write_bundle(directory, CA_IDENTITY_FILE)
    _issue_identities(directory, _read_authority(directory), spec)
    if not (directory / EXPERT_DIGEST_FILE).exists():
        _write_digests(directory, EXPERT_TOKEN_FILE)


def read_keys(path: Path) -> list[bytes]:
    content = path.read_bytes()
    if not content or len(content) % KEY_SIZE:
        raise CredentialsError(f"{path} has {len(content)} bytes; expected one or more keys of {KEY_SIZE} bytes")
    return [content[offset : offset + KEY_SIZE] for offset in range(0, len(content), KEY_SIZE)]


def read_expert_token(directory: Path, filename: str = EXPERT_TOKEN_FILE) -> str:
    return (directory / filename).read_text().strip()


def compute_token_digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def read_expert_digests(directory: Path) -> list[str]:
    if (directory / EXPERT_DIGEST_FILE).exists():
        return [line.removeprefix(_PENDING_PREFIX) for line in _read_digest_lines(directory)]
    # A bundle of a release before 0.3.0 has the token itself.
    return [compute_token_digest(read_expert_token(directory))]


def read_pending_digests(directory: Path) -> list[str]:
    """Return the digest of the token that the phase `prepare` has created, until `activate` puts it in client.yaml."""
    lines = _read_digest_lines(directory) if (directory / EXPERT_DIGEST_FILE).exists() else []
    return [line.removeprefix(_PENDING_PREFIX) for line in lines if line.startswith(_PENDING_PREFIX)]


def _read_digest_lines(directory: Path) -> list[str]:
    return (directory / EXPERT_DIGEST_FILE).read_text().splitlines()


def compute_credentials_id(directory: Path) -> str:
    """Return a value that changes with each phase of a rotation, and reveals no key."""
    return hashlib.sha256(b"credentials ID " + (directory / CLUSTER_KEY_FILE).read_bytes()).hexdigest()[:16]


def get_next_rotation_phase(directory: Path) -> RotationPhase:
    if (directory / CA_BUNDLE_FILE).read_bytes() == extract_certificate(_read_authority(directory)):
        return RotationPhase.PREPARE
    return RotationPhase.ACTIVATE if (directory / NEXT_CA_IDENTITY_FILE).exists() else RotationPhase.RETIRE


def rotate_credentials(directory: Path, spec: ClusterSpec, phase: RotationPhase) -> None:
    """Apply `phase` to `directory`. Its last write marks it as done, so an interrupted phase can be repeated."""
    expected_phase = get_next_rotation_phase(directory)
    if phase is not expected_phase:
        raise CredentialsError(f"the next rotation phase of {directory} is '{expected_phase}', not '{phase}'")
    for name in KEY_FILES:
        _rotate_key_file(directory / name, phase)
    if phase is RotationPhase.PREPARE:
        write_file_atomically(directory / NEXT_EXPERT_TOKEN_FILE, _generate_token())
        _write_digests(directory, EXPERT_TOKEN_FILE, NEXT_EXPERT_TOKEN_FILE)
        write_file_atomically(directory / NEXT_CA_IDENTITY_FILE, create_authority())
        _write_bundle(directory, CA_IDENTITY_FILE, NEXT_CA_IDENTITY_FILE)
    elif phase is RotationPhase.ACTIVATE:
        # It is missing if this phase was interrupted, or if a release before 0.3.0 applied `prepare`.
        if (directory / NEXT_EXPERT_TOKEN_FILE).exists():
            (directory / NEXT_EXPERT_TOKEN_FILE).replace(directory / EXPERT_TOKEN_FILE)
        _write_digest_lines(directory, read_expert_digests(directory))
        _issue_identities(directory, (directory / NEXT_CA_IDENTITY_FILE).read_bytes(), spec)
        (directory / NEXT_CA_IDENTITY_FILE).replace(directory / CA_IDENTITY_FILE)
    else:
        _write_digests(directory, EXPERT_TOKEN_FILE)
        _write_bundle(directory, CA_IDENTITY_FILE)


def _generate_token() -> bytes:
    return f"{secrets.token_hex(KEY_SIZE)}\n".encode()


def _write_digests(directory: Path, *token_files: str) -> None:
    prefixes = {NEXT_EXPERT_TOKEN_FILE: _PENDING_PREFIX}
    lines = [prefixes.get(name, "") + compute_token_digest(read_expert_token(directory, name)) for name in token_files]
    _write_digest_lines(directory, lines)


def _write_digest_lines(directory: Path, lines: list[str]) -> None:
    write_file_atomically(directory / EXPERT_DIGEST_FILE, "".join(f"{line}\n" for line in lines).encode())


def _rotate_key_file(path: Path, phase: RotationPhase) -> None:
    """Go from [old] to [old, new], [new, old, new] and [new]. The repeated key makes each step idempotent."""
    keys = path.read_bytes()
    if phase is RotationPhase.PREPARE:
        keys = keys[:KEY_SIZE] + secrets.token_bytes(KEY_SIZE)
    elif phase is RotationPhase.ACTIVATE:
        keys = keys[-KEY_SIZE:] + keys[-2 * KEY_SIZE :]
    else:
        keys = keys[:KEY_SIZE]
    write_file_atomically(path, keys)


def _read_authority(directory: Path) -> bytes:
    path = directory / CA_IDENTITY_FILE
    if not path.exists():
        raise CredentialsError(f"{path} does not exist; use the directory in which the credentials were generated")
    return path.read_bytes()


def _write_bundle(directory: Path, *authority_files: str) -> None:
    certificates = (extract_certificate((directory / name).read_bytes()) for name in authority_files)
    write_file_atomically(directory / CA_BUNDLE_FILE, b"".join(certificates))


def _issue_identities(directory: Path, authority: bytes, spec: ClusterSpec) -> None:
    # Every host is listed, so a role can move to any server without a new certificate.
    hosts = sorted({"localhost", "127.0.0.1", *(server.host for server in spec.servers)})
    write_file_atomically(directory / ETCD_IDENTITY_FILE, issue_identity(authority, "etcd", hosts, is_client=True))
    write_file_atomically(directory / API_IDENTITY_FILE, issue_identity(authority, "api", hosts, is_client=False))
