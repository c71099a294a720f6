"""The progress of a long transfer on stderr: a bar in a terminal, and an occasional line otherwise."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from runctl.cli.output import format_bytes, print_notice

_LINE_INTERVAL_S = 5.0


@contextmanager
def show_transfer_progress(description: str) -> Iterator[Callable[[float, int], None]]:
    """Yield a callback that takes the completed fraction and the bytes so far."""
    if sys.stderr.isatty():
        from rich.console import Console
        from rich.progress import Progress

        with Progress(console=Console(stderr=True), transient=True, redirect_stdout=False) as progress:
            task = progress.add_task(description, total=1.0)
            yield lambda fraction, byte_count: progress.update(
                task, completed=fraction, description=f"{description} {format_bytes(byte_count)}"
            )
        return

    next_line_time = time.monotonic() + _LINE_INTERVAL_S

    def print_line(fraction: float, byte_count: int) -> None:
        nonlocal next_line_time
        if time.monotonic() >= next_line_time:
            next_line_time = time.monotonic() + _LINE_INTERVAL_S
            print_notice(f"{description}: {fraction:.0%}, {format_bytes(byte_count)}")

    yield print_line
