"""The directory in shared memory that holds a front-end's rings, and what the front-end learns from its agent."""

import json
import mmap
import os
from pathlib import Path

from runctl.model.addresses import parse_address
from runctl.model.frontend_settings import (
    DIRECTORY_VARIABLE,
    KEY_VARIABLE,
    FrontendSettings,
    StreamKey,
    parse_frontend_settings,
)
from runctl.model.spec import FRONTEND_SETTINGS_VARIABLE

KEY_BYTES = 32
RING_SUFFIX = ".ring"


class RingError(Exception):
    """A front-end cannot start."""


def read_agent_settings() -> FrontendSettings:
    if FRONTEND_SETTINGS_VARIABLE not in os.environ:
        raise RingError(f"no settings were given, and no agent has set {FRONTEND_SETTINGS_VARIABLE}")
    return parse_frontend_settings(json.loads(os.environ[FRONTEND_SETTINGS_VARIABLE]))


def read_frontend_keys(path: Path | str | None) -> list[bytes]:
    if not (path := path or os.environ.get(KEY_VARIABLE)):
        raise RingError(f"no path of frontend.key was given, and no agent has set {KEY_VARIABLE}")
    try:
        content = Path(path).read_bytes()
    except OSError as error:
        raise RingError(f"cannot read the key file {path}: {error.strerror}") from error
    if not content or len(content) % KEY_BYTES:
        raise RingError(f"{path} has {len(content)} bytes; expected frontend.key, with keys of {KEY_BYTES} bytes")
    return [content[offset : offset + KEY_BYTES] for offset in range(0, len(content), KEY_BYTES)]


def create_ring_directory(settings: FrontendSettings, directory: Path | str | None = None) -> Path:
    host, port = parse_address(settings.address)
    path = Path(directory or os.environ.get(DIRECTORY_VARIABLE) or f"/dev/shm/runctl-ring-{host}-{port}")
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise RingError(f"cannot create the ring directory {path}: {error.strerror}") from error
    # Anyone may create names in /dev/shm.
    if path.lstat().st_uid not in (0, os.geteuid()):
        raise RingError(f"the ring directory {path} belongs to another user")
    return path


def get_ring_path(directory: Path, key: StreamKey) -> Path:
    return directory / f"{key[0]}-{key[1]}{RING_SUFFIX}"


def map_integers(path: Path, count: int) -> memoryview:
    """Return `count` signed 64-bit integers that all users of `path` share. They are 0 in a new file."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.posix_fallocate(descriptor, 0, 8 * count)
        return memoryview(mmap.mmap(descriptor, 8 * count)).cast("q")
    finally:
        os.close(descriptor)
