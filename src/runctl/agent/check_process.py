"""The parent of one execution of a check's command.

It is a subreaper, so no descendant escapes through a new process group or session. It kills them all when the command
exits or the agent's socket closes, which covers a timeout, a removed process and a killed agent.
"""

import contextlib
import os
import select
import socket
import subprocess

import msgspec

from runctl.agent.executables import ExecutionError, explain_execution_errors
from runctl.agent.monitor_protocol import encode_line
from runctl.agent.reaper import reap_descendants
from runctl.node import process_tree
from runctl.node.main import set_process_title


class CheckCommand(msgspec.Struct, frozen=True):
    """One JSON line from the agent. The reply is the cause of the failure, or null."""

    process_name: str
    command: tuple[str, ...]
    working_directory: str
    environment: dict[str, str]


def serve_check(agent: socket.socket) -> None:
    process_tree.become_subreaper()
    with contextlib.suppress(ConnectionError), agent.makefile("rb") as stream:
        if (line := stream.readline()).endswith(b"\n"):
            try:
                failure = _run_command(msgspec.json.decode(line, type=CheckCommand), agent)
            except (ExecutionError, OSError) as error:
                failure = f"failed: {error}"
            finally:
                reap_descendants()
            agent.sendall(encode_line(failure))


def _run_command(check: CheckCommand, agent: socket.socket) -> str | None:
    set_process_title("check", check.process_name)
    process_tree.maximize_oom_score()
    os.chdir(check.working_directory)
    os.environ.update(check.environment)
    null = subprocess.DEVNULL
    with explain_execution_errors(check.command[0]):
        process = subprocess.Popen(check.command, stdin=null, stdout=null, stderr=null, start_new_session=True)
    poller = select.poll()
    for descriptor in (agent.fileno(), process_tree.open_pidfd(process.pid)):
        poller.register(descriptor, select.POLLIN)
    poller.poll()
    process.kill()
    return process_tree.describe_exit(exit_code) if (exit_code := process.wait()) else None
