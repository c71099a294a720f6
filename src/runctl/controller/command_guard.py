"""Refuses the delayed attempt of an operator's command that another attempt has finished."""

from runctl.etcd.shift_tables import COMMANDS
from runctl.etcd.store import Store, StoreUnavailableError
from runctl.transport.errors import RefusedError


async def check_command_unfinished(store: Store, command_key: str | None) -> None:
    """Call this with the lock that orders such commands, so that the attempt cannot undo a later command."""
    if command_key is None:
        return
    try:
        (entry,) = (await store.get_keys([command_key])).entries
    except StoreUnavailableError as error:
        raise RefusedError(f"the controller cannot read the command from etcd: {error}", "unavailable") from error
    if entry.value is None or COMMANDS.decode(entry.value).final_response:
        raise RefusedError("etcd has no unfinished command with this request ID")
