"""Forking, and the Linux calls that keep a process's descendants under control."""

import contextlib
import ctypes
import os
import signal
import sys
import traceback
from collections.abc import Callable
from pathlib import Path

import psutil

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
SYS_PIDFD_OPEN = 434

_libc = ctypes.CDLL(None, use_errno=True)
_prctl = _libc.prctl


def fork_child(function: Callable[[], object]) -> int:
    """Run `function` in a child of this single-threaded process, and return the child's PID."""
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        function()
        exit_code = 0
    except SystemExit as error:
        if isinstance(error.code, str):
            print(error.code, file=sys.stderr)
        else:
            exit_code = error.code or 0
    except BaseException as error:
        traceback.print_exc()
        if isinstance(error, BaseExceptionGroup):
            # The last line of output is reported as the cause, and that of a group's traceback is only a rule.
            print(repr(find_first_exception(error)), file=sys.stderr)
    finally:
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        finally:
            os._exit(exit_code)


def find_first_exception(error: BaseException) -> BaseException:
    return find_first_exception(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


def become_subreaper() -> None:
    """Inherit every orphaned descendant, so that none escapes through setsid or a double fork."""
    _prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def exit_with_parent(parent_pid: int) -> None:
    _prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL), 0, 0, 0)
    if os.getppid() != parent_pid:
        os._exit(1)


def maximize_oom_score() -> None:
    """When memory runs out, the kernel kills this process and its descendants before any daemon."""
    Path("/proc/self/oom_score_adj").write_text("1000")


def open_pidfd(pid: int) -> int:
    """Return a descriptor that is readable once `pid` has exited. conda-forge's Python has no `os.pidfd_open`."""
    descriptor: int = _libc.syscall(SYS_PIDFD_OPEN, pid, 0)
    if descriptor < 0:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
    return descriptor


def signal_group(group_id: int, signal_number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal_number)


def kill_descendants() -> None:
    for descendant in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            descendant.kill()


def reap_children() -> dict[int, int]:
    """Return the exit code of each child that has exited."""
    exit_codes = {}
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            # A tracer is also told of each stop.
            if not os.WIFSTOPPED(result[1]):
                exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
    return exit_codes


def has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def describe_exit(exit_code: int) -> str:
    return f"exited with code {exit_code}" if exit_code >= 0 else f"was ended by signal {-exit_code}"
