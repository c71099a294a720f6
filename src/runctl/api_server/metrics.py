"""The cluster's state as Prometheus metrics."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from runctl.api.schemas.status import ClusterStatus
from runctl.api.schemas.triggers import TriggerDisposition
from runctl.model.followers import derive_lag_limit_s
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.live_time import DEAD_TIME_CAUSES, LiveSegment, LiveState
from runctl.model.processes import list_replica_names
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import to_seconds
from runctl.protocol.leases import CaptureState
from runctl.protocol.maintenance import DiskStatus
from runctl.protocol.processes import ProcessState, ProcessStatus
from runctl.protocol.queries import ServerState, ServerStatus, SlotStatus
from runctl.runs.live_time_records import compute_live_time


class MetricSet:
    def __init__(self) -> None:
        self._families: list[Metric] = []

    def collect(self) -> Iterable[Metric]:
        return self._families

    def encode(self) -> bytes:
        return generate_latest(self)

    def _add_gauge(self, name: str, description: str, labels: Sequence[str], rows: Iterable[Sequence[Any]]) -> None:
        """Each row is the label values followed by the sample. A sample of None is omitted."""
        family = GaugeMetricFamily(f"runctl_{name}", description, labels=labels)
        for *label_values, value in rows:
            if value is not None:
                family.add_metric(list(map(str, label_values)), value)
        self._families.append(family)

    def add_status(self, status: ClusterStatus) -> None:
        for name, description, value in (
            ("health", "0 healthy, 1 at_risk, 2 degraded.", status.health.level),
            ("store_available", "1 if this API server reaches a quorum of etcd.", status.is_store_available),
            (
                "controller_available",
                "1 if it reaches an active run controller, and every cell has an active controller.",
                all([status.active_controller, *status.cell_controllers]),
            ),
            ("controller_term", "Increases with each controller failover.", status.term),
            ("config_generation", "The generation of the applied configuration.", status.generation),
            ("capture_bytes_per_second", "The rate of saved payload.", status.bytes_per_s),
            ("max_unsaved_age_seconds", "The highest unsaved age of any slot.", status.max_unsaved_age_s),
            ("min_ring_headroom_seconds", "The lowest ring headroom of any slot.", status.min_ring_headroom_s),
            (
                "tolerated_rack_losses",
                "How many more racks may fail together, up to 2.",
                status.tolerated_rack_loss_count,
            ),
            ("stale_writes", "Stale-epoch writes that the running storage nodes rejected.", status.stale_write_count),
            ("excluded_slots", "Slots that operators have excluded.", len(status.excluded)),
            ("dump_in_progress", "1 during a dump or a drill.", status.is_dump_in_progress()),
            (
                "supernova_dump_in_progress",
                "1 during a dump that is no drill.",
                status.is_dump_in_progress(includes_drills=False),
            ),
            ("unacknowledged_alarms", "Alarms neither acknowledged nor shelved.", status.unacknowledged_alarm_count),
        ):
            self._add_gauge(name, description, [], [[value]])
        self._add_gauge(
            "partition_health",
            "0 healthy, 1 at_risk, 2 degraded.",
            ["partition"],
            ((partition.name, partition.health.level) for partition in status.partitions),
        )
        self._add_gauge(
            "partition_running",
            "1 while the partition's state is running.",
            ["partition"],
            (
                (partition.name, partition.state == "running")
                for partition in status.partitions
                if status.is_store_available
            ),
        )
        self._add_gauge(
            "run_number",
            "The partition's current run.",
            ["partition"],
            ((partition.name, partition.run_number) for partition in status.partitions if status.is_store_available),
        )

    def add_triggers(
        self, spec: ClusterSpec, status: ClusterStatus, result_counts: Counter[tuple[str, TriggerDisposition]]
    ) -> None:
        """`result_counts` are this API server's, by type and disposition."""
        runs = {partition.name: partition.triggers for partition in status.partitions if partition.triggers}
        rates = ((name, run.rate_hz) for name, run in runs.items())
        self._add_gauge("trigger_rate_hertz", "The open run's recent rate of trigger records.", ["partition"], rates)
        states = ("complete", "incomplete", "pending")
        counts = ((name, state, getattr(run, f"{state}_count")) for name, run in runs.items() for state in states)
        self._add_gauge("trigger_records", "The open run's trigger records.", ["partition", "state"], counts)
        reasons = [disposition for disposition in TriggerDisposition if disposition.is_dead_time]
        for metric_name, field, description in (
            ("trigger_refusals", "refused_count", "The triggers that the open run has refused."),
            ("trigger_dead_seconds", "dead_s", "The open run's dead time for triggers."),
        ):
            rows = (
                (name, reason, getattr(run.dead_time[reason], field) if reason in run.dead_time else 0)
                for name, run in runs.items()
                for reason in reasons
            )
            self._add_gauge(metric_name, description, ["partition", "reason"], rows)
        description = "This API server's replies to trigger decisions, in and outside runs."
        family = CounterMetricFamily("runctl_trigger_decisions", description, labels=["type", "disposition"])
        # An unknown type has an empty name.
        dispositions = [item for item in TriggerDisposition if item.has_record or item.is_refusal]
        keys = [(name, disposition) for name in spec.trigger_types_by_name for disposition in dispositions]
        for key in dict.fromkeys([*keys, *result_counts]):
            family.add_metric(list(key), result_counts[key])
        self._families.append(family)

    def add_losses(self, tick_counts_by_kind: Mapping[str, Counter[GapReason]]) -> None:
        """Every series starts at 0, because Prometheus sees no increase in the first sample of a series."""
        description = "The requested detector time that was lost, summed over slots and streams."
        family = CounterMetricFamily("runctl_lost_slot_seconds", description, labels=["kind", "reason"])
        for kind, tick_counts in tick_counts_by_kind.items():
            for reason in GapReason:
                if reason.is_loss:
                    family.add_metric([kind, reason], to_seconds(tick_counts[reason]))
        self._families.append(family)

    def add_live_time(self, segments: Sequence[LiveSegment]) -> None:
        """`segments` tile the last 24 hours. There are none before the first record."""
        latest_states = segments[-1].tick_counts.keys() if segments else {LiveState.UNKNOWN}
        rows = ((cause, cause in latest_states) for cause in DEAD_TIME_CAUSES)
        self._add_gauge("supernova_blind", "1 for the cause of the latest tick's dead time.", ["cause"], rows)
        live_time = compute_live_time(segments)
        self._add_gauge(
            "supernova_live_fraction",
            "The share of the last 24 hours in which a burst would have been seen and completely dumped.",
            [],
            [[live_time.live_fraction]],
        )
        self._add_gauge(
            "supernova_dead_seconds",
            "The supernova dead time of the last 24 hours.",
            ["cause"],
            ((cause, live_time.dead_s.get(cause, 0.0)) for cause in DEAD_TIME_CAUSES),
        )

    def add_followers(self, spec: ClusterSpec, status: ClusterStatus) -> None:
        self._add_gauge(
            "follower_lag_seconds",
            "The data that a replica has not processed, on its slot that is furthest behind.",
            ["process", "replica"],
            ((follower.process, follower.name, follower.lag_s) for follower in status.followers),
        )
        description = "The lag beyond which a trigger's alert is too late for the whole look-back."
        self._add_gauge("follower_lag_limit_seconds", description, [], [[derive_lag_limit_s(spec)]])

    def add_processes(self, spec: ClusterSpec, statuses: Sequence[ProcessStatus]) -> None:
        """Daemons are counted by kind and replicas by process, so the number of series does not grow with servers."""
        daemons = [status for status in statuses if status.kind is not NodeKind.DECLARED]
        counts = Counter((status.kind, status.state) for status in daemons)
        kinds = dict.fromkeys(status.kind for status in daemons)
        rows = ((kind, state, counts[kind, state]) for kind in kinds for state in ProcessState)
        self._add_gauge("daemons", "Built-in daemons by kind and state.", ["kind", "state"], rows)
        states = {status.name: status.state for status in statuses if status.kind is NodeKind.DECLARED}
        replica_rows = []
        for process in spec.processes:
            state_counts = Counter(states.get(name, ProcessState.UNPLACED) for name in list_replica_names(process))
            replica_rows += [(process.name, state, state_counts[state]) for state in ProcessState]
        self._add_gauge("replicas", "Replicas of each declared process by state.", ["process", "state"], replica_rows)
        required_rows = ((process.name, process.required) for process in spec.processes)
        self._add_gauge("process_required", "1 if the declared process is required.", ["process"], required_rows)

    def add_feeds(
        self, spec: ClusterSpec, statuses: Sequence[ProcessStatus], alarms: Mapping[str, ReplicaAlarm]
    ) -> None:
        """`alarms` are by replica name. One of an earlier epoch has lapsed."""
        silent_names = {
            status.name
            for status in statuses
            if (alarm := alarms.get(status.name)) and alarm.is_feed_silent and alarm.epoch == status.epoch
        }
        self._add_gauge(
            "silent_feed_replicas",
            "Replicas that listen to an alert feed, and would now miss a notice.",
            ["process"],
            ((process.name, len(silent_names.intersection(list_replica_names(process)))) for process in spec.processes),
        )

    def add_servers(self, servers: Sequence[ServerStatus]) -> None:
        counts = Counter((server.rack, server.state) for server in servers)
        racks = dict.fromkeys(server.rack for server in servers)
        rows = ((rack, state, counts[rack, state]) for rack in racks for state in ServerState)
        self._add_gauge("servers", "Servers by rack and state.", ["rack", "state"], rows)

    def add_disks(self, disks: Sequence[DiskStatus]) -> None:
        reporting_disks = [disk for disk in disks if disk.capacity_bytes and disk.write_bytes_per_s is not None]
        for name, field, description in (
            ("capacity_bytes", "capacity_bytes", "The space that the storage node or archiver may use."),
            ("free_bytes", "free_bytes", "Free space, the dump reserve included."),
            ("dump_reserve_bytes", "dump_reserve_bytes", "The space that only dumps may use."),
            ("backlog_bytes", "backlog_bytes", "Data that waits to be archived (storage) or released (archiver)."),
            ("sync_latency_seconds", "sync_latency_s", "The recent duration of a sync."),
        ):
            # Prometheus treats an empty label as an absent one.
            rows = (
                (disk.server, disk.kind, disk.name.partition("@")[2], getattr(disk, field)) for disk in reporting_disks
            )
            self._add_gauge(f"disk_{name}", description, ["server", "kind", "disk"], rows)

    def add_slots(self, slots: Sequence[SlotStatus]) -> None:
        counts = Counter((slot.module, slot.state or "unknown") for slot in slots)
        modules = dict.fromkeys(slot.module for slot in slots)
        rows = ((module, state, counts[module, state]) for module in modules for state in (*CaptureState, "unknown"))
        self._add_gauge("slots", "Slots by module and capture state.", ["module", "state"], rows)
        self._add_gauge(
            "slot_bytes_per_second",
            "The rate of saved payload.",
            ["slot", "module"],
            ((slot.slot, slot.module, sum(slot.bytes_per_s.values())) for slot in slots if slot.state),
        )
        self._add_gauge(
            "slot_ring_headroom_seconds",
            "The time until the oldest unsaved fragment is overwritten.",
            ["slot", "module"],
            ((slot.slot, slot.module, slot.ring_headroom_s) for slot in slots),
        )
