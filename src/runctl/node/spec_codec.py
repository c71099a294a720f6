"""The compact form in which the spec travels to agents and is cached by them."""

import hashlib
import zlib

import msgspec
from msgspec.structs import replace

from runctl.model.spec import ClusterSpec


def pack_spec(spec: ClusterSpec) -> bytes:
    return zlib.compress(msgspec.json.encode(spec), level=1)


def unpack_spec(data: bytes) -> ClusterSpec:
    return msgspec.json.decode(zlib.decompress(data), type=ClusterSpec)


def compute_spec_digest(spec: ClusterSpec) -> str:
    """The generation and its time are left out, so applying the file that the agents started with transfers nothing."""
    content = replace(spec, generation=0, applied_time=0.0, assigned_cells=spec.cells)
    return hashlib.sha256(msgspec.json.encode(content)).hexdigest()
