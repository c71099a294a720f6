"""Creating, listing and revoking API tokens."""

import time

from fastapi import APIRouter
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError, NotFoundError
from runctl.api.schemas.tokens import (
    CreatedToken,
    CreateTokenRequest,
    Identity,
    Principal,
    RevokeTokenRequest,
    Role,
    TokenInfo,
)
from runctl.api_server.auth import AnyRole, ConfirmedExpert, Expert
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.token_registry import TokenPrincipal, TokenRegistry
from runctl.etcd.command_history import get_mirrored_position
from runctl.etcd.shift_tables import TOKENS, TokenRecord
from runctl.node.credentials import compute_token_digest

router = APIRouter()
SERVICES = [TokenRegistry]

# Revoked tokens count too, because their records are kept.
MAX_TOKEN_COUNT = 2000


async def _read_tokens(context: ApiContext) -> tuple[dict[str, TokenRecord], dict[str, int]]:
    """Return the records by digest, and the compares that guard a change to them."""
    stored, revision = await context.read_record(TOKENS)
    return context.get_service(TokenRegistry).merge_records(stored), {TOKENS.build_key(): revision}


@router.get("/identity")
async def get_identity(context: Context, principal: AnyRole) -> Identity:
    """Return the caller's name and role, and the history position for a new request ID."""
    position = get_mirrored_position(context.mirror)
    return Identity(name=principal.name, role=principal.role, history_position=str(position))


@router.get("/tokens")
async def list_tokens(context: Context, _: ConfirmedExpert) -> list[TokenInfo]:
    """List the tokens, without their secrets."""
    records, _compares = await _read_tokens(context)
    return sorted(map(TokenInfo.model_validate, records.values()), key=lambda token: token.name)


@router.post("/tokens")
async def create_token(context: Context, principal: Expert, request: CreateTokenRequest) -> CreatedToken:
    """Create a token. Only its digest is stored."""
    subject = Principal(name=request.name, role=request.role)
    # The nonce follows from the request ID, so a retry returns the same token although etcd does not hold it.
    token = context.get_service(TokenRegistry).sign_token(subject, compute_token_digest(request.request_id)[:16])
    digest = compute_token_digest(token)

    async def decide_creation() -> Decision[Principal]:
        records, compares = await _read_tokens(context)
        if any(record.name == request.name and not record.revoked_by for record in records.values()):
            raise CommandRefusedError(f"token {request.name!r} already exists; revoke it or choose another name")
        if digest in records:
            raise CommandRefusedError(f"request ID {request.request_id!r} created a revoked token; use a new ID")
        if len(records) >= MAX_TOKEN_COUNT:
            raise CommandRefusedError(f"the cluster has reached the limit of {MAX_TOKEN_COUNT} tokens")
        records[digest] = TokenRecord(
            name=request.name, role=request.role, created_by=principal.name, created_time=time.time()
        )
        message = f"created the {request.role} token {request.name}"
        return Decision(subject, message, compares, {TOKENS.build_key(): TOKENS.encode(records)})

    await commit_command(context, principal, "token_created", request, Principal, decide_creation)
    return CreatedToken(name=request.name, role=request.role, token=token)


@router.post("/tokens/revoke")
async def revoke_token(context: Context, principal: Expert, request: RevokeTokenRequest) -> TokenInfo:
    """Revoke a token on every API server."""

    async def decide_revocation() -> Decision[TokenInfo]:
        records, compares = await _read_tokens(context)
        names = dict.fromkeys(record.name for record in records.values() if not record.revoked_by)
        if request.name not in names:
            raise NotFoundError.from_name("token", request.name, names)
        # During a rotation, the installer's old and new tokens have the same name. The new one is spared while it is
        # neither in client.yaml nor the caller's own, unless the old one has been revoked already.
        digests = [key for key, record in records.items() if record.name == request.name and not record.revoked_by]
        spared = set(context.get_service(TokenRegistry).pending_digests)
        if isinstance(principal, TokenPrincipal):
            spared.discard(principal.digest)
        digests = [key for key in digests if key not in spared] or digests
        records |= {key: replace(records[key], revoked_by=principal.name, revoked_time=time.time()) for key in digests}
        if not any(record.role == Role.EXPERT and not record.revoked_by for record in records.values()):
            raise CommandRefusedError(f"{request.name!r} is the last expert token; create another one first")
        puts = {TOKENS.build_key(): TOKENS.encode(records)}
        return Decision(TokenInfo.model_validate(records[digests[-1]]), f"revoked token {request.name}", compares, puts)

    return await commit_command(context, principal, "token_revoked", request, TokenInfo, decide_revocation)
