"""The storage daemon: connects the service to the network and to the controllers."""

import asyncio
from collections import deque
from contextlib import closing, suppress

from runctl.capacity.probes import add_probe_handlers
from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.model.timing import SCAN_INTERVAL_S, derive_commit_delay, derive_scrub_read_interval
from runctl.node.alert_forwarder import AlertForwarder
from runctl.node.cell_links import CellLinks
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.memory import retain_freed_memory
from runctl.protocol.membership import DataLinkPeers, JoinCell, StorageReport
from runctl.protocol.rejoin import GetRefillInventory, ShareLeases, ShareSchedule
from runctl.protocol.storage import (
    Append,
    BootId,
    ClaimEpochs,
    CopyRanges,
    CountStoredGaps,
    Fence,
    GetBootId,
    GetInventory,
    GetStorageSettings,
    ReadLog,
    ReadRanges,
)
from runctl.protocol.windows import CheckEpochs, EpochStatus
from runctl.storage.copier import RangeCopier, read_ranges
from runctl.storage.disk import Disk
from runctl.storage.file_disk import FileDisk
from runctl.storage.gap_counts import count_stored_gaps
from runctl.storage.group_commit import SLOW_COMMIT_S
from runctl.storage.hardware import DataLinkMonitor, watch_directory
from runctl.storage.lease_keeper import LeaseKeeper
from runctl.storage.log_format import LOG_DIRECTORY_NAME
from runctl.storage.refill import DiskRefiller
from runctl.storage.scrub import retry_failed_reads, run_scrub
from runctl.storage.service import StorageService
from runctl.storage.space import SpaceAccount
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool

REPORT_INTERVAL_S = 1.0
SETTINGS_TIMEOUT_S = 2.0
SUSTAINED_LATENCY_REPORT_COUNT = 3
# The weight of the latest interval in the reported write rate.
RATE_SMOOTHING = 0.3


async def run_daemon(context: NodeContext) -> None:
    retain_freed_memory()
    with closing(FileDisk(context.directory / LOG_DIRECTORY_NAME)) as disk:
        async with asyncio.TaskGroup() as group:
            if context.node.server.disks:
                group.create_task(watch_directory(context.directory / LOG_DIRECTORY_NAME))
            await StorageDaemon(context, disk).run()


class StorageDaemon:
    def __init__(self, context: NodeContext, disk: Disk) -> None:
        self._context = context
        space = SpaceAccount(
            context.spec.compute_server_dump_reserve(context.node.server.name),
            context.node.disk_capacity_bytes,
            is_dump_size_unknown=context.spec.is_dump_size_unknown,
        )
        dump_streams = {slot.slot: slot.dump_stream for slot in context.spec.slots}
        self.service = StorageService(disk, space, context.incarnation, dump_streams)
        self._clock = ProcessClock(context)
        self._peers = PeerPool(context.network)
        self._data_link = DataLinkMonitor(self._peers)
        self._alert_forwarder = AlertForwarder(context)
        self._lease_keeper = LeaseKeeper(context, self.service.fences)
        self._refiller = DiskRefiller(context, self.service, self._lease_keeper)
        self._router = self._build_router(RangeCopier(self.service, self._peers))
        self._link = ControllerLink(context, self._router)
        self._link.on_connect = lambda connection: connection.send(self.build_report())
        self._cells = CellLinks(context, self._link, self._router)
        self._router.add(JoinCell, self._cells.join_cell)
        self.service.committer.commit_delay_s = derive_commit_delay(context.spec)
        self.service.committer.slow_latency_s = context.spec.flush_interval_s
        self.service.committer.on_commit = self._report_state_change
        self._reported_state = (space.min_priority, False, False, False)
        self._write_bytes_per_s = 0.0
        self._reported_latencies_s = deque([0.0], maxlen=SUSTAINED_LATENCY_REPORT_COUNT)

    async def run(self) -> None:
        context, service = self._context, self.service
        await service.load_log()
        with closing(self._peers), closing(await context.network.listen(context.node.address, self._router)):
            async with asyncio.TaskGroup() as group:
                group.create_task(service.committer.run())
                group.create_task(self._cells.run())
                if context.node.server.data_host:
                    group.create_task(self._data_link.run())
                group.create_task(self._alert_forwarder.run())
                group.create_task(self._lease_keeper.run())
                group.create_task(self._refiller.run())
                group.create_task(self._send_reports())
                group.create_task(self._poll_settings())
                group.create_task(self._maintain_files())
                group.create_task(run_scrub(service.log, derive_scrub_read_interval(context.spec)))
                group.create_task(retry_failed_reads(service.log))

    def _build_router(self, copier: RangeCopier) -> Router:
        router, service = Router(tolerates_idle_peers=True), self.service
        router.add(Append, lambda _, request: service.append_entries(request))
        router.add(Fence, lambda _, request: service.fence_slots(request))
        router.add(GetBootId, lambda *_: BootId(service.boot_id))
        router.add(ShareLeases, self._lease_keeper.accept_record)
        router.add(ShareSchedule, self._lease_keeper.accept_schedule)
        router.add(ClaimEpochs, lambda _, request: service.claim_epochs(request, self._clock.get_time()))
        router.add(CheckEpochs, self._check_epochs)
        router.add(ReadLog, lambda _, request: service.read_log(request))
        router.add(CountStoredGaps, lambda _, request: count_stored_gaps(service.log, request))
        router.add(GetInventory, lambda _, request: service.get_inventory(request))
        router.add(GetRefillInventory, lambda *_: self._refiller.build_inventory())
        router.add(CopyRanges, lambda _, request: copier.copy_ranges(request))
        router.add(ReadRanges, lambda _, request: read_ranges(self.service, request))
        router.add(DataLinkPeers, lambda _, peers: self._data_link.set_peers(peers.addresses))
        add_probe_handlers(router, self._context)
        return router

    def _check_epochs(self, _: Connection, request: CheckEpochs) -> EpochStatus:
        if request.alert:
            self._alert_forwarder.add_alert(request.alert)
        return self.service.check_epochs(request)

    def build_report(self) -> StorageReport:
        service, space = self.service, self.service.log.space
        return StorageReport(
            min_priority=space.min_priority,
            is_disk_failed=service.committer.is_disk_failed,
            is_data_link_down=self._data_link.is_link_down,
            capacity_bytes=space.capacity_bytes,
            used_bytes=space.used_bytes,
            free_bytes=space.free_bytes,
            dump_reserve_bytes=space.dump_reserve_bytes,
            has_room_for_dump=space.has_room_for_dump,
            backlog_bytes=service.log.compute_backlog_bytes(),
            write_bytes_per_s=self._write_bytes_per_s,
            sync_latency_s=service.committer.get_sync_latency(),
            sustained_latency_s=min(self._reported_latencies_s),
            stale_write_count=service.stale_write_count,
            damaged_logs=list(service.log.index.damaged_ranges),
        )

    def _report_state_change(self) -> None:
        committer = self.service.committer
        is_slow = committer.get_sync_latency() > SLOW_COMMIT_S
        state = (self.service.log.space.min_priority, committer.is_disk_failed, is_slow, self._data_link.is_link_down)
        if state != self._reported_state:
            self._reported_state = state
            self._cells.broadcast(self.build_report())

    async def _send_reports(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            start_time, start_bytes = loop.time(), self.service.log.written_bytes
            await asyncio.sleep(REPORT_INTERVAL_S)
            bytes_per_s = (self.service.log.written_bytes - start_bytes) / (loop.time() - start_time)
            self._write_bytes_per_s += RATE_SMOOTHING * (bytes_per_s - self._write_bytes_per_s)
            self._reported_latencies_s.append(self.service.committer.get_sync_latency())
            self._cells.broadcast(self.build_report())

    async def _poll_settings(self) -> None:
        space = self.service.log.space
        while True:
            logs, request_time = sorted(self.service.log.index.locations), get_monotonic_time()
            with suppress(UnreachableError, RefusedError):
                request = GetStorageSettings(self._context.node.name, logs, self.service.boot_id)
                settings = await self._link.call(request, SETTINGS_TIMEOUT_S)
                self._refiller.accept_settings(settings)
                space.required_dump_reserve_bytes = settings.dump_reserve_bytes
                space.disk_capacity_bytes = settings.disk_capacity_bytes
                space.is_dump_size_unknown = settings.is_dump_size_unknown
                self.service.apply_trims(settings.trims)
                if settings.cluster_time:
                    self._clock.copy_reference(settings.cluster_time, request_time)
            await asyncio.sleep(REPORT_INTERVAL_S)

    async def _maintain_files(self) -> None:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_S)
            await self.service.maintain_files()
            self._report_state_change()
