"""Keeps the API servers' addresses current in the client configurations of running replicas."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from runctl.agent.launcher import CLIENT_CONFIG_LOCK
from runctl.node.files import write_file_atomically

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 2.0
# While the endpoints stay the same, the interval doubles up to this many times CHECK_INTERVAL_S.
MAX_INTERVAL_FACTOR = 32


async def keep_endpoints_current(list_paths: Callable[[], list[Path]], list_endpoints: Callable[[], list[str]]) -> None:
    """The check repeats, because a write can fail, and a launch in progress can still write the old endpoints."""
    endpoints, unchanged_count = list_endpoints(), 0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        previous_endpoints, endpoints = endpoints, list_endpoints()
        unchanged_count = unchanged_count + 1 if endpoints == previous_endpoints else 1
        is_due = unchanged_count.bit_count() == 1 or unchanged_count % MAX_INTERVAL_FACTOR == 0
        if is_due and (paths := list_paths()):
            await asyncio.to_thread(_update_files, paths, endpoints)


def _update_files(paths: list[Path], endpoints: list[str]) -> None:
    for path in paths:
        try:
            # A replica's file is missing before its launch, and incomplete after a failed one.
            with CLIENT_CONFIG_LOCK, contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                config = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
                if config.get("endpoints") != endpoints:
                    write_file_atomically(path, msgspec.json.encode(config | {"endpoints": endpoints}))
        except OSError as error:
            logger.error("cannot update the API endpoints in %s: %s", path, error)
