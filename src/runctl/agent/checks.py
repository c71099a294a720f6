"""Readiness and liveness checks of declared processes."""

import asyncio
import contextlib
from dataclasses import dataclass
from pathlib import Path

import msgspec

from runctl.agent.check_process import CheckCommand
from runctl.agent.fork_server import ForkServer
from runctl.agent.monitor_protocol import encode_line
from runctl.model.processes import format_port_variable
from runctl.model.spec import CheckSpec

FIRST_RETRY_INTERVAL_S = 0.1


@dataclass(frozen=True)
class CheckRunner:
    check: CheckSpec
    process_name: str
    host: str
    working_directory: Path
    environment: dict[str, str]
    fork_server: ForkServer
    # The kernel accepts connections for a hung process too, but only a running one closes them after the client has.
    awaits_close: bool = False

    async def wait_for_success(self) -> None:
        interval_s = FIRST_RETRY_INTERVAL_S
        while await self.run_check():
            await asyncio.sleep(interval_s := min(2 * interval_s, self.check.interval_s))

    async def wait_for_failure(self) -> str:
        """Return the last cause after `failure_threshold` consecutive failures."""
        failure_count = 0
        while True:
            await asyncio.sleep(self.check.interval_s)
            failure = await self.run_check()
            failure_count = failure_count + 1 if failure else 0
            if failure and failure_count >= self.check.failure_threshold:
                return failure

    async def run_check(self) -> str | None:
        """Return the cause of the failure, or None if the check passes."""
        try:
            async with asyncio.timeout(self.check.timeout_s):
                if (port := self.check.tcp_port) is None:
                    return await self._run_command()
                if isinstance(port, str):
                    port = int(self.environment[format_port_variable(port)])
                reader, writer = await asyncio.open_connection(self.host, port)
                with contextlib.closing(writer):
                    if self.awaits_close:
                        writer.write_eof()
                        await reader.read()
                return None
        except TimeoutError:
            return f"exceeded timeout_s={self.check.timeout_s:g}"
        except OSError as error:
            return f"failed: {error}"

    async def _run_command(self) -> str | None:
        request = CheckCommand(self.process_name, self.check.command, str(self.working_directory), self.environment)
        reader, writer = await asyncio.open_unix_connection(sock=self.fork_server.start_check())
        with contextlib.closing(writer):
            writer.write(encode_line(request))
            reply = await reader.readline()
        failure: str | None = msgspec.json.decode(reply) if reply else "failed: its parent process was killed"
        return failure
