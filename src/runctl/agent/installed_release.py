"""Asks the release that a restart of the agent would load for its protocol version."""

import asyncio
import os
import subprocess
from collections.abc import Sequence

from runctl.protocol.releases import RELEASE_CHECK_TIMEOUT_S, GetInstalledRelease, InstalledRelease
from runctl.transport.connection import Connection
from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION

# The exit code of the command line for an unknown option.
USAGE_EXIT_CODE = 2


class ReleaseChecker:
    def __init__(self, program: Sequence[str]) -> None:
        """`program` starts runctl's command line. It is empty if a restart loads the running release again."""
        self._program = program
        self._initial_identity = self._identify_program()

    async def get_release(self, _: Connection, _request: GetInstalledRelease) -> InstalledRelease:
        if self._identify_program() == self._initial_identity:
            return InstalledRelease(DAEMON_PROTOCOL_VERSION)
        return await asyncio.to_thread(self._run_program)

    def _identify_program(self) -> tuple[str, int] | None:
        """The interpreters of two virtual environments can be links to one file, so the directory counts too."""
        if not self._program or not os.path.exists(path := self._program[0]):
            return None
        return os.path.realpath(os.path.dirname(path)), os.stat(path).st_ctime_ns

    def _run_program(self) -> InstalledRelease:
        try:
            result = subprocess.run(
                [*self._program, "--protocol-version"],
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=RELEASE_CHECK_TIMEOUT_S,
                check=False,
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            return InstalledRelease(None, str(error))
        if result.returncode == 0 and result.stdout.strip().isdigit():
            return InstalledRelease(int(result.stdout))
        if result.returncode == USAGE_EXIT_CODE:
            # Releases before 0.4.0 lack the option, and all have lower versions.
            return InstalledRelease(0)
        return InstalledRelease(None, f"`{self._program[0]} --protocol-version` printed no version")
