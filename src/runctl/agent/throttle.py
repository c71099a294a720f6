"""Suspends threads without a signal, as a debugger does.

SIGSTOP is part of job control: the parent sees the stop, handlers see SIGCHLD and SIGCONT, and SIGCONT also resumes a
process that the program has stopped itself. A ptrace stop is visible only to the tracer. It still makes a few blocking
calls, such as epoll_wait, return EINTR, so the caller can exempt sleeping threads.
"""

import contextlib
import ctypes
import os
import re
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

_PTRACE_DETACH = 17
_PTRACE_GETSIGINFO = 0x4202
_PTRACE_SEIZE = 0x4206
_PTRACE_INTERRUPT = 0x4207
_PTRACE_EVENT_STOP = 128
_SIGINFO_INT_COUNT = 32
_STATUS_PATTERN = re.compile(rb"^State:\s+(\w).*?^TracerPid:\s+([0-9]+)", re.MULTILINE | re.DOTALL)

_ptrace = ctypes.CDLL(None).ptrace
_ptrace.argtypes = [ctypes.c_long, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p]


class _Thread(NamedTuple):
    thread_id: int
    state: str
    tracer_pid: int


def _iterate_threads(pid: int) -> Iterator[_Thread]:
    """Omit the threads that have exited."""
    with contextlib.suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                match = _STATUS_PATTERN.search(Path(f"/proc/{pid}/task/{name}/status").read_bytes())
                if match and match[1] not in b"ZX":
                    yield _Thread(int(name), match[1].decode(), int(match[2]))


def _detach_thread(thread_id: int) -> None:
    """Do nothing if the thread has not stopped yet. A signal that stopped it first is delivered."""
    signal_info = (ctypes.c_int * _SIGINFO_INT_COUNT)()
    if not _ptrace(_PTRACE_GETSIGINFO, thread_id, None, signal_info):
        signal_number, _, code = signal_info[:3]
        _ptrace(_PTRACE_DETACH, thread_id, None, 0 if code >> 8 == _PTRACE_EVENT_STOP else signal_number)


class Throttle:
    """Use it from one thread. The kernel resumes the suspended threads if this process ends."""

    def __init__(self) -> None:
        self._traced_pids: set[int] = set()
        self._stopped_processes: set[psutil.Process] = set()

    def suspend_processes(self, processes: Iterable[psutil.Process], *, includes_sleeping: bool) -> None:
        """A process that cannot be traced gets SIGSTOP."""
        for process in processes:
            with contextlib.suppress(psutil.Error):
                if process.is_running() and not self._suspend_threads(process.pid, includes_sleeping):
                    process.send_signal(signal.SIGSTOP)
                    self._stopped_processes.add(process)

    def resume_processes(self) -> None:
        """Call it repeatedly: a thread in an uninterruptible call stops, and can be resumed, only after that call."""
        for pid in list(self._traced_pids):
            # An exec changes the ID of the calling thread, so the IDs are read again.
            thread_ids = [thread.thread_id for thread in _iterate_threads(pid) if thread.tracer_pid == os.getpid()]
            if not thread_ids:
                self._traced_pids.remove(pid)
            for thread_id in thread_ids:
                _detach_thread(thread_id)
        while self._stopped_processes:
            with contextlib.suppress(psutil.Error):
                self._stopped_processes.pop().send_signal(signal.SIGCONT)

    def _suspend_threads(self, pid: int, includes_sleeping: bool) -> bool:
        """Return False if the kernel refuses to trace a thread that has not exited."""
        for thread in _iterate_threads(pid):
            if thread.tracer_pid == os.getpid() or thread.state not in ("RSD" if includes_sleeping else "R"):
                continue
            if not _ptrace(_PTRACE_SEIZE, thread.thread_id, None, None):
                self._traced_pids.add(pid)
                _ptrace(_PTRACE_INTERRUPT, thread.thread_id, None, None)
            elif any(other.thread_id == thread.thread_id for other in _iterate_threads(pid)):
                return False
        return True


def can_trace_children() -> bool:
    """Yama's `ptrace_scope` of 2 or 3, or a seccomp filter, can forbid it."""
    with psutil.Popen(["sleep", "60"]) as child:
        is_traced = not _ptrace(_PTRACE_SEIZE, child.pid, None, None)
        child.kill()
    return is_traced
