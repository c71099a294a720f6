"""Periodic work beside a running member. etcd compacts its own history; the rest is done here."""

import asyncio
import logging
import re

from runctl.etcd.addresses import get_client_url
from runctl.etcd.client import EtcdStore
from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.members import list_members
from runctl.etcd.requests import RECEIPT_PREFIX
from runctl.etcd.rpc import Response, StatusResponse
from runctl.etcd.store import MAX_OPERATION_COUNT, Transaction, compute_prefix_end
from runctl.etcd_supervisor.binary import DEFRAGMENTATION_FAULT, OFFLINE_TOOL_NAMES, list_known_faults
from runctl.etcd_supervisor.process import EtcdProcess, EtcdSettings
from runctl.model.spec import ServerSpec, compute_quorum

logger = logging.getLogger(__name__)

DEFRAGMENT_TIMEOUT_S = 120.0
# The space alarm stays until the database is below this fraction of the quota.
FULL_FRACTION = 0.9
DEACTIVATE_ACTION = 2
NOSPACE_ALARM = 1
_SPACE_ALARM_PATTERN = re.compile(r"memberID:(\d+)\s+alarm:NOSPACE")


def _has_space_alarm(status: StatusResponse) -> bool:
    return any("NOSPACE" in error for error in status.errors)


class Maintenance:
    def __init__(self, store: EtcdStore, server: ServerSpec, settings: EtcdSettings, process: EtcdProcess) -> None:
        self._store = store
        self._process = process
        self._server = server
        self._settings = settings
        self._receipt_scan_time = asyncio.get_running_loop().time()
        self._receipt_scan_revision = 0
        self._full_retry_time = 0.0
        self._offline_retry_time = 0.0
        # If set, the supervisor must stop etcd, defragment its database with this program, and reset it.
        self.requested_offline_tool: str | None = None

    async def run_once(self, member_count: int) -> None:
        if any(map(_has_space_alarm, self._store.monitor.get_statuses().values())):
            # A commit that is answered with "no space" may have been applied, and its resends are refused until the
            # alarm is cleared. Its receipt must outlast that, so the retention period starts again.
            self._receipt_scan_time, self._receipt_scan_revision = asyncio.get_running_loop().time(), 0
        await self._defragment_database(member_count)
        if self.requested_offline_tool:
            return
        await self._clear_space_alarm()
        if self._store.get_leader_server() == self._server.name:
            await self._write_format_version()
            await self._delete_expired_receipts()

    def _is_fragmented(self, status: StatusResponse) -> bool:
        return status.db_size - status.db_size_in_use > max(self._settings.min_unused_bytes, status.db_size_in_use)

    def _is_full(self, status: StatusResponse) -> bool:
        """Only a write updates `db_size_in_use`, so a member that refuses writes hides what compaction has freed."""
        return _has_space_alarm(status) and status.db_size > self._settings.quota_bytes * FULL_FRACTION

    async def _defragment_database(self, member_count: int) -> None:
        """A member serves nothing while it defragments, so members do it in name order, and never as the leader."""
        name, statuses = self._server.name, self._store.monitor.get_statuses()
        names = (server for server, status in statuses.items() if self._is_fragmented(status) or self._is_full(status))
        if name != min(names, default=None):
            return
        if not self._is_fragmented(statuses[name]):
            if (now := asyncio.get_running_loop().time()) < self._full_retry_time:
                return
            self._full_retry_time = now + self._settings.history_retention_s
        is_offline = DEFRAGMENTATION_FAULT in list_known_faults(self._process.version)
        tool = self._find_offline_tool() if is_offline else None
        if is_offline and tool is None:
            return
        if len(self._store.list_voting_servers()) > compute_quorum(member_count):
            await self._store.transfer_leadership([name])
        elif len(statuses) < member_count and statuses[name].db_size < self._settings.quota_bytes / 2:
            return
        logger.info("defragmenting: %d of %d bytes are in use", statuses[name].db_size_in_use, statuses[name].db_size)
        if tool:
            self.requested_offline_tool = tool
            self._offline_retry_time = asyncio.get_running_loop().time() + self._settings.history_retention_s
        else:
            url = get_client_url(self._server)
            await self._store.rpc.call(url, "Maintenance/Defragment", {}, Response, DEFRAGMENT_TIMEOUT_S)

    def _find_offline_tool(self) -> str | None:
        """Return None until the next compaction after an attempt, so that a failing tool causes no restart loop."""
        if (now := asyncio.get_running_loop().time()) < self._offline_retry_time:
            return None
        if (tool := self._process.find_offline_tool()) is None:
            self._offline_retry_time = now + self._settings.history_retention_s
            logger.warning("this etcd cannot safely defragment itself; put %s on PATH", " or ".join(OFFLINE_TOOL_NAMES))
        return tool

    async def _clear_space_alarm(self) -> None:
        """Once a member has exceeded its quota, etcd refuses writes until that member's alarm is cleared."""
        status = self._store.monitor.get_statuses().get(self._server.name)
        if status is None or self._is_full(status):
            return
        if not (alarm_ids := set(_SPACE_ALARM_PATTERN.findall(" ".join(status.errors)))):
            return
        # An alarm outlives its member's ID, which every rejoin replaces. A new ID that is still full raises a new one.
        other_ids = {member.id for member in await list_members(self._store)} - {status.header.member_id}
        for member_id in sorted(alarm_ids - other_ids):
            request = {"action": DEACTIVATE_ACTION, "memberID": int(member_id), "alarm": NOSPACE_ALARM}
            await self._store.call("Maintenance/Alarm", request, Response)

    async def _write_format_version(self) -> None:
        key = FORMAT.build_key()
        _, value, revision = (await self._store.get_keys([key])).entries[0]
        if value is None or FORMAT.decode(value) < FORMAT_VERSION:
            await self._store.commit(Transaction({key: revision}, {key: FORMAT.encode(FORMAT_VERSION)}))

    async def _delete_expired_receipts(self) -> None:
        """Delete the receipts that have not changed since the previous scan. Each exited client leaves some."""
        now = asyncio.get_running_loop().time()
        if now < self._receipt_scan_time + self._settings.receipt_retention_s:
            return
        prefix_end = compute_prefix_end(RECEIPT_PREFIX)
        entries, revision = await self._store.get_range(RECEIPT_PREFIX, prefix_end, limit=MAX_OPERATION_COUNT)
        # The commit below writes one of this client's own receipts, so it must not delete that one too.
        own_keys = self._store.list_receipt_keys()
        expired = {
            entry.key: entry.revision
            for entry in entries
            if entry.revision <= self._receipt_scan_revision and entry.key not in own_keys
        }
        self._receipt_scan_time, self._receipt_scan_revision = now, revision
        if expired:
            await self._store.commit(Transaction(expired, deletes=list(expired)))
