"""What the controller does with the records that replicas write: it shows their lag and alarms, and deletes them."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator

from runctl.controller.batching import BatchCommitter
from runctl.controller.servers.membership import Membership
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.etcd.keys import SPEC
from runctl.etcd.mirror import Mirror
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.replica_tables import CHECKPOINTS, REPLICA_ALARMS, parse_replica_key
from runctl.etcd.store import Transaction
from runctl.model.extents import list_extent_ranges
from runctl.model.followers import Checkpoint, FollowerStatus
from runctl.model.health import Condition, Health, format_names
from runctl.model.processes import format_replica_name
from runctl.model.ticks import MIN_TICK, count_ticks, intersect_ranges, to_seconds

SCAN_INTERVAL_S = 1.0
# A follower that keeps up can be behind by its checkpoint interval and a few progress reports.
MIN_LAG_LIMIT_S = 3.0


class FollowerMonitor:
    def __init__(
        self, mirror: Mirror, batches: BatchCommitter, membership: Membership, table: SlotTable, progress: ProgressTable
    ) -> None:
        self._mirror = mirror
        self._batches = batches
        self._membership = membership
        self._table = table
        self._progress = progress
        self.statuses: list[FollowerStatus] = []

    async def run(self) -> None:
        while True:
            statuses = []
            replica_counts = {process.name: process.replicas for process in self._membership.spec.processes}
            for key, checkpoint in sorted(self._mirror.get_view(CHECKPOINTS).values.items()):
                process, index = parse_replica_key(CHECKPOINTS, key)
                if index < replica_counts.get(process, 0):
                    name, lag_s = format_replica_name(process, index), self._compute_lag(checkpoint)
                    statuses.append(FollowerStatus(name, process, len(checkpoint.unread), lag_s))
                    await asyncio.sleep(0)
            self.statuses[:] = statuses
            await self._delete_undeclared_records()
            await asyncio.sleep(SCAN_INTERVAL_S)

    def list_conditions(self) -> Iterator[Condition]:
        yield from self._list_lag_conditions()
        yield from self._list_replica_alarms()

    def _compute_lag(self, checkpoint: Checkpoint) -> float:
        """Return the most seconds of saved data that any one slot has after the checkpoint."""
        tick_count = 0
        for slot, unread in checkpoint.unread.items():
            if slot_spec := self._membership.spec.slots_by_id.get(slot):
                stream = slot_spec.resolve_stream(checkpoint.stream)
                extents = [*self._table.extents.list_values(slot, stream), *self._progress.extents[slot, stream]]
                saved = [(MIN_TICK, self._table.get_trimmed_tick(slot, stream)), *list_extent_ranges(extents)]
                tick_count = max(tick_count, count_ticks(intersect_ranges(unread, saved)))
        return to_seconds(tick_count)

    def _list_lag_conditions(self) -> Iterator[Condition]:
        """The limit is the age beyond which a trigger's alert comes too late for the whole look-back."""
        spec = self._membership.spec
        limit_s = max(MIN_LAG_LIMIT_S, spec.ring_depth_s - spec.dump.pretrigger_s)
        for process in spec.processes:
            if late := [
                status for status in self.statuses if status.process == process.name and status.lag_s > limit_s
            ]:
                names = [status.name for status in late]
                yield Condition(
                    key=f"follower_behind/{process.name}",
                    health=Health.HEALTHY,
                    cause=f"process {format_names(names)} has not processed "
                    f"{max(status.lag_s for status in late):.0f} s of saved data",
                    remedy=f"read its output with `runctl logs {names[0]}`; if it is too slow, add replicas",
                    subjects=tuple(names),
                )

    def _list_replica_alarms(self) -> Iterator[Condition]:
        alarms_by_process = defaultdict(list)
        for key, alarm in sorted(self._mirror.get_view(REPLICA_ALARMS).values.items()):
            replica = self._mirror.get_view(REPLICAS).get(format_replica_name(*parse_replica_key(REPLICA_ALARMS, key)))
            if replica and replica.epoch == alarm.epoch:
                alarms_by_process[replica.process.name].append((replica.name, alarm))
        for process, alarms in alarms_by_process.items():
            names, first = [name for name, _ in alarms], alarms[0][1]
            yield Condition(
                key=f"process_alarm/{process}",
                health=Health.HEALTHY,
                cause=f"process {format_names(names)}: {first.cause}",
                remedy=first.remedy or f"read its output with `runctl logs {names[0]}`",
                subjects=tuple(names),
            )

    async def _delete_undeclared_records(self) -> None:
        specs = self._mirror.get_view(SPEC)
        if spec := specs.get():
            names = {process.name for process in spec.processes}
            spec_compare = {SPEC.build_key(): specs.get_revision()}
            deletions = [
                Transaction({key: revision, **spec_compare}, {}, [key])
                for view in (self._mirror.get_view(CHECKPOINTS), self._mirror.get_view(REPLICA_ALARMS))
                for key, revision in view.revisions.items()
                if view.table.split_key(key)[0] not in names
            ]
            await asyncio.gather(*map(self._batches.submit, deletions))
