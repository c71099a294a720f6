"""A refused command stores its refusal, and must write nothing else."""

from runctl.etcd.command_history import HISTORY_HEAD
from runctl.etcd.shift_tables import COMMAND_INDEX, COMMANDS


def get_state_entries(store):
    """Return the value and revision of every key of a MemoryStore, except the results of commands."""
    result_prefixes = COMMANDS.prefix, COMMAND_INDEX.prefix, HISTORY_HEAD.prefix
    return {key: entry for key, entry in store.entries.copy().items() if not key.startswith(result_prefixes)}
