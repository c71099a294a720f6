"""Commands that apply at most once: the change, its event and its stored response are one transaction.

A refusal is stored under the request ID like a success. Otherwise a delayed attempt of the same request could be
applied after its client has been told that nothing changed. So a route makes every check that depends on the cluster's
state inside `commit_command`, and takes every later step inside `complete_command`.
"""

import asyncio
import base64
import contextlib
import hashlib
import random
import time
import zlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from runctl.api.errors import (
    ERRORS_BY_KIND,
    ApiError,
    BadInputError,
    CommandFailedError,
    CommandRefusedError,
    OutcomeUnknownError,
    RequestExpiredError,
    UnavailableError,
)
from runctl.api.schemas.base import CommandRequest, ResponseModel
from runctl.api.schemas.tokens import Principal
from runctl.api_server.context import ApiContext
from runctl.api_server.error_translation import translate_exception
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.token_registry import TokenRegistry
from runctl.config.errors import ConfigError
from runctl.etcd.command_history import HISTORY_HEAD, HISTORY_KEYS, CommandHistory, HistoryHead
from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.shift_tables import COMMAND_INDEX, COMMANDS, CommandRecord
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction
from runctl.model.events import Event
from runctl.model.history import split_request_id
from runctl.model.identifiers import RunNumber
from runctl.node.signals import prefetch_result
from runctl.transport.errors import TransportError

ResponseT = TypeVar("ResponseT", bound=ResponseModel)

MAX_ATTEMPT_COUNT = 20
_BACKOFF_STEP_S = 0.005
# For a command that waits for work of other daemons.
SLOW_COMMAND_TIMEOUT_S = 30.0
# Stored as the result of an abandoned request, so that no delayed attempt of it can commit.
_ABANDONED_RECORD = CommandRecord(fingerprint="abandoned", response="")
_ABANDONED_MESSAGE = "the command was abandoned before a controller began it; use a new request ID"
# Stored under an ID that derives from a request's, once the writers have confirmed the window that it opened.
_CONFIRMED_RECORD = CommandRecord(fingerprint="confirmed", response="")
# A command must succeed even if etcd fails right after its transaction, so it waits only this long for that record.
_CONFIRMATION_COMMIT_TIMEOUT_S = 0.5
# The names of all files of a large release could otherwise exceed the limit of a transaction.
_MAX_UNCOMPRESSED_LENGTH = 2**16


@dataclass(frozen=True)
class Decision(Generic[ResponseT]):
    response: ResponseT
    # None records no event, for a command that changes nothing.
    event_message: str | None = None
    compares: Mapping[str, int] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()
    event_run_number: RunNumber | None = None
    # None means the command's kind.
    event_kind: str | None = None
    # Controllers carry the command out after `begin_command`, and it can be abandoned without effect until then.
    is_delegated: bool = False


async def commit_command(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: CommandRequest,
    response_type: type[ResponseT],
    decide: Callable[[], Awaitable[Decision[ResponseT]]],
    *,
    path_parameters: Sequence[str] = (),
) -> ResponseT:
    """Commit what `decide` returns or the refusal that it raises, and call it again whenever a compare fails.

    `decide` must change nothing. `kind` is the event's kind.
    """
    key_part = _digest_request_id(request.request_id)
    command_text = " ".join([kind, principal.name, request.model_dump_json(), *path_parameters])
    fingerprint = hashlib.sha256(command_text.encode()).hexdigest()

    def decode_first_response(record: CommandRecord | None) -> ResponseT | None:
        if record == _ABANDONED_RECORD:
            raise CommandRefusedError(f"request ID {request.request_id!r} was abandoned; use a new ID")
        if record and record.fingerprint != fingerprint:
            raise BadInputError(f"request ID {request.request_id!r} was used for a different command; use a new ID")
        return _decode_result(record, record.response, response_type) if record else None

    guard = context.get_service(StoreGuard)
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        try:
            with prefetch_result(_read_result(context, key_part)) as result_read:
                token_compares = await context.get_service(TokenRegistry).confirm_principal(principal)
                first_record, _, history = await result_read
            if response := decode_first_response(first_record):
                return response
            # On an older store, `decide` would take a forgotten record for one that never existed, and skip its checks.
            await guard.verify_store()
            _check_history_position(request.full_request_id, history)
            try:
                record, change = await _decide_result(principal, kind, fingerprint, decide)
            except ApiError:
                # Another attempt of this request may have been committed after the first read.
                if response := decode_first_response((await context.read_record(COMMANDS, key_part))[0]):
                    return response
                raise
            await guard.verify_store()
        except StoreUnavailableError as error:
            raise translate_exception(error, is_command=False) from error
        result = _plan_result(key_part, kind, record, history)
        compares, puts = {**change.compares, **token_compares, **result.compares}, {**change.puts, **result.puts}
        outcome = (await context.mirror.commit(Transaction(compares, puts, change.deletes))).outcome
        if outcome is Outcome.APPLIED:
            return _decode_result(record, record.response, response_type)
        if outcome is Outcome.UNKNOWN:
            raise OutcomeUnknownError("etcd did not confirm the transaction")
        await asyncio.sleep(random.uniform(0, attempt_index * _BACKOFF_STEP_S))
    raise UnavailableError(f"concurrent commands changed the same record {MAX_ATTEMPT_COUNT} times; try again")


async def complete_command(
    context: ApiContext,
    request: CommandRequest,
    response_type: type[ResponseT],
    complete: Callable[[], Awaitable[ResponseT]],
    is_final: Callable[[ResponseT], bool] = lambda _: True,
    build_event: Callable[[], Event] | None = None,
) -> ResponseT:
    """Take the steps that follow `commit_command`, and store the first final reply for every repeat of `request`.

    Each attempt calls `complete` until a reply is stored, so it must be idempotent. The command is committed, and
    another attempt may be completing it, so any error but CommandFailedError leaves the outcome unknown.
    The event of `build_event` is stored together with a reply.
    """
    key_part = _digest_request_id(request.request_id)
    key = COMMANDS.build_key(key_part)
    record, revision = await context.read_record(COMMANDS, key_part)
    cause = "the command is recorded, but etcd did not confirm its result"
    if record and not record.is_finished:
        result: dict[str, Any] = {}
        puts = {}
        try:
            response = await complete()
            if not is_final(response):
                return response
            result = {"final_response": _encode_response(response)}
            if build_event:
                event = build_event()
                puts[build_event_key(event)] = EVENTS.encode(event)
        except CommandFailedError as error:
            result = {"error_kind": error.kind, "error_message": str(error)}
        except Exception as error:
            cause = str(translate_exception(error, is_command=True))
        if result and record.is_delegated:
            # `begin_command` has changed the record.
            record, revision = await context.read_record(COMMANDS, key_part)
        if result and record and not record.is_finished:
            record = replace(record, **result)
            transaction = Transaction({key: revision}, {**puts, key: COMMANDS.encode(record)})
            if (await context.store.commit(transaction)).outcome is Outcome.APPLIED:
                return _decode_result(record, record.final_response, response_type)
        record, _ = await context.read_record(COMMANDS, key_part)
    if not record or not record.is_finished:
        raise OutcomeUnknownError(cause)
    return _decode_result(record, record.final_response, response_type)


async def confirm_command(
    context: ApiContext, request: CommandRequest, subject: str, confirm: Callable[[], Awaitable[None]]
) -> None:
    """Call `confirm`, and raise its OutcomeUnknownError only if no attempt of `request` has had `subject` confirmed."""
    key_part = _digest_request_id(f"confirmed/{subject}/{request.request_id}")
    try:
        await confirm()
    except OutcomeUnknownError:
        with contextlib.suppress(StoreUnavailableError):
            if (await context.read_record(COMMANDS, key_part))[0] == _CONFIRMED_RECORD:
                return
        raise
    compares = {COMMANDS.build_key(key_part): ABSENT_REVISION}
    index_time = (context.mirror.get_view(HISTORY_HEAD).get() or HistoryHead()).compute_next_index_time()
    transaction = Transaction(compares, _build_result_puts(key_part, "confirmed", _CONFIRMED_RECORD, index_time))
    await context.store.commit(transaction, _CONFIRMATION_COMMIT_TIMEOUT_S)


async def abandon_command(context: ApiContext, principal: Principal, request_id: str) -> bool:
    """Make every later attempt with `request_id` fail. Return False if the request has, or may have, been applied."""
    if await _abandon_record(context, principal, request_id):
        return True
    await _abandon_record(context, principal, derive_second_request_id(split_request_id(request_id)[0]))
    return False


def derive_second_request_id(request_id: str) -> str:
    """Return the ID for a command's second call of `commit_command`, which `abandon_command` prevents too."""
    return f"second/{_digest_request_id(request_id)}"


async def _abandon_record(context: ApiContext, principal: Principal, request_id: str) -> bool:
    key_part = _digest_request_id(split_request_id(request_id)[0])
    key = COMMANDS.build_key(key_part)
    for _ in range(MAX_ATTEMPT_COUNT):
        compares = await context.get_service(TokenRegistry).confirm_principal(principal)
        record, revision, history = await _read_result(context, key_part)
        if record is None:
            await context.get_service(StoreGuard).verify_store()
            _check_history_position(request_id, history)
            result = _plan_result(key_part, "abandoned", _ABANDONED_RECORD, history)
            compares, puts = {**compares, **result.compares}, result.puts
        elif record.is_finished or not record.is_delegated:
            return record == _ABANDONED_RECORD or record.error_message == _ABANDONED_MESSAGE
        elif record.begun_by:
            message = "the command was abandoned after a controller had begun it, so it may be applied, or partly"
            puts = {key: COMMANDS.encode(replace(record, error_kind=CommandFailedError.kind, error_message=message))}
        else:
            refusal = replace(record, error_kind=CommandRefusedError.kind, error_message=_ABANDONED_MESSAGE)
            puts = {key: COMMANDS.encode(refusal)}
        # An older store may lack the record of a command that is in force.
        await context.get_service(StoreGuard).commit_verified(Transaction({**compares, key: revision}, puts))
    raise OutcomeUnknownError("etcd did not confirm the transaction")


def build_command_key(request: CommandRequest) -> str:
    """Return the key at which a controller sees whether the command has finished already."""
    return COMMANDS.build_key(_digest_request_id(request.request_id))


async def _decide_result(
    principal: Principal, kind: str, fingerprint: str, decide: Callable[[], Awaitable[Decision[ResponseT]]]
) -> tuple[CommandRecord, Transaction]:
    try:
        decision = await decide()
    except (ApiError, ConfigError, TransportError) as exception:
        error = translate_exception(exception, is_command=False)
        if error.status_code >= 500:
            raise error from None
        message = str(error).encode(errors="backslashreplace").decode()
        return CommandRecord(fingerprint, "", error_kind=error.kind, error_message=message), Transaction({})
    puts = dict(decision.puts)
    if decision.event_message is not None:
        event = Event(
            time=time.time(),
            kind=decision.event_kind or kind,
            actor=principal.name,
            message=decision.event_message,
            run_number=decision.event_run_number,
        )
        puts[build_event_key(event)] = EVENTS.encode(event)
    record = CommandRecord(fingerprint, _encode_response(decision.response), is_delegated=decision.is_delegated)
    return record, Transaction(decision.compares, puts, decision.deletes)


def _encode_response(response: ResponseModel) -> str:
    text = response.model_dump_json()
    return text if len(text) <= _MAX_UNCOMPRESSED_LENGTH else base64.b64encode(zlib.compress(text.encode())).decode()


def _decode_result(record: CommandRecord, text: str, response_type: type[ResponseT]) -> ResponseT:
    """Raise the error of `record`, or else return its response `text`."""
    if record.error_kind:
        raise ERRORS_BY_KIND[record.error_kind](record.error_message)
    return response_type.model_validate_json(text if text.startswith("{") else zlib.decompress(base64.b64decode(text)))


def _digest_request_id(request_id: str) -> str:
    return hashlib.sha256(request_id.encode()).hexdigest()[:32]


async def _read_result(context: ApiContext, key_part: str) -> tuple[CommandRecord | None, int, CommandHistory]:
    """Return the record of a request, its revision, and the history at the same moment."""
    (_, value, revision), *entries = (
        await context.store.get_keys([COMMANDS.build_key(key_part), *HISTORY_KEYS])
    ).entries
    return None if value is None else COMMANDS.decode(value), revision, CommandHistory.from_entries(*entries)


def _check_history_position(request_id: str, history: CommandHistory) -> None:
    """For a request without a result. That proves nothing if the store may have lost or pruned it."""
    _, position = split_request_id(request_id)
    if position is not None and not history.has_results_after(position):
        raise RequestExpiredError(
            f"the outcome of request ID {request_id!r} is unknown, because etcd has been recovered or has pruned "
            "results since; it will not be applied any more, so check its effect, and use a new ID if it had none"
        )


def _plan_result(key_part: str, kind: str, record: CommandRecord, history: CommandHistory) -> Transaction:
    """Return the transaction that stores the first result of a request, and advances the history position."""
    index_time = history.head.compute_next_index_time()
    advance = history.build_advance(index_time)
    puts = {**advance.puts, **_build_result_puts(key_part, kind, record, index_time)}
    return Transaction({**advance.compares, COMMANDS.build_key(key_part): ABSENT_REVISION}, puts)


def _build_result_puts(key_part: str, kind: str, record: CommandRecord, index_time: int) -> dict[str, bytes]:
    index_key = COMMAND_INDEX.build_key(index_time, key_part)
    return {COMMANDS.build_key(key_part): COMMANDS.encode(record), index_key: COMMAND_INDEX.encode(kind)}
