"""Readiness and liveness checks of declared processes."""

import asyncio
import os
import signal
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL

from runctl.model.spec import CheckSpec
from runctl.node.process_tree import describe_exit, signal_group

FIRST_RETRY_INTERVAL_S = 0.1


@dataclass(frozen=True)
class CheckRunner:
    check: CheckSpec
    host: str
    working_directory: Path
    environment: Mapping[str, str]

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
                if self.check.tcp_port is None:
                    return await self._run_command()
                _, writer = await asyncio.open_connection(self.host, self.check.tcp_port)
                writer.close()
                return None
        except TimeoutError:
            return f"exceeded timeout_s={self.check.timeout_s:g}"
        except OSError as error:
            return f"failed: {error}"

    async def _run_command(self) -> str | None:
        process = await asyncio.create_subprocess_exec(
            *self.check.command,
            stdin=DEVNULL,
            stdout=DEVNULL,
            stderr=DEVNULL,
            cwd=self.working_directory,
            env={**os.environ, **self.environment},
            start_new_session=True,
        )
        try:
            exit_code = await process.wait()
        finally:
            signal_group(process.pid, signal.SIGKILL)
        return describe_exit(exit_code) if exit_code else None
