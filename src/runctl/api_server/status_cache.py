"""The status snapshot that all polling clients share.

Run state must reflect every finished command, on whichever API server it ran. So a request waits for a linearizable
read that starts after it arrived, and concurrent requests share that read. Health may be one progress interval old,
which bounds the load on the controller, but it is fetched again after a command that changes it. While a source is
down, requests do not wait for it.
"""

import asyncio
import contextlib
import time
from typing import NamedTuple

from msgspec.structs import asdict

from runctl.api.schemas.status import ClusterStatus, PartitionStatus
from runctl.api.schemas.triggers import TriggerStatistics
from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.api_server.context import ApiContext
from runctl.api_server.health_reports import fetch_health_report
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.token_registry import TokenRegistry
from runctl.api_server.triggers.statistics import OpenRunStatistics
from runctl.api_server.window_delivery import WindowDelivery
from runctl.etcd.command_history import get_mirrored_position
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import STORE_PROBE_INTERVAL_S, StoreUnavailableError
from runctl.model.alarms import list_reasons, sort_conditions
from runctl.model.control import Alert, ControlRecord
from runctl.model.health import Condition, Health, compute_health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.timing import derive_timing
from runctl.node.shared_fetch import SharedFetch
from runctl.protocol.queries import HealthReport
from runctl.runs.exclusions import list_active_exclusions
from runctl.runs.tables import CONTROL
from runctl.transport.errors import TransportError

# Longer than an election of etcd's leader and of a controller.
SOURCE_TIMEOUT_S = 1.5
# Together with SOURCE_TIMEOUT_S, shorter than the timeout of the console's request.
VERIFY_TIMEOUT_S = 0.75


class StatusSnapshot(NamedTuple):
    status: ClusterStatus
    encoded: bytes
    # Set if this server cannot reach etcd or an active controller.
    outage: Condition | None


class StatusCache:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._control_fetch = SharedFetch(self._fetch_control)
        self._health_fetch = SharedFetch(self._fetch_health)
        self._agent_version_fetch = SharedFetch(self._fetch_agent_version)
        # The agents' highest schedule version, and the store's count of discontinuities when they were asked for it.
        self._agent_version = 0
        self._agent_version_count: int | None = None
        self._control: ControlRecord | None = None
        # The reads of `RevocationCheck` up to this number began before a request or a read of this cache.
        self._outdated_read_count = 0
        self._is_store_available = True
        self._health: HealthReport | None = None
        self._health_time = float("-inf")
        self._health_inputs: object = None
        self._is_controller_available = True
        self._snapshot: StatusSnapshot | None = None
        self._snapshot_inputs: tuple[object, ...] = ()

    async def get_snapshot(self, read_count: int | None = None) -> StatusSnapshot:
        """`read_count` is that of `RevocationCheck` at the request's arrival. A later read of it then suffices."""
        self._discard_reads(read_count)
        await self._refresh_sources()
        context = self._context
        alerts = context.get_service(AlertDispatcher).list_unrecorded_alerts()
        triggers = context.get_service(OpenRunStatistics).get_statistics()
        inputs = (
            self._control,
            self._is_store_available,
            self._health,
            context.mirror.revision,
            context.spec,
            alerts,
            triggers,
        )
        if self._snapshot is None or inputs != self._snapshot_inputs:
            outage = self._describe_outage()
            status = self._build_status(outage, alerts, triggers)
            self._snapshot = StatusSnapshot(status, status.model_dump_json().encode(), outage)
            self._snapshot_inputs = inputs
        return self._snapshot

    async def run(self) -> None:
        """Notice an outage of etcd, and the return of either source, before a request has to wait for it."""
        while True:
            await asyncio.sleep(STORE_PROBE_INTERVAL_S)
            if not (self._is_store_available and self._context.store.get_leader_server()):
                self._discard_reads()
                self._control_fetch.request_fetch()
            if not self._is_controller_available:
                self._health_fetch.request_fetch()

    def _discard_reads(self, read_count: int | None = None) -> None:
        """None means all that have begun."""
        if read_count is None:
            read_count = self._context.get_service(TokenRegistry).revocations.started_count
        self._outdated_read_count = max(self._outdated_read_count, read_count)

    async def _refresh_sources(self) -> None:
        max_age_s = derive_timing(self._context.spec).progress_interval_s
        if self._is_store_available:
            control_fetch = asyncio.shield(self._control_fetch.request_fetch())
            await asyncio.wait([control_fetch], timeout=max_age_s)
            if not control_fetch.done():
                # If both sources have failed, one timeout after the other would outlast the console's request.
                self._health_fetch.join_fetch()
                # An earlier read may still be in progress. If it fails, this request need not wait for its own.
                await asyncio.shield(self._control_fetch.join_fetch())
            if self._is_store_available:
                await control_fetch
        if self._is_controller_available:
            age_s = asyncio.get_running_loop().time() - self._health_time
            if self._health_inputs != self._get_health_inputs():
                await asyncio.shield(self._health_fetch.request_fetch())
            elif age_s > max_age_s:
                await asyncio.shield(self._health_fetch.join_fetch())
            elif age_s > 0.7 * max_age_s:
                self._health_fetch.join_fetch()

    def _get_health_inputs(self) -> object:
        """Return the generation and the fields of the control record that conditions are derived from.

        Run state is not among them, so no request waits for the controller while it is busy with a transition.
        """
        control = self._control
        return self._context.spec.generation, control and (control.exclusions, control.muted_sources)

    async def _fetch_control(self) -> None:
        """Leave no record, so that the run state is `unknown`, if the store may be older than the cluster."""
        guard = self._context.get_service(StoreGuard)
        verified_count = guard.get_verified_count()
        try:
            control: ControlRecord | None = await self._read_control()
        except StoreUnavailableError:
            self._is_store_available = False
            control = self._context.mirror.get_view(CONTROL).get() or self._control
        else:
            self._is_store_available = True
            if verified_count is not None and verified_count == guard.get_verified_count():
                self._control, self._agent_version = control, 0
                return
            agent_version_fetch = self._agent_version_fetch.join_fetch()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(VERIFY_TIMEOUT_S):
                    if self._is_controller_available:
                        with contextlib.suppress(StoreUnavailableError):
                            self._control = await guard.read_verified(self._read_control)
                            return
                    await asyncio.shield(agent_version_fetch)
            if self._agent_version_count != self._context.store.count_discontinuities():
                control = None
        is_current = control and guard.may_be_current(control) and control.schedule_version >= self._agent_version
        self._control = control if is_current else None

    async def _fetch_agent_version(self) -> None:
        """This server may have been cut off during a command that the store has lost, but most agents have not."""
        count = self._context.store.count_discontinuities()
        if count != self._agent_version_count:
            version = await self._context.get_service(WindowDelivery).fetch_schedule_version()
            if version is not None:
                self._agent_version, self._agent_version_count = version, count

    async def _read_control(self) -> ControlRecord:
        context = self._context
        read = context.get_service(TokenRegistry).revocations.latest_read
        is_current = read and read.discontinuity_count == context.get_service(StoreGuard).get_verified_count()
        if read and is_current and read.number > self._outdated_read_count and self._is_store_available:
            return CONTROL.decode(read.entry.value) if read.entry.value else ControlRecord()
        self._discard_reads()
        return (await context.read_record(CONTROL, timeout_s=SOURCE_TIMEOUT_S))[0] or ControlRecord()

    async def _fetch_health(self) -> None:
        inputs, request_time = self._get_health_inputs(), asyncio.get_running_loop().time()
        schedule_version = self._control.schedule_version if self._control else 0
        try:
            self._health = await fetch_health_report(self._context, schedule_version, SOURCE_TIMEOUT_S)
        except TransportError:
            self._health = None
        self._is_controller_available = self._health is not None
        self._health_time, self._health_inputs = request_time, inputs

    def _describe_outage(self) -> Condition | None:
        if self._is_store_available and self._health:
            return None
        key, missing, kind = "controller_unavailable", "an active controller", NodeKind.CONTROLLER
        if not self._is_store_available:
            key, kind = "store_unavailable", NodeKind.ETCD
            missing = "a quorum of the etcd store" + ("" if self._health else f" or {missing}")
        servers = [server.name for server in self._context.spec.servers if kind in server.roles]
        return Condition(
            key=key,
            # Without a controller, nothing confirms that the slots are being saved.
            health=Health.AT_RISK if self._health else Health.DEGRADED,
            cause=f"the API on {self._context.node_context.node.server.name} cannot reach {missing}: capture and "
            "alerts go on, and standbys save through the loss of one rack, but no run can start",
            remedy=f"check the power and network of the {kind} servers {format_names(servers)}",
        )

    def _build_status(
        self, outage: Condition | None, unrecorded_alerts: list[Alert], triggers: dict[int, TriggerStatistics]
    ) -> ClusterStatus:
        context, report = self._context, self._health
        control = self._control or ControlRecord()
        conditions_by_key = {
            condition.key: condition for condition in (*(report.conditions if report else ()), outage) if condition
        }
        alarms = context.mirror.get_view(ALARMS).values.values()
        conditions = sort_conditions(conditions_by_key.values(), alarms, time.time())
        partitions = [
            PartitionStatus(
                name=partition.name,
                state=control.get_partition(partition.name).state if self._control else "unknown",
                health=compute_health(condition for condition in conditions if condition.affects_partition(partition)),
                run_number=control.get_partition(partition.name).run_number,
                modules=list(partition.modules),
                triggers=triggers.get(control.get_partition(partition.name).run_number or 0),
            )
            for partition in context.spec.partitions
        ]
        exclusions = list_active_exclusions(control)
        fields = {
            "name": context.spec.name,
            "health": compute_health(conditions),
            "reasons": list_reasons(conditions),
            "conditions": conditions,
            "excluded": sorted({slot for exclusion in exclusions for slot in exclusion.slots}),
            "exclusions": [asdict(exclusion) | {"slots": sorted(exclusion.slots)} for exclusion in exclusions],
            "partitions": partitions,
            "dump_number": max((dump.number for dump in control.dumps.values() if not dump.is_closed), default=None),
            "open_dumps": [*(dump for dump in control.dumps.values() if not dump.is_closed), *unrecorded_alerts],
            "active_controller": report.controller_server if report else None,
            "store_leader": context.store.get_leader_server() if self._is_store_available else None,
            "is_store_available": self._is_store_available,
            "api_server": context.node_context.node.server.name,
            "history_position": str(get_mirrored_position(context.mirror)),
            "server_rings": [
                {"server": server, "slots": slots} for server, slots in context.spec.ring_slots_by_server.items()
            ],
            "generation": context.spec.generation,
            "unacknowledged_alarm_count": sum(alarm.needs_attention(time.time()) for alarm in alarms) + bool(outage),
        }
        return ClusterStatus.model_validate((asdict(report) if report else {}) | fields)
