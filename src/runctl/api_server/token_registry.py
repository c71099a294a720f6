"""Which bearer tokens are valid.

Alerts are never refused, so authentication cannot need etcd. Each API server keeps the token table on its disk. A
server that was down when a token was created has no record of it, so a token also carries its name and role under a
signature. The signature alone is trusted only while etcd is unavailable.

That table can lack a revocation just after the server has returned, so a command confirms its token in etcd, and a
read first waits for `RevocationCheck`.
"""

import asyncio
import base64
import contextlib
import hmac
import logging
import time
from pathlib import Path

import msgspec
from pydantic import Field

from runctl.api.errors import UnauthenticatedError
from runctl.api.schemas.tokens import Principal, ReplicaPrincipal, Role
from runctl.api_server.context import ApiContext
from runctl.api_server.replica_epochs import build_stale_epoch_error, read_current_replica, read_replica
from runctl.api_server.revocation_check import LOOKUP_TIMEOUT_S, RevocationCheck
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.format import FORMAT_VERSION
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.shift_tables import TOKENS, TokenRecord
from runctl.etcd.store import StoreUnavailableError, Transaction
from runctl.model.formats import decode_versioned
from runctl.model.names import REPLICA_PRINCIPAL_PREFIX
from runctl.node.credentials import (
    CLUSTER_KEY_FILE,
    compute_token_digest,
    read_expert_digests,
    read_keys,
    read_pending_digests,
)
from runctl.node.files import read_json_file, write_json_file
from runctl.node.replica_tokens import TOKEN_PREFIX, ReplicaClaims, verify_replica_token
from runctl.node.signals import Signal

logger = logging.getLogger(__name__)

INITIAL_TOKEN_NAME = "admin"
CACHE_FILE = "tokens.json"
# While etcd is down, each batch and each alert of a trigger would otherwise wait for the lookup's timeout.
_EPOCH_LOOKUP_BACKOFF_S = 2.0
_CACHE_RETRY_INTERVAL_S = 1.0
_RESTORATION_INTERVAL_S = 1.0


class _CacheFile(msgspec.Struct):
    format_version: int
    tokens: dict[str, TokenRecord]
    forgotten_digests: frozenset[str] = frozenset()


class TokenPrincipal(Principal):
    """The holder of a token. The digest identifies it, because a revoked token's name can be used again."""

    digest: str = Field(exclude=True)


def read_cached_tokens(path: Path) -> _CacheFile:
    return decode_versioned(read_json_file(path), _CacheFile, FORMAT_VERSION, path)


def _compute_signature(key: bytes, claims: str) -> str:
    return hmac.new(key, f"runctl API token {claims}".encode(), "sha256").hexdigest()


def _require_valid_record(record: TokenRecord | None) -> TokenRecord:
    if record is None:
        raise UnauthenticatedError("the token is not valid for this cluster; check the client configuration")
    if record.revoked_by:
        raise UnauthenticatedError(f"token {record.name!r} was revoked; ask an expert for a new one")
    return record


class TokenRegistry:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        credentials_directory = context.node_context.credentials_directory
        self._keys = read_keys(credentials_directory / CLUSTER_KEY_FILE)
        initial_record = TokenRecord(name=INITIAL_TOKEN_NAME, role=Role.EXPERT, created_by="installer")
        self._initial_records = dict.fromkeys(read_expert_digests(credentials_directory), initial_record)
        self.pending_digests = read_pending_digests(credentials_directory)
        self._records = self._initial_records
        # Tokens with a valid signature that etcd has lost. An outage must not make them valid again.
        self._forgotten_digests: set[str] = set()
        self._min_replica_epochs: dict[str, int] = {}
        self._next_epoch_lookup_time = 0.0
        self._epoch_lookups: set[asyncio.Task[None]] = set()
        self._changed = Signal()
        self.revocations = RevocationCheck(context.store, self._add_revocations)
        self._cache_path = context.node_context.directory / CACHE_FILE
        try:
            cache = read_cached_tokens(self._cache_path)
            self._forgotten_digests.update(cache.forgotten_digests)
            self._set_records(cache.tokens)
        except (OSError, ValueError) as error:
            logger.info("starting without cached tokens: %s", error)
        self._written_cache = self._build_cache()
        view = context.mirror.get_view(TOKENS)
        view.listeners.append(lambda _key, _old, records: self._set_records(records))
        if context.mirror.revision:
            self._set_records(view.get())

    def merge_records(self, stored: dict[str, TokenRecord] | None) -> dict[str, TokenRecord]:
        """Add the initial token, and the revocations seen earlier: restoring an etcd backup must not undo them."""
        revoked = {digest: record for digest, record in self._records.items() if record.revoked_by}
        records = self._initial_records | (stored or {}) | revoked
        # Only the installer's tokens lack `created_time`. etcd still lists one after a rotation has retired it.
        return {
            digest: record
            for digest, record in records.items()
            if record.created_time is not None or record.revoked_by or digest in self._initial_records
        }

    def _set_records(self, stored: dict[str, TokenRecord] | None) -> None:
        records = self.merge_records(stored)
        self._forgotten_digests |= self._records.keys() - records.keys()
        self._forgotten_digests -= records.keys()
        self._records = records
        self._changed.notify()

    def _add_revocations(self, stored: dict[str, TokenRecord]) -> None:
        """New tokens are left to the mirror, whose next change may be older than `stored`."""
        self._set_records(self._records | {digest: record for digest, record in stored.items() if record.revoked_by})

    async def wait_for_revocations(self, token: str) -> bool:
        """Call this before `authenticate_token`. Return False if etcd is known to be unavailable."""
        if not token.startswith(TOKEN_PREFIX):
            return await self.revocations.wait_for_new_read()
        # `authenticate_token` reads a replica's epoch itself, with a timeout that is too short for a first connection.
        await self.revocations.wait_for_recent_attempt()
        return True

    def sign_token(self, principal: Principal, nonce: str) -> str:
        claims = base64.urlsafe_b64encode(f"{principal.name}:{principal.role}:{nonce}".encode()).decode().rstrip("=")
        return f"{_compute_signature(self._keys[0], claims)}.{claims}"

    async def authenticate_token(self, token: str, max_lookup_wait_s: float | None = None) -> Principal:
        """The lookup of a replica's epoch goes on after `max_lookup_wait_s`, and applies to later requests."""
        if token.startswith(TOKEN_PREFIX) and (claims := verify_replica_token(self._keys, token)):
            await self._check_replica_epoch(claims, max_lookup_wait_s)
            return ReplicaPrincipal(
                name=REPLICA_PRINCIPAL_PREFIX + claims.name,
                role=Role(claims.role),
                replica=claims.name,
                epoch=claims.epoch,
                partition=claims.partition,
            )
        digest = compute_token_digest(token)
        record = _require_valid_record(self._records.get(digest) or await self._look_up_token(token))
        return TokenPrincipal(name=record.name, role=Role(record.role), digest=digest)

    async def confirm_principal(self, principal: Principal) -> dict[str, int]:
        """Raise UnauthenticatedError unless etcd has the token as valid. Return compares that keep the answer true."""
        if isinstance(principal, ReplicaPrincipal):
            _, revision = await read_current_replica(self._context, principal.replica, principal.epoch)
            return {REPLICAS.build_key(principal.replica): revision}
        if isinstance(principal, TokenPrincipal):
            stored, revision = await self._context.read_record(TOKENS)
            _require_valid_record(self.merge_records(stored).get(principal.digest))
            return {TOKENS.build_key(): revision}
        return {}

    async def _check_replica_epoch(self, claims: ReplicaClaims, max_wait_s: float | None) -> None:
        """Without etcd, only an epoch that this server already knows to be stale is refused."""
        if time.monotonic() >= self._next_epoch_lookup_time:
            lookup = asyncio.create_task(self._look_up_replica_epoch(claims))
            self._epoch_lookups.add(lookup)
            lookup.add_done_callback(self._epoch_lookups.discard)
            if (await asyncio.wait([lookup], timeout=max_wait_s))[0]:
                lookup.result()
        if claims.epoch < self._min_replica_epochs.get(claims.name, 0):
            raise build_stale_epoch_error(claims.name, claims.epoch)

    async def _look_up_replica_epoch(self, claims: ReplicaClaims) -> None:
        try:
            replica, _ = await read_replica(self._context, claims.name, claims.epoch, LOOKUP_TIMEOUT_S)
        except StoreUnavailableError:
            self._next_epoch_lookup_time = time.monotonic() + _EPOCH_LOOKUP_BACKOFF_S
        else:
            epoch = replica.epoch if replica else claims.epoch + 1
            self._min_replica_epochs[claims.name] = max(epoch, self._min_replica_epochs.get(claims.name, 0))

    async def _look_up_token(self, token: str) -> TokenRecord | None:
        signature, _, claims = token.partition(".")
        expected_signatures = (_compute_signature(key, claims).encode() for key in self._keys)
        if not any(hmac.compare_digest(signature.encode(), expected) for expected in expected_signatures):
            return None
        digest = compute_token_digest(token)
        try:
            records, _ = await self._context.read_record(TOKENS, timeout_s=LOOKUP_TIMEOUT_S)
        except StoreUnavailableError:
            if digest in self._forgotten_digests:
                return None
            name, role, _ = base64.urlsafe_b64decode(claims + "==").decode().split(":")
            return TokenRecord(name=name, role=role, created_by="")
        if (record := (records or {}).get(digest)) is None:
            self._forgotten_digests.add(digest)
            self._changed.notify()
        return record

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._write_cache())
            group.create_task(self.revocations.run())
            group.create_task(self._restore_revocations())

    async def _restore_revocations(self) -> None:
        """A server that is added or wiped after etcd has lost a revocation could otherwise never learn of it."""
        context = self._context
        while True:
            await asyncio.sleep(_RESTORATION_INTERVAL_S)
            if self._find_lost_revocations(context.mirror.get_view(TOKENS).get() or {}):
                with contextlib.suppress(StoreUnavailableError):
                    stored, revision = await context.read_record(TOKENS)
                    if lost := self._find_lost_revocations(stored or {}):
                        key, value = TOKENS.build_key(), TOKENS.encode((stored or {}) | lost)
                        await context.get_service(StoreGuard).commit_verified(
                            Transaction({key: revision}, {key: value})
                        )

    def _find_lost_revocations(self, stored: dict[str, TokenRecord]) -> dict[str, TokenRecord]:
        return {
            digest: record
            for digest, record in self._records.items()
            if record.revoked_by and not (digest in stored and stored[digest].revoked_by)
        }

    def _build_cache(self) -> _CacheFile:
        return _CacheFile(FORMAT_VERSION, self._records, frozenset(self._forgotten_digests))

    async def _write_cache(self) -> None:
        while True:
            await self._changed.wait(_CACHE_RETRY_INTERVAL_S)
            if (cache := self._build_cache()) != self._written_cache:
                content = msgspec.json.encode(cache)
                try:
                    await asyncio.to_thread(write_json_file, self._cache_path, content)
                    self._written_cache = cache
                except OSError as error:
                    logger.warning("cannot write %s: %s", self._cache_path, error)
