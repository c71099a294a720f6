"""Refuses the delayed attempt of an operator's command that another attempt has finished."""

from msgspec.structs import replace

from runctl.controller.term_store import TermStore
from runctl.etcd.shift_tables import COMMANDS
from runctl.etcd.store import Entry, Store, StoreUnavailableError, Transaction
from runctl.transport.errors import RefusedError


async def check_command_unfinished(store: Store, command_key: str | None) -> Entry | None:
    """Call this with the lock that orders such commands, so that the attempt cannot undo a later command."""
    if command_key is None:
        return None
    try:
        (entry,) = (await store.get_keys([command_key])).entries
    except StoreUnavailableError as error:
        raise RefusedError(f"the controller cannot read the command from etcd: {error}", "unavailable") from error
    if entry.value is None or (record := COMMANDS.decode(entry.value)).final_response or record.error_kind:
        raise RefusedError("etcd has no unfinished command with this request ID")
    return entry


async def record_command_failure(store: TermStore, entry: Entry | None, reason: str, may_have_effect: bool) -> None:
    """End the command that `check_command_unfinished` has returned, under the same lock.

    If the API server stored this result, another attempt could take effect between the refusal and its record.
    """
    if entry is None or entry.value is None:
        return
    record = replace(COMMANDS.decode(entry.value), error_kind="refused", error_message=reason)
    if may_have_effect:
        message = f"{reason}; the command has ended and may be partly applied; use a new request ID for the rest"
        record = replace(record, error_kind="outcome_unknown", error_message=message)
    await store.commit(Transaction({entry.key: entry.revision}, {entry.key: COMMANDS.encode(record)}))
