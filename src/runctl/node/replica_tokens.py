"""API tokens that agents give to replicas of declared processes. Each names its replica's epoch."""

import base64
import hmac
from collections.abc import Iterable

import msgspec

from runctl.model.processes import ReplicaRecord

TOKEN_PREFIX = "replica."


class ReplicaClaims(msgspec.Struct, frozen=True):
    name: str
    epoch: int
    role: str
    # That of the version which runs under `epoch`, or "" if it has none.
    partition: str = ""


def build_replica_claims(replica: ReplicaRecord) -> ReplicaClaims:
    return ReplicaClaims(replica.name, replica.epoch, replica.process.api_role, replica.process.partition or "")


def sign_replica_token(key: bytes, claims: ReplicaClaims) -> str:
    body = TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.json.encode(claims)).decode()
    return f"{body}.{_compute_signature(key, body)}"


def verify_replica_token(keys: Iterable[bytes], token: str) -> ReplicaClaims | None:
    body, _, signature = token.rpartition(".")
    if not any(hmac.compare_digest(signature.encode(), _compute_signature(key, body).encode()) for key in keys):
        return None
    return msgspec.json.decode(base64.urlsafe_b64decode(body.removeprefix(TOKEN_PREFIX)), type=ReplicaClaims)


def _compute_signature(key: bytes, body: str) -> str:
    return hmac.new(key, f"runctl replica token {body}".encode(), "sha256").hexdigest()
