"""Commands that change the control record."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

from runctl.api.errors import CommandRefusedError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.base import CommandRequest, ResponseModel
from runctl.api.schemas.tokens import Principal
from runctl.api_server.alert_dispatch import AlertDispatcher, HeldAlertQuery
from runctl.api_server.commands import Decision, ResponseT, commit_command, confirm_command
from runctl.api_server.context import ApiContext
from runctl.api_server.health_reports import fetch_health_report
from runctl.api_server.locks import check_control_lock
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.window_delivery import WindowDelivery
from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import ControlRecord
from runctl.model.health import Condition, format_slots
from runctl.model.names import parse_slots
from runctl.model.processes import ReplicaRecord
from runctl.model.ticks import MIN_TICK, Tick, to_seconds
from runctl.node.signals import prefetch_result
from runctl.protocol.runs import GetLogProgress
from runctl.runs.alert_commit import read_alert_batch
from runctl.runs.change import ControlChange
from runctl.runs.dumps import warn_of_unchecked_servers
from runctl.runs.opened_slots import list_opened_slots
from runctl.runs.proposals import MAX_PROPOSAL_DELAY_S, build_proposal
from runctl.runs.tables import CONTROL
from runctl.runs.transitions import MAX_TRANSITION_COUNT, SAVE_TIMEOUT_S, compute_process_timeout
from runctl.transport.errors import RefusedError, TransportError

# Allows for a change of controller, which restarts the controller's timeouts.
WAIT_MARGIN_S = 10.0
HEALTH_TIMEOUT_S = 2.0
# Longer than the replacement of both writers of a slot.
WINDOW_CONFIRMATION_TIMEOUT_S = 5.0
# No dump defers or refuses these commands, so they do not ask the agents for unrecorded alerts.
DUMP_INDEPENDENT_KINDS = ("configure", "start")


class WarnedResponse(ResponseModel):
    """The response of a command that can end a run's capture."""

    warnings: list[str] = []


class StoredResult(ResponseModel):
    refusal: str | None = None
    response: dict[str, Any] = {}
    # The slots, in range notation, whose writers must confirm `schedule_version` before the command succeeds.
    opened_slots: str = ""
    schedule_version: int = 0


async def commit_control_command(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: CommandRequest,
    response_type: type[ResponseT],
    apply_command: Callable[[ControlChange, Sequence[Condition]], ResponseT],
    *,
    resolve_target: Callable[[], Awaitable[Sequence[str]]] | None = None,
    needs_health: bool = False,
) -> ResponseT:
    """Apply a command once. It gets conditions if `needs_health`.

    `resolve_target` checks the names in the request, and returns the partitions whose control locks the command needs.
    A command that opens a window returns only when the writers have confirmed it to this attempt or an earlier one.
    """

    async def read_control() -> HeldAlertQuery:
        if kind in DUMP_INDEPENDENT_KINDS:
            return HeldAlertQuery(await read_alert_batch(context.mirror, []), [])
        return await context.get_service(AlertDispatcher).fetch_held_alerts()

    async def read_replicas() -> list[ReplicaRecord]:
        """A command that needs health may start a run, which must know the processes that follow run state."""
        return await _read_replicas(context) if needs_health else []

    async def decide_change() -> Decision[StoredResult]:
        partitions = await resolve_target() if resolve_target else ()
        with prefetch_result(read_replicas()) as replica_read, prefetch_result(read_control()) as control_read:
            lock_compares = await check_control_lock(context, principal, partitions)
            (batch, unchecked_servers), replicas = await control_read, await replica_read
        control, revision = batch.control, batch.control_revision
        await context.get_service(StoreGuard).verify_store()
        # After the reads of etcd, which can take seconds, so that health is current at `present_tick`.
        conditions = await _fetch_conditions(context, control or ControlRecord()) if needs_health else []
        clock = context.clock
        present_tick = clock.get_confirmed_tick() if clock.get_present_tick() else await fetch_present_tick(context)
        decision_time = asyncio.get_running_loop().time()
        change = ControlChange(control, context.spec, present_tick, principal.name, replicas)
        spec_revision = context.mirror.get_view(SPEC).get_revision()
        compares = {**change.build_transaction(revision, spec_revision).compares, **lock_compares}
        batch.record_alerts(change)
        try:
            if removed := set(partitions).difference(partition.name for partition in change.spec.partitions):
                raise RefusedError(f"partition {', '.join(sorted(removed))} has left the configuration")
            response = apply_command(change, conditions)
        except RefusedError as error:
            if error.code == UnavailableError.kind:
                raise UnavailableError(error.reason) from error
            return Decision(StoredResult(refusal=error.reason), compares=compares)
        change.record_command_tick()
        if unchecked_servers and isinstance(response, WarnedResponse):
            response.warnings += warn_of_unchecked_servers(change, unchecked_servers)
        result = build_stored_result(change, response.model_dump(mode="json"))
        await propose_windows(context.get_service(WindowDelivery), change, decision_time)
        return Decision(result, compares=compares, puts=change.build_transaction(revision).puts)

    stored = await commit_command(context, principal, kind, request, StoredResult, decide_change)
    if stored.refusal is not None:
        raise CommandRefusedError(stored.refusal)
    if stored.opened_slots:
        confirm = partial(confirm_opened_windows, context.get_service(WindowDelivery), stored)
        await confirm_command(context, request, f"schedule-{stored.schedule_version}", confirm)
    return response_type.model_validate(stored.response)


async def propose_windows(delivery: WindowDelivery, change: ControlChange, decision_time: float) -> None:
    """Call this before `change` is sent to etcd. `decision_time` is the loop time of `change.present_tick`."""
    if proposal := build_proposal(change.original, change.control):
        await delivery.deliver_proposal(proposal)
        if (delay_s := asyncio.get_running_loop().time() - decision_time) > MAX_PROPOSAL_DELAY_S:
            raise UnavailableError(f"the API server stalled for {delay_s:.1f} s and applied nothing; try again")


def build_stored_result(change: ControlChange, response: dict[str, Any]) -> StoredResult:
    control = change.build_control()
    opened_slots = format_slots(list_opened_slots(change.spec, change.original, control))
    return StoredResult(response=response, opened_slots=opened_slots, schedule_version=control.schedule_version)


async def confirm_opened_windows(delivery: WindowDelivery, result: StoredResult) -> None:
    """Raise OutcomeUnknownError unless a writer of each slot that the command opened confirms its window."""
    if not result.opened_slots:
        return
    slots = set(parse_slots(result.opened_slots))
    if unconfirmed := await delivery.confirm_schedule(result.schedule_version, slots, WINDOW_CONFIRMATION_TIMEOUT_S):
        raise OutcomeUnknownError(
            f"the command is recorded, but no writer of slots {format_slots(unconfirmed)} has confirmed its window, "
            "so they may not be capturing; see `runctl get slots`"
        )


async def read_control_for_change(context: ApiContext) -> tuple[ControlRecord | None, int]:
    """Return the control record, with the alerts that were acknowledged without etcd, and its revision."""
    await context.get_service(AlertDispatcher).record_held_alerts()
    result = await context.read_record(CONTROL)
    await context.get_service(StoreGuard).verify_store()
    return result


async def fetch_present_tick(context: ApiContext) -> Tick | None:
    """Return the detector time. If no front-end has answered anyone, the highest saved tick is the best known."""
    present_tick = context.clock.get_present_tick()
    if present_tick is not None:
        return present_tick
    replies = await context.controller.cells.call_available_cells(context.spec.cell_ids, GetLogProgress(MIN_TICK), 0.5)
    present_ticks = [reply.present_tick for reply in replies.values() if reply.present_tick]
    saved_ticks = [log.saved_tick for reply in replies.values() for log in reply.logs if log.saved_tick]
    # A cell that did not answer may have saved later ticks.
    has_all_cells = len(replies) == len(context.spec.cells)
    return max(present_ticks or (saved_ticks if has_all_cells else []), default=None)


async def _read_replicas(context: ApiContext) -> list[ReplicaRecord]:
    if not context.spec.processes:
        return []
    entries = (await context.store.get_range(REPLICAS.prefix, REPLICAS.prefix_end)).entries
    return [REPLICAS.decode(entry.value) for entry in entries if entry.value]


def get_mirrored_control(context: ApiContext) -> ControlRecord:
    return context.mirror.get_view(CONTROL).get() or ControlRecord()


async def wait_for_transition(
    context: ApiContext, partition: str, is_finished: Callable[[ControlRecord], bool]
) -> bool:
    """Return whether `is_finished` became true in time. It may be given a record from before the command."""
    declared_timeout_s = compute_process_timeout(context.spec, [], partition, MAX_TRANSITION_COUNT)
    if await _wait_for_control(context, is_finished, declared_timeout_s):
        return True
    # A replica that still runs another version may have a longer timeout.
    try:
        timeout_s = compute_process_timeout(
            context.spec, await _read_replicas(context), partition, MAX_TRANSITION_COUNT
        )
    except StoreUnavailableError:
        return False
    return timeout_s > declared_timeout_s and await _wait_for_control(context, is_finished, timeout_s)


async def _wait_for_control(
    context: ApiContext, is_finished: Callable[[ControlRecord], bool], process_timeout_s: float
) -> bool:
    timeout_s = max(2 * SAVE_TIMEOUT_S, process_timeout_s + SAVE_TIMEOUT_S) + WAIT_MARGIN_S
    remaining_s = timeout_s
    while not await context.mirror.changed.wait_until(lambda: is_finished(get_mirrored_control(context)), remaining_s):
        # The timeout of a deferred transition starts when it takes effect.
        control = get_mirrored_control(context)
        due_tick = max([control.last_tick, *(dump.stop_tick for dump in control.dumps.values())])
        present_tick = context.clock.get_present_tick()
        remaining_s = to_seconds(due_tick - present_tick) + timeout_s if present_tick else 0
        if remaining_s <= 0:
            return False
    return True


async def _fetch_conditions(context: ApiContext, control: ControlRecord) -> list[Condition]:
    try:
        return (await fetch_health_report(context, control.schedule_version, HEALTH_TIMEOUT_S)).conditions
    except TransportError as error:
        raise UnavailableError(f"health cannot be checked: {error}; see `runctl status`") from error
