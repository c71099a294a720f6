"""Runs the site's reboot command on this server."""

import os
import subprocess
from pathlib import Path

from runctl.agent.output import read_output
from runctl.model.spec import ServerSpec
from runctl.node.process_tree import describe_exit


class RebootCommand:
    def __init__(self, server: ServerSpec, output_path: Path) -> None:
        self._variables = {"RUNCTL_SERVER": server.name, "RUNCTL_RACK": server.rack, "RUNCTL_HOST": server.host}
        self._output_path = output_path
        self._processes: dict[float, subprocess.Popen[bytes]] = {}

    def run_once(self, command: tuple[str, ...], start_time: float) -> str:
        """Start `command` unless it has run for `start_time`. Return the cause of its failure, or an empty string."""
        if start_time not in self._processes:
            if not command:
                return "is not in the agent's configuration"
            try:
                with self._output_path.open("wb") as output:
                    self._processes[start_time] = subprocess.Popen(
                        command,
                        env={**os.environ, **self._variables},
                        stdin=subprocess.DEVNULL,
                        stdout=output,
                        stderr=output,
                        start_new_session=True,
                    )
            except OSError as error:
                return f"could not be started: {error}"
        # A signal is no failure, because the shutdown itself ends the command.
        if (exit_code := self._processes[start_time].poll() or 0) <= 0:
            return ""
        last_line = read_output(self._output_path, None, 1).data.decode(errors="replace").strip()
        return f"{describe_exit(exit_code)}: {last_line[:400] or 'no output'}"
