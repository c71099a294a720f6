"""Commands that apply at most once: the change, its event and its stored response are one transaction."""

import asyncio
import hashlib
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from runctl.api.errors import ApiError, BadInputError, CommandRefusedError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.base import CommandRequest, ResponseModel
from runctl.api.schemas.tokens import Principal
from runctl.api_server.context import ApiContext
from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.shift_tables import COMMAND_INDEX, COMMANDS, CommandRecord
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction
from runctl.model.events import Event
from runctl.model.identifiers import RunNumber

ResponseT = TypeVar("ResponseT", bound=ResponseModel)

MAX_ATTEMPT_COUNT = 20
_BACKOFF_STEP_S = 0.005
# For a command that waits for work of other daemons.
SLOW_COMMAND_TIMEOUT_S = 30.0
# Stored as the result of an abandoned request, so that no delayed attempt of it can commit.
_ABANDONED_RECORD = CommandRecord(fingerprint="abandoned", response="")


@dataclass(frozen=True)
class Decision(Generic[ResponseT]):
    response: ResponseT
    # None records no event, for a command that changes nothing.
    event_message: str | None = None
    compares: Mapping[str, int] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()
    event_run_number: RunNumber | None = None


async def commit_command(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: CommandRequest,
    response_type: type[ResponseT],
    decide: Callable[[], Awaitable[Decision[ResponseT]]],
) -> ResponseT:
    """Commit what `decide` returns, and call it again whenever a compare fails. `kind` is the event's kind."""
    key_part = _digest_request_id(request.request_id)
    key = COMMANDS.build_key(key_part)
    fingerprint = hashlib.sha256(f"{kind} {principal.name} {request.model_dump_json()}".encode()).hexdigest()

    async def read_first_response() -> ResponseT | None:
        record, _ = await context.read_record(COMMANDS, key_part)
        if record == _ABANDONED_RECORD:
            raise CommandRefusedError(f"request ID {request.request_id!r} was abandoned; use a new ID")
        if record and record.fingerprint != fingerprint:
            raise BadInputError(f"request ID {request.request_id!r} was used for a different command; use a new ID")
        return response_type.model_validate_json(record.response) if record else None

    for attempt_index in range(MAX_ATTEMPT_COUNT):
        try:
            if response := await read_first_response():
                return response
            try:
                decision = await decide()
            except ApiError:
                # An earlier attempt of this request may have been applied after the first read.
                if response := await read_first_response():
                    return response
                raise
        except StoreUnavailableError as error:
            raise UnavailableError(describe_store_outage(error)) from error
        now = time.time()
        record = CommandRecord(fingerprint, decision.response.model_dump_json())
        puts = {**decision.puts, **_build_result_puts(key_part, kind, record)}
        if decision.event_message is not None:
            event = Event(
                time=now,
                kind=kind,
                actor=principal.name,
                message=decision.event_message,
                run_number=decision.event_run_number,
            )
            puts[build_event_key(event)] = EVENTS.encode(event)
        transaction = Transaction({**decision.compares, key: ABSENT_REVISION}, puts, decision.deletes)
        outcome = (await context.mirror.commit(transaction)).outcome
        if outcome is Outcome.APPLIED:
            return decision.response
        if outcome is Outcome.UNKNOWN:
            raise OutcomeUnknownError("etcd did not confirm the transaction")
        await asyncio.sleep(random.uniform(0, attempt_index * _BACKOFF_STEP_S))
    raise UnavailableError(f"concurrent commands changed the same record {MAX_ATTEMPT_COUNT} times; try again")


async def abandon_command(context: ApiContext, request_id: str) -> bool:
    """Make every later attempt with `request_id` fail. Return False if the request has a result already."""
    key_part = _digest_request_id(request_id)
    puts = _build_result_puts(key_part, "abandoned", _ABANDONED_RECORD)
    await context.store.commit(Transaction({COMMANDS.build_key(key_part): ABSENT_REVISION}, puts))
    record, _ = await context.read_record(COMMANDS, key_part)
    if record is None:
        raise OutcomeUnknownError("etcd did not confirm the transaction")
    return record == _ABANDONED_RECORD


def _digest_request_id(request_id: str) -> str:
    return hashlib.sha256(request_id.encode()).hexdigest()[:32]


def _build_result_puts(key_part: str, kind: str, record: CommandRecord) -> dict[str, bytes]:
    index_key = COMMAND_INDEX.build_key(int(time.time() * 1e6), key_part)
    return {COMMANDS.build_key(key_part): COMMANDS.encode(record), index_key: COMMAND_INDEX.encode(kind)}


def describe_store_outage(error: StoreUnavailableError) -> str:
    return f"etcd is unavailable ({error}); `runctl status` shows which servers are down"
