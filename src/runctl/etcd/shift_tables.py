"""The tables of shift work: command results, tokens, control locks, the logbook, alarms and configuration files."""

from msgspec import Struct

from runctl.etcd.keys import HISTORY_PREFIX, STATE_PREFIX, Table


class CommandRecord(Struct, frozen=True):
    time: float
    # A digest of the caller and the request, which exposes a request ID that is reused for another command.
    fingerprint: str
    response: str


class TokenRecord(Struct, frozen=True, kw_only=True):
    name: str
    role: str
    created_by: str
    created_time: float | None = None
    revoked_by: str | None = None
    revoked_time: float | None = None


# Keyed by a digest of the request ID.
COMMANDS = Table(HISTORY_PREFIX + "commands/", CommandRecord)
# One record that maps the SHA-256 digest of each token to its attributes.
TOKENS = Table(STATE_PREFIX + "tokens", dict[str, TokenRecord])
