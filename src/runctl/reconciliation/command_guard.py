"""Orders a controller's attempts of an operator's command against the command's result and against `abandon`."""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from runctl.etcd.shift_tables import COMMANDS, PlannedMove
from runctl.etcd.store import Entry, Outcome, Store, StoreUnavailableError, Transaction
from runctl.model.identifiers import CellId
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import RefusedError


class CommandAttempt(NamedTuple):
    # None for a dry run, or a request of another controller.
    entry: Entry | None
    # Whether an earlier attempt has reached the same cell, or the run controllers, and so may have had an effect.
    is_repeat: bool
    # What the first attempt has stored. After a repeat, these include the moves of other cells.
    planned_moves: tuple[PlannedMove, ...] = ()


async def begin_command(
    store: Store,
    command_key: str | None,
    cell: CellId | None = None,
    plan_moves: Callable[[], tuple[PlannedMove, ...]] = tuple,
) -> CommandAttempt:
    """Refuse a command that has a result, and otherwise record that it may have an effect from now on.

    Call this with the lock that orders such commands, so that the attempt cannot undo a later command.
    """
    name = "run" if cell is None else f"cell {cell}"
    while command_key:
        try:
            (entry,) = (await store.get_keys([command_key])).entries
        except StoreUnavailableError as error:
            raise RefusedError(f"the controller cannot read the command from etcd: {error}", "unavailable") from error
        if entry.value is None or (record := COMMANDS.decode(entry.value)).is_finished:
            raise RefusedError("etcd has no unfinished command with this request ID")
        if name in record.begun_by:
            return CommandAttempt(entry, is_repeat=True, planned_moves=record.planned_moves)
        moves = plan_moves()
        record = replace(record, begun_by=(*record.begun_by, name), planned_moves=record.planned_moves + moves)
        value = COMMANDS.encode(record)
        result = await store.commit(Transaction({command_key: entry.revision}, {command_key: value}))
        if result.outcome is Outcome.APPLIED:
            return CommandAttempt(Entry(command_key, value, result.revision), is_repeat=False, planned_moves=moves)
        if result.outcome is Outcome.UNKNOWN:
            raise RefusedError("etcd did not confirm that the controller has begun the command", "unavailable")
    return CommandAttempt(None, is_repeat=False, planned_moves=plan_moves())


async def record_command_failure(store: TermStore, attempt: CommandAttempt, reason: str, may_have_effect: bool) -> None:
    """End the command, under the same lock as `begin_command`.

    If the API server stored this result, another attempt could take effect between the refusal and its record.
    """
    entry = attempt.entry
    if entry is None or entry.value is None:
        return
    record = replace(COMMANDS.decode(entry.value), error_kind="refused", error_message=reason)
    if may_have_effect:
        message = f"{reason}; the command has ended and may be partly applied; use a new request ID for the rest"
        record = replace(record, error_kind="failed", error_message=message)
    await store.commit(Transaction({entry.key: entry.revision}, {entry.key: COMMANDS.encode(record)}))
