"""Checks the values in this member's database. A damaged leader would copy its damage to every member that rejoins."""

import asyncio
import logging

from runctl.etcd.addresses import get_client_url
from runctl.etcd.client import EtcdStore
from runctl.etcd.keys import ROOT_PREFIX
from runctl.etcd.requests import RECEIPT_PREFIX, MessageFields, find_damaged_key
from runctl.etcd.rpc import RangeResponse
from runctl.etcd.store import LIST_TIMEOUT_S, compute_prefix_end
from runctl.model.spec import ServerSpec

logger = logging.getLogger(__name__)

SCRUB_INTERVAL_S = 10.0
SCRUB_KEY_COUNT = 1000
# The receipts precede all other keys that are read.
_FIRST_KEY, _END_KEY = RECEIPT_PREFIX.encode(), compute_prefix_end(ROOT_PREFIX).encode()


class DatabaseScrub:
    def __init__(self, store: EtcdStore, server: ServerSpec) -> None:
        self._store = store
        self._server = server
        self._start_key = _FIRST_KEY
        self._next_page_time = asyncio.get_running_loop().time() + SCRUB_INTERVAL_S

    async def prepare_rejoin(self, member_servers: list[ServerSpec]) -> bool:
        """Check one page if it is due. Return True if it is damaged here, and the leader has an intact copy."""
        if (now := asyncio.get_running_loop().time()) < self._next_page_time:
            return False
        self._next_page_time = now + SCRUB_INTERVAL_S
        page = await self._read_page(self._server)
        if (key := find_damaged_key(page)) is None:
            self._start_key = page.kvs[-1].key + b"\0" if page.more else _FIRST_KEY
            return False
        logger.error("this member has a damaged value of key=%r", key)
        names = {server.name for server in member_servers}
        await self._store.probe_members()
        # A rejoin takes this member's vote away for some seconds.
        if not names <= set(self._store.list_voting_servers()):
            return False
        intact_names = {server.name for server in member_servers if await self._has_intact_page(server)}
        if not intact_names or self._server.name in intact_names:
            return False
        await self._store.transfer_leadership(names - intact_names)
        return True

    async def _has_intact_page(self, server: ServerSpec) -> bool:
        return find_damaged_key(await self._read_page(server)) is None

    async def _read_page(self, server: ServerSpec) -> RangeResponse:
        request: MessageFields = {"key": self._start_key, "range_end": _END_KEY}
        request |= {"limit": SCRUB_KEY_COUNT, "serializable": True}
        return await self._store.rpc.call(get_client_url(server), "KV/Range", request, RangeResponse, LIST_TIMEOUT_S)
