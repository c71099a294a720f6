"""Asking an agent whether the release that is installed on its server could join the running cluster."""

from runctl.protocol.base import Message, Request

RELEASE_CHECK_TIMEOUT_S = 10.0


class InstalledRelease(Message):
    # Of the daemons' protocol. None if the release does not start, which `failure` then explains.
    protocol_version: int | None
    failure: str = ""


class GetInstalledRelease(Request[InstalledRelease]):
    pass
