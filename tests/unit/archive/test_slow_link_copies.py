"""A copy between archivers finishes on any link that keeps delivering data."""

import asyncio
import hashlib
from collections import defaultdict
from random import Random
from types import SimpleNamespace

import pytest

from runctl.archive import disk, transfers
from runctl.model.archive import ArchiveFile, FileRange
from runctl.model.chunks import Blob
from runctl.model.identifiers import Address, Stream
from runctl.protocol.archive import CopyState, CopyTask, FileBytes, ReadArchiveFile
from runctl.transport.connection import Router
from runctl.transport.errors import UnreachableError
from runctl.transport.peers import PeerPool
from tests.simulation import network
from tests.simulation.bandwidth import BYTE_SCALE, LimitedConnection, RateLimiter
from tests.simulation.virtual_loop import Process, run_on_virtual_time
from tests.unit.archive.test_transfers import open_repository

SOURCE_ADDRESS = Address("source", 7400)
CONTENT = Random(0).randbytes(48 * 2**20 // BYTE_SCALE)
FILE = ArchiveFile(
    name="first.hdf5",
    stream=Stream.RAW,
    ranges=(FileRange(0, 100, ((0, 0),)),),
    start_tick=0,
    stop_tick=100,
    size_bytes=len(CONTENT),
    sha256=hashlib.sha256(CONTENT).hexdigest(),
)
FIXED_DEADLINE = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(UnreachableError, match="^no reply to ReadArchiveFile within"),
    reason="six reads of 4 MiB start together, and each has a fixed timeout of 10 s",
)


async def run_inline(function, *arguments, **options):
    return function(*arguments, **options)


def read_file_bytes(_connection, request):
    return FileBytes(Blob(CONTENT[request.offset : request.offset + request.max_bytes]))


async def copy_file(repository, link_bytes_per_s):
    fabric, router = network.Fabric(Random(0)), Router()
    fabric.links = defaultdict(RateLimiter, target=RateLimiter(link_bytes_per_s))
    fabric.cpus = defaultdict(RateLimiter)
    router.add(ReadArchiveFile, read_file_bytes)
    await network.SimulatedNetwork(fabric, Process("source", "source")).listen(SOURCE_ADDRESS, router)
    peers = PeerPool(network.SimulatedNetwork(fabric, Process("target", "target")))
    transfer = transfers.Transfer(repository, SimpleNamespace(peers=peers), disk.RateLimiter(1e12))
    await transfer.stage_file(CopyTask(FILE, SOURCE_ADDRESS))


@pytest.mark.parametrize("link_bytes_per_s", [20e6, pytest.param(2e6, marks=FIXED_DEADLINE)])
def test_copy_finishes_on_a_slow_link(tmp_path, monkeypatch, link_bytes_per_s):
    monkeypatch.setattr(asyncio, "to_thread", run_inline)
    monkeypatch.setattr(network, "SimulatedConnection", LimitedConnection)
    monkeypatch.setattr(transfers, "_COPY_READ_BYTES", transfers._COPY_READ_BYTES // BYTE_SCALE)
    repository = open_repository(tmp_path)
    run_on_virtual_time(copy_file(repository, link_bytes_per_s))
    assert repository.get_path(FILE.name, CopyState.STAGED).read_bytes() == CONTENT
