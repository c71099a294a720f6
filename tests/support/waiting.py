"""Polling for a condition."""

import inspect
import time

from runctl.api.errors import UnavailableError


def wait_until(condition, timeout_s=30.0, description=None, interval_s=0.1):
    """Return the first true result of `condition`. An unavailable API counts as a false result."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := condition():
                return result
        except UnavailableError as error:
            result = error
        if time.monotonic() > deadline:
            if description is None:
                description = inspect.getsource(condition).strip() if inspect.isfunction(condition) else condition
            raise AssertionError(f"timed out after {timeout_s} s waiting for: {description}; last result: {result!r}")
        time.sleep(interval_s)
