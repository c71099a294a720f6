"""Explains why a command cannot be executed. The kernel reports a missing interpreter as a missing script."""

import contextlib
import errno
import os
import re
import shutil
from collections.abc import Iterator

# The kernel reads no more of a script's first line.
MAX_SHEBANG_BYTES = 256
SHEBANG_PATTERN = re.compile(rb"#![ \t]*((?:\S*/env[ \t]+)?[^ \t\n]+)")


class ExecutionError(Exception):
    """The command was not started."""


@contextlib.contextmanager
def explain_execution_errors(program: str) -> Iterator[None]:
    """Enclose the call that executes `program`, in its working directory and environment."""
    interpreter = _read_interpreter(program)
    prefix = f"cannot execute {program!r}"
    # This is checked first because, with `#!/usr/bin/env`, the exec itself succeeds.
    if interpreter.endswith("\r"):
        raise ExecutionError(f"{prefix}: its #! line ends in CRLF; convert the file to LF line endings")
    try:
        yield
    except OSError as error:
        cause = error.strerror
        if error.errno == errno.ENOENT and shutil.which(program):
            cause = f"its {f'interpreter {interpreter!r}' if interpreter else 'dynamic loader'} does not exist"
        elif error.errno == errno.ENOEXEC:
            cause = "it is not a binary for this machine, and its first two bytes are not #!"
        raise ExecutionError(f"{prefix}: {cause}") from error


def _read_interpreter(program: str) -> str:
    """Return an empty string unless `program` is a readable script."""
    with contextlib.suppress(OSError), open(shutil.which(program) or "", "rb") as file:
        if match := SHEBANG_PATTERN.match(file.read(MAX_SHEBANG_BYTES)):
            return os.fsdecode(match[1])
    return ""
