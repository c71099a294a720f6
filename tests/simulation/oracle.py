"""Checks the promises: at every save and every transaction, and against the stored logs at the end."""

import asyncio
from collections import defaultdict
from itertools import pairwise, product

from runctl.etcd.keys import DIRECTIVES, EXTENTS, LOSSES, SLOTS, parse_log_key
from runctl.etcd.store import Outcome
from runctl.log.batches import Batch
from runctl.log.reader import LogReader
from runctl.log.writer import LogWriter
from runctl.model.chunks import iterate_fragments
from runctl.model.extents import list_extent_ranges
from runctl.model.gaps import GapReason, intersect_gaps, list_gap_ranges, subtract_gaps
from runctl.model.identifiers import NodeKind
from runctl.model.leases import LogState, WriterRole
from runctl.model.schedule import LATE_FRACTION
from runctl.model.ticks import (
    MAX_TICK,
    MIN_TICK,
    ceil_to_grid,
    clip_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.protocol.queries import GetLogLayouts
from runctl.protocol.storage import ReadLog
from runctl.readout.succession import InheritedLease
from runctl.runs.coverage import compute_coverage, iterate_logs
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.frontend.faults import list_dropped_ranges, list_exposed_ranges, list_unreadable_periods
from tests.simulation.archive_oracle import ArchiveOracle
from tests.simulation.evidence import EvidenceRecorder
from tests.simulation.virtual_cluster import FRONTEND, GRID_TICKS, build_payload


def _decode_extents(values):
    """Return the (log, extent) pairs of the pages among `values`, which are by key."""
    return {
        (parse_log_key(EXTENTS, key), extent)
        for key, value in values.items()
        if key.startswith(EXTENTS.prefix)
        for extent in EXTENTS.decode(value)
    }


async def read_fragments(reader, layouts, layout, position, end_tick):
    """Return the epoch of each fragment, by its tick range."""
    epochs = {}
    while position < end_tick:
        for chunk in await reader.read_chunks(layouts, layout, position, end_tick, 2**20):
            assert chunk.start_tick == position, f"P4: {chunk} does not start at {position}"
            position = chunk.end_tick
            for fragment in iterate_fragments(chunk):
                assert fragment.payload == build_payload(layout.slot, layout.stream, fragment.start_tick)
                epochs[fragment.start_tick, fragment.end_tick] = chunk.epoch
    return epochs


class Oracle:
    """It patches classes, so each scenario runs in its own process."""

    def __init__(self, cluster):
        self._cluster = cluster
        # For each log, the ticks that some writer has counted as saved.
        self._saved_ranges = defaultdict(list)
        # The same ticks by log, epoch and the nodes of the copyset.
        self._saved_ranges_by_epoch = defaultdict(dict)
        # The ticks that a copyset had synced when a writer resumed. Its predecessor may have missed the replies.
        self._inherited_ranges = defaultdict(list)
        self._writers_by_epoch = {}
        self._values = {}
        self._lost_nodes = set()
        self.archive = ArchiveOracle(cluster, self._run_check)
        # By log, the epoch of each fragment that `check_stored_logs` has read, by its tick range.
        self.fragments = {}
        # The checks of single transactions assume one history. Those of the stored data apply in any case.
        self.is_store_rolled_back = False
        # For each table and log, every key that was ever written.
        self._log_keys = defaultdict(set)
        self.counts = cluster.counts
        # The periods in which the front-end was unusable, besides those of its fault periods.
        self.frontend_outages = []
        self.peak_age_s = 0.0
        self.recorder = EvidenceRecorder(cluster)
        record_sync, record_save = Batch.record_sync, LogWriter.record_save
        apply_transaction = cluster.store.apply_transaction

        def observe_sync(batch, replica):
            for part in batch.parts:
                self._run_check(self._check_epoch_writer, part.writer.slot, part.lease)
            return record_sync(batch, replica)

        def observe_save(writer, *arguments):
            extent = record_save(writer, *arguments)
            self._run_check(self._check_save, (writer.slot, writer.stream), extent)
            return extent

        def observe_transaction(transaction):
            old_entries = list(filter(None, map(cluster.store.entries.get, [*transaction.puts, *transaction.deletes])))
            result = apply_transaction(transaction)
            if result.outcome is Outcome.APPLIED and not self.is_store_rolled_back:
                self._run_check(self._check_transaction, transaction, old_entries)
                self._run_check(self.archive.check_transaction, transaction)
            return result

        def observe_grant(inherited):
            is_repeated = decide_claim(inherited)
            for stream, ranges in inherited._saved_ranges.items():
                log = inherited._slot.spec.slot, stream
                synced = self._select_synced_ranges(log, subtract_ranges(ranges, self._saved_ranges[log]))
                self._inherited_ranges[log] = merge_ranges(self._inherited_ranges[log] + synced)
            return is_repeated

        Batch.record_sync, LogWriter.record_save = observe_sync, observe_save
        cluster.store.apply_transaction = observe_transaction
        decide_claim, InheritedLease.decide_claim = InheritedLease.decide_claim, observe_grant

    def _run_check(self, check, *arguments):
        try:
            check(*arguments)
        except AssertionError as error:
            self._cluster.errors.append(error)

    def _list_values(self, table, log):
        entries = self._cluster.store.entries
        values = [table.decode(entries[key].value) for key in sorted(self._log_keys[table, log] & entries.keys())]
        return [extent for page in values for extent in page] if table is EXTENTS else values

    def _list_committed_data(self, log):
        """Include the trimmed ticks, and the `storage_lost` ones once `replica_count` disks are gone (F1)."""
        cluster = self._cluster
        ranges = [(MIN_TICK, self.archive.get_trimmed_tick(log)), *list_extent_ranges(self._list_values(EXTENTS, log))]
        if len(self._lost_nodes.union(cluster.damaged_nodes)) >= cluster.spec.replica_count:
            ranges += list_gap_ranges(
                gap for gap in self._list_values(LOSSES, log) if gap.reason is GapReason.STORAGE_LOST
            )
        return ranges

    def _list_decided_ranges(self, log):
        return self._list_committed_data(log) + list_gap_ranges(self._list_values(LOSSES, log))

    def _check_copies(self, log, extent):
        cluster = self._cluster
        racks = {cluster.nodes[replica.node].server.rack for replica in extent.replicas}
        assert len(racks) >= cluster.spec.replica_count, f"F7: {extent} of {log} is in too few racks"
        start_tick = max(extent.start_tick, self.archive.get_trimmed_tick(log))
        for replica in extent.replicas if start_tick < extent.end_tick else ():
            for tick in (start_tick, extent.end_tick - GRID_TICKS):
                is_synced = cluster.disks[replica.node].has_synced(build_payload(*log, tick))
                assert is_synced or replica.node in cluster.damaged_nodes, f"F1: {replica.node} lacks {tick} of {log}"

    def _select_synced_ranges(self, log, ranges):
        """Return the fragments in `ranges` that the disks of `replica_count` racks have synced."""
        cluster = self._cluster

        def count_racks(tick):
            names = (name for name, disk in cluster.disks.items() if disk.has_synced(build_payload(*log, tick)))
            return len({cluster.nodes[name].server.rack for name in names})

        # The resumed writer can read only the ticks that the ring holds.
        ranges = clip_ranges(ranges, cluster.get_oldest_tick(), cluster.get_present_tick())
        ticks = (tick for start_tick, end_tick in ranges for tick in range(start_tick, end_tick, GRID_TICKS))
        return [(tick, tick + GRID_TICKS) for tick in ticks if count_racks(tick) >= cluster.spec.replica_count]

    def _check_epoch_writer(self, slot, lease):
        writer = self._writers_by_epoch.setdefault((slot, lease.epoch), lease.writer)
        assert writer == lease.writer or self.is_store_rolled_back, f"P2: {writer} has used the epoch of {lease}"

    def _check_save(self, log, extent):
        self._check_copies(log, extent)
        self.recorder.record_save(*log, extent.start_tick, extent.end_tick)
        new_ranges = subtract_ranges([(extent.start_tick, extent.end_tick)], self._saved_ranges[log])
        self.counts["late_extents"] += bool(
            new_ranges and clip_ranges(self._saved_ranges[log], extent.end_tick, MAX_TICK)
        )
        self._saved_ranges[log] = merge_ranges(self._saved_ranges[log] + new_ranges)
        self.counts["saves" if new_ranges else "duplicate_saves"] += 1
        # A dump's look-back is old when it is requested, so only the reduced stream measures the delay.
        if log[1].code == 0 and self._compute_age(new_ranges) > self.peak_age_s:
            # A writer that missed a pause or a stop saves ticks that nothing requests.
            requested = new_ranges if self.is_store_rolled_back else self._list_run_ranges(*log)
            unsaved = subtract_ranges(intersect_ranges(new_ranges, requested), self._inherited_ranges[log])
            self.peak_age_s = max(self.peak_age_s, self._compute_age(unsaved))
        ranges = self._saved_ranges_by_epoch[log].setdefault(extent.epoch, {})
        nodes = frozenset(replica.node for replica in extent.replicas)
        ranges[nodes] = merge_ranges([*ranges.get(nodes, ()), (extent.start_tick, extent.end_tick)])
        if not self.is_store_rolled_back:
            self._check_no_saved_gap(log, new_ranges)
            self._check_dropped_epoch(log, extent.epoch)

    def _compute_age(self, ranges):
        return to_seconds(self._cluster.get_present_tick() - ranges[0][0]) if ranges else 0.0

    def _list_run_ranges(self, slot, stream):
        coverages = [compute_coverage(run, slot).get(stream) for run in self._cluster.read_table(RUNS).values()]
        return merge_ranges([tick_range for coverage in coverages if coverage for tick_range in coverage.requested])

    def _check_dropped_epoch(self, log, epoch):
        """A late acknowledgement is the only way for an epoch to save after it has left the record."""
        # A lease without a writer stands for all earlier epochs.
        if all(lease.writer and epoch not in lease.epochs for lease in self._values[SLOTS.build_key(log[0])].leases):
            committed = self._list_committed_data(log)
            # No fence can find the ticks of a copyset that is declared lost. They must still become `storage_lost`.
            for nodes, ranges in self._saved_ranges_by_epoch[log][epoch].items():
                missing = [] if nodes <= self._lost_nodes else subtract_ranges(ranges, committed)
                assert not missing, f"P2: epoch={epoch} is not listed, but has saved the uncommitted {missing} of {log}"

    def _check_no_saved_gap(self, log, saved_ranges):
        record = self._values[SLOTS.build_key(log[0])]
        if final_ranges := clip_ranges(saved_ranges, MIN_TICK, record.logs[log[1]].final_tick):
            missing = subtract_ranges(final_ranges, self._list_committed_data(log))
            assert not missing, f"F1: the saved ticks {missing} of {log} are a gap"

    def _is_readable(self, slot, gap):
        """Return whether the ring holds a fragment in `gap`. A link fault drops each fragment that it overlaps."""
        cluster = self._cluster
        dropped = list_dropped_ranges(cluster.frontend_fault_periods[cluster.spec.slots_by_id[slot].frontend], slot)
        ticks = range(max(gap.start_tick, cluster.find_overwritten_tick(slot)), gap.end_tick, GRID_TICKS)
        return any(not clip_ranges(dropped, tick, tick + GRID_TICKS) for tick in ticks)

    def _check_transaction(self, transaction, old_entries):
        for table, key in product((EXTENTS, LOSSES), transaction.puts):
            if key.startswith(table.prefix):
                self._log_keys[table, parse_log_key(table, key)].add(key)
        old_extents = _decode_extents({entry.key: entry.value for entry in old_entries})
        new_extents = _decode_extents(transaction.puts)
        # Only scripts write without comparing.
        if transaction.compares:
            self._check_replaced_extents(old_extents - new_extents)
            for entry in old_entries:
                self._check_replaced_loss(entry)
        checks = {
            SLOTS: self._check_slot_record,
            DIRECTIVES: lambda _, directives: self._lost_nodes.update(directives.lost_nodes),
            CONTROL: self._check_control,
            RUNS: self._check_run,
            DUMPS: self._check_dump,
        }
        for table, check in checks.items():
            for key in sorted(key for key in transaction.puts if key.startswith(table.prefix)):
                old, self._values[key] = self._values.get(key), table.decode(transaction.puts[key])
                check(old, self._values[key])
        for log, extent in sorted(new_extents - old_extents):
            self._check_copies(log, extent)
        for key, value in transaction.puts.items():
            if key.startswith(LOSSES.prefix) and (loss := LOSSES.decode(value)).reason is not GapReason.STORAGE_LOST:
                assert not self._is_readable(parse_log_key(LOSSES, key)[0], loss), f"P1: {loss} is still in the ring"
                if loss.reason is GapReason.FRONTEND_DOWN and transaction.compares:
                    self._check_frontend_loss(parse_log_key(LOSSES, key)[0], loss)

    def _check_frontend_loss(self, slot, loss):
        cluster = self._cluster
        periods = cluster.frontend_fault_periods[cluster.spec.slots_by_id[slot].frontend]
        outages = [*list_unreadable_periods(periods), *self.frontend_outages]
        explained = list_exposed_ranges(outages, to_ticks(cluster.spec.ring_depth_s))
        explained += [(start - GRID_TICKS, end + GRID_TICKS) for start, end in list_dropped_ranges(periods, slot)]
        unexplained = subtract_ranges(list_gap_ranges([loss]), explained)
        assert not unexplained, f"P1: the ticks {unexplained} of slot={slot} are frontend_down, but it was not down"

    async def record_frontend_outages(self):
        """The front-end also counts as down while all readout servers are cut off from it, but not from each other."""
        cluster, cut_counts = self._cluster, self._cluster.fabric.cut_counts
        hosts = [cluster.nodes[name].address.host for name in cluster.list_names(NodeKind.READOUT)]

        def is_cut(host, other_host):
            return cut_counts.get((host, other_host)) or cut_counts.get((other_host, host))

        def reaches_all_hosts(host):
            return not any(is_cut(host, other_host) for other_host in hosts if other_host != host)

        while True:
            if all(is_cut(host, FRONTEND.host) for host in hosts) and any(map(reaches_all_hosts, hosts)):
                self.frontend_outages.append((cluster.get_present_tick(), cluster.get_present_tick()))
            await asyncio.sleep(0.1)

    def _check_replaced_extents(self, extents):
        """Committed data stays until it is trimmed."""
        for log, extent in sorted(extents):
            missing = subtract_ranges(list_extent_ranges([extent]), self._list_committed_data(log))
            assert not missing, f"P4: the committed ticks {missing} of {log} were removed"
            if intersect_gaps(self._list_values(LOSSES, log), list_extent_ranges([extent])):
                survivors = {replica.node for replica in extent.replicas} - {
                    *self._lost_nodes,
                    *self._cluster.damaged_nodes,
                }
                assert not survivors, f"F1: {extent} of {log} became a loss, but {survivors} hold it"

    def _check_replaced_loss(self, entry):
        """A loss keeps its reason, unless a timely window is found later."""
        if entry.key.startswith(LOSSES.prefix):
            log, loss = parse_log_key(LOSSES, entry.key), LOSSES.decode(entry.value)
            kept = [gap for gap in self._list_values(LOSSES, log) if loss.reason in (gap.reason, GapReason.ALERT_LATE)]
            assert not subtract_gaps([loss], kept), f"P4: the committed {loss} of {log} was changed"

    def _check_slot_record(self, old, new):
        old_leases = {lease.epoch: lease for lease in old.leases} if old else {}
        for lease in new.leases:
            if previous := old_leases.get(lease.epoch):
                assert (lease.writer, lease.nodeset) == (previous.writer, previous.nodeset), (
                    f"P2: {previous} became {lease}"
                )
                assert previous.role is not WriterRole.RETIRED or lease == previous, f"P2: {previous} became {lease}"
            else:
                assert not old or lease.epoch > old.last_epoch, f"P2: {lease} reuses an epoch"
                self.counts["grants"] += 1
        assert not old or new.epoch >= old.epoch, f"P2: {old} became {new}"
        self.counts["moves"] += bool(old) and new.move_count > old.move_count
        for stream, state in new.logs.items():
            log = new.slot, stream
            assert not old or state.final_tick >= old.logs.get(stream, LogState()).final_tick, f"P4: {log} went back"
            self._check_no_saved_gap(log, self._saved_ranges[log])
            for epoch in self._saved_ranges_by_epoch[log]:
                self._check_dropped_epoch(log, epoch)
            records = [*self._list_values(EXTENTS, log), *self._list_values(LOSSES, log)]
            for earlier, later in pairwise(sorted(records, key=lambda record: record.start_tick)):
                assert earlier.end_tick <= later.start_tick, f"P4: {earlier} overlaps {later} in {log}"

    def _check_control(self, old, new):
        for field in ("last_run_number", "last_dump_number", "schedule_version", "last_tick") if old else ():
            assert getattr(new, field) >= getattr(old, field), f"P3: {field} decreased"

    def _check_settlement(self, record):
        for slot, stream, coverage in iterate_logs(record) if record.is_settled else ():
            unsaved = subtract_ranges(coverage.requested, self._list_decided_ranges((slot, stream)))
            assert not unsaved, f"P1: number={record.number} is settled, but slot={slot} has not saved {unsaved}"

    def _check_run(self, old, new):
        self._check_settlement(new)
        if old:
            assert old.start_tick == new.start_tick, f"P3: run number {new.number} was reused"
            assert old.stop_tick in (MAX_TICK, new.stop_tick), f"P6: run {new.number} has two ends"

    def _check_dump(self, old, new):
        self._check_settlement(new)
        if old:
            assert new.start_tick <= old.start_tick and new.stop_tick >= old.stop_tick, f"P6: dump {new.number} shrank"

    async def check_stored_logs(self, operator):
        """Return the number of lost ticks."""
        cluster = self._cluster
        numbers = operator.started_run_numbers
        assert len(set(numbers)) == len(numbers), f"P3: run numbers were reused: {numbers}"
        records = [*cluster.read_table(RUNS).values(), *cluster.read_table(DUMPS).values()]
        layouts = await operator.controller.call(GetLogLayouts())
        assert len(layouts.layouts) == sum(len(slot.streams) for slot in cluster.spec.slots)
        await asyncio.gather(*(self._check_all_replicas(operator, layout) for layout in layouts.layouts))
        self.fragments = self.archive.read_trimmed_fragments()
        reads = [self._check_stored_log(operator, layouts, layout) for layout in layouts.layouts]
        for layout, stored in zip(layouts.layouts, await asyncio.gather(*reads), strict=True):
            self.recorder.stored_ranges[layout.slot, layout.stream] = stored
            self._check_late_alerts(layout)
            indexed = [(gap.start_tick, gap.end_tick) for gap in layout.losses]
            for record in records:
                if coverage := compute_coverage(record, layout.slot).get(layout.stream):
                    unaccounted = subtract_ranges(coverage.requested, stored + indexed)
                    assert not unaccounted, (
                        f"P1: the requested ticks {unaccounted} of {layout.slot, layout.stream} are not stored or lost"
                    )
        return sum(gap.end_tick - gap.start_tick for layout in layouts.layouts for gap in layout.losses)

    async def _check_stored_log(self, operator, layouts, layout):
        """Return the ranges of the fragments that a reader gets."""
        log = layout.slot, layout.stream
        fragments = self.fragments[log]
        for tick_range in subtract_ranges([(layout.trimmed_tick, layout.saved_tick)], layout.pending):
            fragments |= await read_fragments(LogReader(operator.peers), layouts, layout, *tick_range)
        stored, epochs = list(fragments), list(fragments.values())
        assert epochs == sorted(epochs), f"P2: the epochs of {log} decrease"
        missing = subtract_ranges(self._saved_ranges[log], stored)
        assert not missing, f"P1: {log} lacks the saved ticks {missing}"
        assert not intersect_gaps(layout.losses, stored), f"P1: a loss of {log} hides data"
        self.counts["fragments"] += len(stored)
        return stored

    async def _check_all_replicas(self, operator, layout):
        """Every replica that no fault has damaged must return its whole extent."""
        cluster, log = self._cluster, (layout.slot, layout.stream)
        for extent in layout.extents:
            for node in [replica.node for replica in extent.replicas if replica.node not in cluster.damaged_nodes]:
                position = max(extent.start_tick, layout.trimmed_tick)
                while position < extent.end_tick:
                    request = ReadLog(*log, position, extent.end_tick)
                    chunks = (await operator.peers.call(cluster.nodes[node].address, request, 5.0)).chunks
                    assert chunks, f"P1: {node} lacks tick {position} of {extent} in {log}"
                    position = chunks[-1].end_tick

    def _list_timely_ranges(self, layout, include_excluded=False):
        """Return the ticks that a run requested, or that an alert requested while the ring held them."""
        reach_ticks = to_ticks(self._cluster.spec.ring_depth_s * (1 - LATE_FRACTION))
        timely = self._list_run_ranges(layout.slot, layout.stream)
        for dump in self._cluster.read_table(DUMPS).values() if layout.stream.code else ():
            coverage = compute_coverage(dump, layout.slot).get(layout.stream)
            requested = coverage.requested if coverage else []
            for request in (*dump.windows, *dump.alerts):
                oldest_tick = ceil_to_grid(request.accepted_tick - reach_ticks, GRID_TICKS)
                tick_range = max(request.start_tick, oldest_tick), request.stop_tick
                timely += [tick_range] if include_excluded else clip_ranges(requested, *tick_range)
        return merge_ranges(timely)

    def _check_late_alerts(self, layout):
        late = [gap for gap in layout.losses if gap.reason is GapReason.ALERT_LATE]
        held = intersect_gaps(late, self._list_timely_ranges(layout, include_excluded=True))
        assert not held, f"P1: the ring of slot {layout.slot} held {held} when they were requested"

    def list_unrepaired_extents(self):
        """Return the committed extents that do not list exactly `replica_count` nodes with complete copies."""
        cluster = self._cluster

        def is_complete(key, extent, replica):
            held = cluster.daemons[replica.node].service.log.index.describe_log(parse_log_key(EXTENTS, key)).held
            archived = MIN_TICK, self.archive.get_trimmed_tick(parse_log_key(EXTENTS, key))
            return not subtract_ranges([(extent.start_tick, extent.end_tick)], [archived, *list_extent_ranges(held)])

        return [
            (key, extent)
            for key, page in cluster.read_table(EXTENTS).items()
            for extent in page
            if [is_complete(key, extent, replica) for replica in extent.replicas] != [True] * cluster.spec.replica_count
        ]
