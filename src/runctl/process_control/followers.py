"""What the controller does with the records that replicas write: it shows their lag and alarms, and deletes them."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Container, Iterator

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.mirror import Mirror, TableView
from runctl.etcd.process_tables import REPLICAS, ROLLOUTS
from runctl.etcd.replica_tables import CHECKPOINTS, RECOVERED_PROCESSES, REPLICA_ALARMS, parse_replica_key
from runctl.etcd.store import Transaction
from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.model.followers import (
    Checkpoint,
    FollowerStatus,
    derive_lag_limit_s,
    find_live_position,
    has_future_position,
)
from runctl.model.frontend_faults import FrontendFault
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import Address, CellId, SlotId
from runctl.model.processes import RolloutRecord, compute_version_digest, find_process_modules, format_replica_name
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.model.ticks import MIN_TICK, Tick, to_seconds, to_ticks
from runctl.process_control.rollouts import FollowerProgress
from runctl.protocol.cells import FollowerLags, MeasureFollowerLags
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.exclusions import collect_slots, list_active_exclusions
from runctl.transport.errors import TransportError

SCAN_INTERVAL_S = 1.0
# Followers go on working while etcd is down, but their checkpoints show that only this long after it has returned.
CHECKPOINT_RECOVERY_S = 3.0
_UNREADABLE_SLOT_KEYS = {fault.condition_key for fault in FrontendFault if fault.blocks_reading}


def select_checkpoints(mirror: Mirror, checkpoints: TableView[Checkpoint]) -> Iterator[tuple[str, int, Checkpoint]]:
    """Yield each checkpoint that its replica is expected to advance, with the process's name and the replica's index.

    One that only a failed version has stored would make a version that follows no slots lag without end.
    """
    for key, checkpoint in sorted(checkpoints.values.items()):
        process, index = parse_replica_key(CHECKPOINTS, key)
        rollout = mirror.get_view(ROLLOUTS).get(process) or RolloutRecord()
        if checkpoint.version_digest and not rollout.follows_slots:
            replica = mirror.get_view(REPLICAS).get(format_replica_name(process, index))
            version = replica.process if replica else rollout.good_version
            if version and compute_version_digest(version) != checkpoint.version_digest:
                continue
        yield process, index, checkpoint


def _omit_slots(checkpoint: Checkpoint, slots: Container[SlotId]) -> Checkpoint:
    return replace(checkpoint, unread={slot: ranges for slot, ranges in checkpoint.unread.items() if slot not in slots})


def _omit_slots_held_in_rollout(
    checkpoints: dict[str, Checkpoint], process_names: dict[str, str]
) -> dict[str, Checkpoint]:
    """Return `checkpoints` without the slots that wait for a replica of another version. Both are by replica name.

    A new version that follows other slots holds those of the replicas that the rollout has yet to replace. If they
    counted as its lag, it would never be ready, and those replicas would never be replaced.
    """
    digests = defaultdict(set)
    for name, checkpoint in checkpoints.items():
        digests[process_names[name]].add(checkpoint.version_digest)
    result = dict(checkpoints)
    for name, checkpoint in checkpoints.items():
        if len(digests[process_names[name]]) > 1:
            result[name] = _omit_slots(checkpoint, checkpoint.held_slots)
    return result


class FollowerMonitor:
    def __init__(
        self,
        store: TermStore,
        membership: Membership,
        cells: CellMonitor,
        clock: DetectorClock,
        checkpoints: TableView[Checkpoint],
    ) -> None:
        self._store = store
        self._mirror = store.mirror
        self._membership = membership
        self._cells = cells
        self._clock = clock
        self.checkpoints = checkpoints
        # The start of this term, or the last time at which etcd was unreachable.
        self._outage_time = membership.clock.time
        # By replica name: its latest heartbeat tick, and when this controller first saw that.
        self._heartbeats: dict[str, tuple[Tick, float]] = {}
        # By replica name: since when it has had a position in the future.
        self._future_position_times: dict[str, float] = {}
        # Each cell's latest answer. A cell that does not answer keeps its previous one while it sends summaries.
        self._saved_lags: dict[CellId, FollowerLags] = {}
        # The last monotonic time at which each front-end was faulty.
        self._fault_times: dict[Address, float] = {}
        # The same for each slot that was unreadable or excluded.
        self._unreadable_times: dict[SlotId, float] = {}
        # The present tick at which `progress` was measured.
        self._scan_tick = MIN_TICK
        self.statuses: list[FollowerStatus] = []
        # By replica name.
        self.progress: dict[str, FollowerProgress] = {}

    async def run(self) -> None:
        while True:
            scan_time = get_monotonic_time()
            await self._assess_followers()
            await self._delete_undeclared_records()
            await asyncio.sleep(SCAN_INTERVAL_S)
            # A controller that was paused together with etcd has not seen it fail.
            if not self._store.is_reachable or get_monotonic_time() - scan_time > 2 * SCAN_INTERVAL_S:
                self._outage_time = self._membership.clock.time

    def are_checkpoints_current(self) -> bool:
        """Return False while an outage of etcd, or a change of controller, can explain an old checkpoint."""
        return self._store.is_reachable and self._membership.clock.time - self._outage_time > CHECKPOINT_RECOVERY_S

    def find_processed_tick(self, name: str, checkpoint: Checkpoint, present_tick: Tick) -> Tick:
        """Return the tick up to which replica `name` is known to have processed all that it could get."""
        if checkpoint.is_live:
            return Tick(present_tick - to_ticks(self._compute_live_lag(name, checkpoint)))
        # The lag behind saved data costs too much to measure more often than once in a scan.
        progress = self.progress.get(name)
        return Tick(self._scan_tick - to_ticks(progress.lag_s)) if progress else MIN_TICK

    async def _assess_followers(self) -> None:
        statuses, progress = [], {}
        replica_counts = {process.name: process.replicas for process in self._membership.spec.processes}
        is_current, lag_limit_s = self.are_checkpoints_current(), derive_lag_limit_s(self._membership.spec)
        scan_tick = self._clock.get_present_tick() or MIN_TICK
        checkpoints, process_names = {}, {}
        for process, index, checkpoint in select_checkpoints(self._mirror, self.checkpoints):
            if index < replica_counts.get(process, 0):
                name = format_replica_name(process, index)
                checkpoints[name], process_names[name] = checkpoint, process
        checkpoints = _omit_slots_held_in_rollout(checkpoints, process_names)
        await self._fetch_saved_lags(checkpoints)
        for name, checkpoint in checkpoints.items():
            if checkpoint.is_live:
                lag_s = self._compute_live_lag(name, checkpoint)
            else:
                lag_s = max((lags.lags_s.get(name, 0.0) for lags in self._saved_lags.values()), default=0.0)
            # A follower that hangs between runs has no saved data to fall behind on.
            if (silence_s := self._measure_silence(name, checkpoint)) > lag_limit_s:
                lag_s = max(lag_s, silence_s)
            statuses.append(FollowerStatus(name, process_names[name], len(checkpoint.unread), lag_s))
            processed_tick = max((unread[-1][0] for unread in checkpoint.unread.values() if unread), default=0)
            progress[name] = FollowerProgress(lag_s, lag_limit_s, processed_tick, is_current, checkpoint.version_digest)
            await asyncio.sleep(0)
        self._scan_tick = scan_tick
        self.statuses[:] = statuses
        self.progress.clear()
        self.progress.update(progress)
        self._heartbeats = {name: self._heartbeats[name] for name in progress}

    async def _fetch_saved_lags(self, checkpoints: dict[str, Checkpoint]) -> None:
        excluded_slots = collect_slots(list_active_exclusions(self._store.control))
        request = MeasureFollowerLags(
            {name: _omit_slots(item, excluded_slots) for name, item in checkpoints.items() if not item.is_live}
        )
        cells = self._cells.list_current_summaries()
        self._saved_lags = {cell: lags for cell, lags in self._saved_lags.items() if cell in cells}

        async def fetch_lags(cell: CellId) -> None:
            with contextlib.suppress(TransportError):
                self._saved_lags[cell] = await self._cells.client.call_cell(cell, request, SCAN_INTERVAL_S / 2)

        if request.checkpoints:
            await asyncio.gather(*map(fetch_lags, cells))

    def _measure_silence(self, name: str, checkpoint: Checkpoint) -> float:
        """Return the seconds since the follower's loop was last seen to store a checkpoint."""
        now = self._membership.clock.time
        if name not in self._heartbeats or checkpoint.heartbeat_tick not in (self._heartbeats[name][0], MIN_TICK):
            self._heartbeats[name] = checkpoint.heartbeat_tick, now
        return now - self._heartbeats[name][1]

    def _compute_live_lag(self, name: str, checkpoint: Checkpoint) -> float:
        """A follower reads nothing at a position in the future, so it falls behind for as long as it has one."""
        if (present_tick := self._clock.get_present_tick()) is None:
            return 0.0
        now, ignored_slots = self._membership.clock.time, self._collect_ignored_slots() | checkpoint.end_ticks.keys()
        lag_s = to_seconds(max(0, present_tick - find_live_position(checkpoint, ignored_slots)))
        if has_future_position(checkpoint, present_tick, ignored_slots):
            return max(lag_s, now - self._future_position_times.setdefault(name, now))
        self._future_position_times.pop(name, None)
        return lag_s

    def _collect_ignored_slots(self) -> set[SlotId]:
        """Return the slots that can trail through no fault of a follower. Each has an alarm or an exclusion."""
        clock, spec = self._clock, self._membership.spec
        fault_times = [*clock.invalid_reply_times.items()]
        fault_times += [(address, time) for address, (time, _error) in clock.latest_errors.items()]
        start_time = get_monotonic_time() - CHECKPOINT_RECOVERY_S
        faulty = clock.unreachable | {address for address, time in fault_times if time > start_time}
        self._fault_times |= dict.fromkeys(faulty, get_monotonic_time())
        ignored_slots = {
            slot.slot for slot in spec.slots if self._fault_times.get(slot.frontend, -math.inf) > start_time
        }
        unreadable_slots = {
            slot
            for summary in self._cells.list_current_summaries().values()
            for condition in summary.conditions
            if condition.key in _UNREADABLE_SLOT_KEYS
            for slot in condition.slots
        }
        # These stay ignored briefly after a repair or an `include`, until the next checkpoint shows their recovery.
        unreadable_slots |= collect_slots(list_active_exclusions(self._store.control))
        self._unreadable_times |= dict.fromkeys(unreadable_slots, get_monotonic_time())
        return ignored_slots | {slot for slot, time in self._unreadable_times.items() if time > start_time}

    def list_conditions(self) -> Iterator[Condition]:
        yield from self._list_lag_conditions()
        yield from self._list_replica_alarms()

    def _list_lag_conditions(self) -> Iterator[Condition]:
        spec = self._membership.spec
        behind = [status for status in self.statuses if self.progress[status.name].is_behind]
        for process in spec.processes:
            if late := [status for status in behind if status.process == process.name]:
                names = [status.name for status in late]
                records = map(self._mirror.get_view(REPLICAS).get, names)
                yield Condition(
                    key=f"follower_behind/{process.name}",
                    health=Health.DEGRADED if process.required else Health.HEALTHY,
                    modules=find_process_modules(spec, (record.process if record else process for record in records)),
                    cause=f"process {format_names(names)} has not processed "
                    f"{max(status.lag_s for status in late):.0f} s of data",
                    remedy=f"read its output with `runctl logs {names[0]}`; if it is too slow, add replicas",
                    subjects=tuple(names),
                )

    def _list_replica_alarms(self) -> Iterator[Condition]:
        alarms_by_process = defaultdict(list)
        for key, alarm in sorted(self._mirror.get_view(REPLICA_ALARMS).values.items()):
            replica = self._mirror.get_view(REPLICAS).get(format_replica_name(*parse_replica_key(REPLICA_ALARMS, key)))
            if alarm.cause and replica and replica.epoch == alarm.epoch:
                alarms_by_process[replica.process.name].append((replica.name, alarm))
        for process, alarms in alarms_by_process.items():
            names = [name for name, _ in alarms]
            remedies = list(dict.fromkeys(alarm.remedy for _, alarm in alarms if alarm.remedy))
            yield Condition(
                key=f"process_alarm/{process}",
                health=Health.HEALTHY,
                cause=_format_replica_causes(alarms),
                remedy="; ".join(remedies) or f"read its output with `runctl logs {names[0]}`",
                subjects=tuple(names),
                # Another remedy means another problem, so the alarm grows. A cause may only have a changing figure.
                problem_keys=tuple(remedies),
            )

    async def _delete_undeclared_records(self) -> None:
        specs = self._mirror.get_view(SPEC)
        if spec := specs.get():
            names = {process.name for process in spec.processes}
            spec_compare = {SPEC.build_key(): specs.get_revision()}
            deletions = [
                Transaction({key: revision, **spec_compare}, {}, [key])
                for view in (
                    self.checkpoints,
                    self._mirror.get_view(REPLICA_ALARMS),
                    self._mirror.get_view(RECOVERED_PROCESSES),
                )
                for key, revision in view.revisions.items()
                if view.table.split_key(key)[0] not in names
            ]
            await asyncio.gather(*map(self._store.batches.submit, deletions))


def _format_replica_causes(alarms: list[tuple[str, ReplicaAlarm]], limit: int = 6) -> str:
    """Give each cause with its own replicas. Each remedy's first cause is shown, however many others exceed `limit`."""
    names_by_cause, causes_by_remedy = defaultdict(list), dict[str, str]()
    for name, alarm in alarms:
        names_by_cause[alarm.cause].append(name)
        causes_by_remedy.setdefault(alarm.remedy, alarm.cause)
    shown = {*list(names_by_cause)[:limit], *causes_by_remedy.values()}
    parts = [f"process {format_names(names)}: {cause}" for cause, names in names_by_cause.items() if cause in shown]
    if other_names := [name for name, alarm in alarms if alarm.cause not in shown]:
        parts.append(f"process {format_names(other_names)}: another cause")
    return "; ".join(parts)
