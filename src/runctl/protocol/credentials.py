"""Asking an agent which credentials its server uses. No message holds a secret."""

from runctl.model.identifiers import Address
from runctl.protocol.base import Message, Request


class CredentialsReport(Message):
    # For the agent and each of its running processes, the ID of the credentials with which it started.
    ids_by_process: dict[str, str]
    rejecting_frontends: list[Address]
    unreachable_frontends: list[Address]


class CheckCredentials(Request[CredentialsReport]):
    """The agent connects to `frontends`, with the key that its server presents or with the newest that it has."""

    frontends: list[Address]
    uses_newest_key: bool
