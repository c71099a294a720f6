"""The records of alerts that start no dump: an event for each, and an alarm for one that is refused."""

import asyncio
import hashlib
import json
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime

import msgspec
from starlette.datastructures import QueryParams
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from runctl.api.errors import ApiError
from runctl.api.schemas.base import CommandRequest, ResponseModel, generate_request_id
from runctl.api.schemas.tokens import Principal, Role
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import ApiContext
from runctl.api_server.read_queues import ALERT_PATHS
from runctl.etcd.event_outbox import MAX_QUEUED_EVENT_COUNT
from runctl.etcd.shift_tables import ALARMS
from runctl.model.alarms import advance_alarm
from runctl.model.formats import UnsupportedFormatError, decode_versioned
from runctl.model.health import Condition, Health
from runctl.node.files import read_json_file, write_json_file

logger = logging.getLogger(__name__)

MAX_REQUEST_ID_LENGTH = 200
RETRY_INTERVAL_S = 1.0
QUEUE_FILE_NAME = "ignored-alerts.json"
QUEUE_FORMAT_VERSION = 1
WRITE_TIMEOUT_S = 0.25


class _QueueFile(msgspec.Struct):
    format_version: int
    # The source's name and role, the request ID and the message of each event.
    events: list[tuple[str, Role, str, str]]


class IgnoredAlertLog:
    """Records one event for each ignored alert. While etcd is unavailable, the events wait in a file.

    EventOutbox would store one event for each API server that received the alert.
    """

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._path = context.node_context.directory / QUEUE_FILE_NAME
        self._unrecorded: deque[tuple[Principal, str, str]] = deque()
        self._is_loaded = asyncio.Event()
        self._is_file_stale = False
        self._save_task: asyncio.Task[None] | None = None

    async def run(self) -> None:
        self._unrecorded.extendleft(reversed(await asyncio.to_thread(self._load_queue)))
        self._is_loaded.set()
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            while self._unrecorded and await self._commit_event(*self._unrecorded[0]):
                self._unrecorded.popleft()
                self._is_file_stale = True
            if self._is_file_stale:
                await self._save_queue()

    async def record_alert(self, principal: Principal, request_id: str, message: str) -> None:
        # An event has the time of its commit.
        late_message = f"{message} (received at {datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ})"
        # Behind a queued event, the sender does not wait for etcd's timeout: its next notice may be a real one.
        if not self._unrecorded and await self._commit_event(principal, request_id, message):
            return
        if len(self._unrecorded) < MAX_QUEUED_EVENT_COUNT:
            self._unrecorded.append((principal, request_id, late_message))
            await self._save_queue()
        else:
            logger.warning("dropped %r, because %d events already wait for etcd", message, len(self._unrecorded))

    def _load_queue(self) -> list[tuple[Principal, str, str]]:
        """Return the events of this server's previous process. Their request IDs prevent duplicates."""
        try:
            events = decode_versioned(read_json_file(self._path), _QueueFile, QUEUE_FORMAT_VERSION, self._path).events
        except FileNotFoundError:
            return []
        except (OSError, ValueError, UnsupportedFormatError) as error:
            logger.warning("cannot read %s, so its ignored alerts get no events: %s", self._path, error)
            return []
        return [(Principal(name=name, role=role), request_id, message) for name, role, request_id, message in events]

    async def _save_queue(self) -> None:
        """Wait for at most WRITE_TIMEOUT_S, so that a hung disk does not block a source. It takes only one thread."""
        self._is_file_stale = True
        if self._save_task is None or self._save_task.done():
            self._save_task = asyncio.create_task(self._write_queue())
        await asyncio.wait([self._save_task], timeout=WRITE_TIMEOUT_S)

    async def _write_queue(self) -> None:
        await self._is_loaded.wait()
        while self._is_file_stale:
            self._is_file_stale = False
            events = [
                (source.name, source.role, request_id, message) for source, request_id, message in self._unrecorded
            ]
            content = msgspec.json.encode(_QueueFile(QUEUE_FORMAT_VERSION, events))
            try:
                await asyncio.to_thread(write_json_file, self._path, content)
            except OSError as error:
                logger.warning("cannot write %s: %r", self._path, error)

    async def _commit_event(self, principal: Principal, request_id: str, message: str) -> bool:
        async def decide_event() -> Decision[ResponseModel]:
            return Decision(ResponseModel(), message)

        return await commit_once(self._context, principal, "alert_ignored", request_id, decide_event)


class RefusalLog:
    """Raises one alarm per source. While etcd is unavailable, it keeps each source's latest refusal."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._unrecorded: dict[str, tuple[Principal, str, str]] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            for source in list(self._unrecorded):
                await self.record_refusal(*self._unrecorded.pop(source))

    async def record_refusal(self, principal: Principal, request_id: str, reason: str) -> None:
        condition = Condition(
            key=f"alert_refused/{principal.name}",
            health=Health.HEALTHY,
            cause=f"an alert from {principal.name} was refused, and started no dump: {reason}",
            remedy="if it may have been a supernova, use `runctl alert` now; then correct what the source sends",
            subjects=(request_id,),
            is_latched=True,
        )

        async def decide_alarm() -> Decision[ResponseModel]:
            old, revision = await self._context.read_record(ALARMS, condition.key)
            alarm = advance_alarm(old, condition, time.time(), bool(self._context.spec.webhooks))
            assert alarm
            key = ALARMS.build_key(condition.key)
            return Decision(ResponseModel(), condition.cause, {key: revision}, {key: ALARMS.encode(alarm)})

        if not await commit_once(self._context, principal, "alert_refused", request_id, decide_alarm):
            self._unrecorded.setdefault(principal.name, (principal, request_id, reason))


class RefusedAlertMiddleware:
    """Observes the response, so that it sees every refusal of an alert source's request, whichever layer made it."""

    def __init__(self, app: ASGIApp, context: ApiContext) -> None:
        self._app = app
        self._log = context.get_service(RefusalLog)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_refused = False

        async def send_message(message: Message) -> None:
            nonlocal is_refused
            if message["type"] == "http.response.start":
                is_refused = (
                    message["status"] // 100 == 4 and "user" in scope and scope["user"].role.includes_role(Role.ALERT)
                )
            elif is_refused:
                request_id = QueryParams(scope["query_string"]).get("request_id") or generate_request_id()
                reason = json.loads(message["body"])["message"]
                await self._log.record_refusal(scope["user"], request_id[:MAX_REQUEST_ID_LENGTH], reason)
            await send(message)

        is_alert = scope["path"].rstrip("/") in ALERT_PATHS and scope["method"] == "POST"
        await self._app(scope, receive, send_message if is_alert else send)


async def commit_once(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request_id: str,
    decide: Callable[[], Awaitable[Decision[ResponseModel]]],
) -> bool:
    """Commit once for `request_id`, however many API servers receive it. Return False if etcd did not confirm that."""
    request = CommandRequest(request_id=hashlib.sha256(f"{kind} {principal.name} {request_id}".encode()).hexdigest())
    # The server writes this record, so a later revocation of the source's token must not prevent it.
    actor = Principal(name=principal.name, role=principal.role)
    try:
        await commit_command(context, actor, kind, request, ResponseModel, decide)
    except ApiError:
        return False
    return True
