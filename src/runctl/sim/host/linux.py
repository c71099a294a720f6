"""The system calls that the `os` module of Python 3.11 lacks."""

import ctypes
import os
from pathlib import Path

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
PR_SET_NO_NEW_PRIVS = 38

_LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(function_name: str, *arguments: int) -> int:
    result: int = getattr(_LIBC, function_name)(*map(ctypes.c_long, arguments))
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")
    return result


def create_user_namespace() -> None:
    """Gain the capability to configure new network namespaces. The user and group IDs stay the same."""
    user_id, group_id = os.geteuid(), os.getegid()
    call_libc("unshare", CLONE_NEWUSER)
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")


def join_namespaces(pid: int) -> None:
    """Move this single-threaded process into the user and network namespaces of `pid`."""
    for name, flag in (("user", CLONE_NEWUSER), ("net", CLONE_NEWNET)):
        with open(f"/proc/{pid}/ns/{name}") as namespace:
            call_libc("setns", namespace.fileno(), flag)
