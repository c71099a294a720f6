"""The progress of a long transfer on stderr: a bar in a terminal, and an occasional line otherwise."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from runctl.cli.output import print_notice
from runctl.model.formatting import format_bytes

_LINE_INTERVAL_S = 5.0
_BAR_INTERVAL_S = 0.1

_ProgressCallback = Callable[[float, int], None]


@contextmanager
def show_transfer_progress(description: str) -> Iterator[_ProgressCallback]:
    """Yield a callback that takes the completed fraction and the bytes so far. No thread is started: `export` forks."""
    if not sys.stderr.isatty():

        def print_line(fraction: float, byte_count: int) -> None:
            print_notice(f"{description}: {fraction:.0%}, {format_bytes(byte_count)}")

        yield _throttle_callback(print_line, _LINE_INTERVAL_S)
        return

    from rich.console import Console
    from rich.progress import Progress

    with Progress(console=Console(stderr=True), transient=True, redirect_stdout=False, auto_refresh=False) as progress:
        task = progress.add_task(description, total=1.0)

        def draw_bar(fraction: float, byte_count: int) -> None:
            label = f"{description} {format_bytes(byte_count)}"
            progress.update(task, completed=fraction, description=label, refresh=True)

        yield _throttle_callback(draw_bar, _BAR_INTERVAL_S)


def _throttle_callback(callback: _ProgressCallback, interval_s: float) -> _ProgressCallback:
    next_call_time = time.monotonic() + interval_s

    def call_if_due(fraction: float, byte_count: int) -> None:
        nonlocal next_call_time
        if time.monotonic() >= next_call_time:
            next_call_time = time.monotonic() + interval_s
            callback(fraction, byte_count)

    return call_if_due
