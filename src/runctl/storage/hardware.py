"""Observes what a storage node's heartbeats do not show: a replaced disk, and a cut data network."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

from runctl.model.identifiers import Address
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.protocol.storage import Append
from runctl.storage.disk import DiskFailedError
from runctl.transport.errors import TransportError
from runctl.transport.hedging import HedgedCaller
from runctl.transport.peers import PeerPool

LINK_TIMEOUT_S = 1.0


async def watch_directory(directory: Path) -> None:
    """Raise DiskFailedError once `directory` is unmounted or replaced. That frees the disk, and the agent restarts."""
    initial = await asyncio.to_thread(directory.stat)

    def is_replaced() -> bool:
        # A failed disk may answer with any error, and is not replaced yet.
        with suppress(OSError):
            return not (directory.exists() and os.path.samestat(initial, directory.stat()))
        return False

    while True:
        await asyncio.sleep(SCAN_INTERVAL_S)
        if await asyncio.to_thread(is_replaced):
            raise DiskFailedError(f"directory={directory} was unmounted or replaced")


class DataLinkMonitor:
    """The link is down while none of its peers, which are storage nodes, answers. Call `run` in a task."""

    def __init__(self, peers: PeerPool) -> None:
        self._caller = HedgedCaller(lambda _: peers)
        self._addresses: list[Address] = []
        self.is_link_down = False

    def set_peers(self, addresses: list[Address]) -> None:
        self._addresses = addresses

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            self.is_link_down = bool(self._addresses) and not (await self._probe_peers() or await self._probe_peers())

    async def _probe_peers(self) -> bool:
        with suppress(TransportError):
            await self._caller.call_any(dict.fromkeys(self._addresses, Append([])), LINK_TIMEOUT_S)
            return True
        return False
