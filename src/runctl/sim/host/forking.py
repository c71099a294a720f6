"""Forks of the supervisor. They share its imported modules, so that a thousand servers start in seconds."""

import gc
import os
import resource
import signal
from collections.abc import Callable, Collection

from setproctitle import setproctitle

from runctl.node.process_tree import fork_child


def fork_process(title: str, function: Callable[[], object], kept_fds: Collection[int] = ()) -> int:
    """Run `function` in a child that inherits only the standard streams and `kept_fds`, and return its PID."""
    # The child must neither copy the pages of inherited objects nor finalize those that own a file descriptor.
    gc.collect()
    gc.freeze()

    def run_child() -> None:
        setproctitle(title)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        first_fd = 3
        for kept_fd in (*sorted(kept_fds), resource.getrlimit(resource.RLIMIT_NOFILE)[0]):
            os.closerange(first_fd, kept_fd)
            first_fd = kept_fd + 1
        function()

    return fork_child(run_child)
