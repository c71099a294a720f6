"""Checks the promises: at every save and every transaction, and against the stored logs at the end."""

from collections import Counter, defaultdict

from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES, SEGMENTS, SLOTS
from runctl.etcd.store import Outcome
from runctl.log.chain import list_chunk_gaps
from runctl.log.reader import LogReader
from runctl.model.chunks import iterate_fragments
from runctl.model.gaps import Gap, GapReason, clip_gaps, intersect_gaps, list_skipped_ranges, merge_gaps, subtract_gaps
from runctl.model.identifiers import Stream
from runctl.model.schedule import LATE_FRACTION
from runctl.model.ticks import (
    MAX_TICK,
    ceil_to_grid,
    clip_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    to_seconds,
    to_ticks,
)
from runctl.protocol.queries import GetLogLayouts
from runctl.protocol.storage import Presence, ReadSegment
from runctl.readout.capture import SlotCapture
from runctl.runs.coverage import compute_coverage, iterate_logs
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.frontend.faults import list_dropped_ranges
from tests.simulation.evidence import EvidenceRecorder
from tests.simulation.world import GRID_TICKS, build_payload


def check_chunks(layout, chunks):
    """Return the epoch of each fragment by its start tick, and the gap records."""
    epochs = {}
    for chunk in chunks:
        for fragment in iterate_fragments(chunk):
            assert fragment.payload == build_payload(layout.slot, layout.stream, fragment.start_tick)
            epochs[fragment.start_tick] = chunk.epoch
    assert list(epochs.values()) == sorted(epochs.values()), f"P2: the epochs of slot {layout.slot} decrease"
    return epochs, merge_gaps(list_chunk_gaps(chunks))


def check_loss_index(layout, epochs, gaps, timely):
    """Return the range of each fragment. An `alert_late` record must be indexed as `ring_overrun` inside `timely`."""
    log = layout.slot, layout.stream
    indexed = [(gap.start_tick, gap.end_tick) for gap in layout.losses]
    stored = [(tick, tick + GRID_TICKS) for tick in epochs]
    assert subtract_ranges(indexed, stored) == subtract_ranges(indexed, []), f"P1: a loss of {log} hides data"
    for gap in gaps:
        overrun_ranges = clip_ranges(timely, gap.start_tick, gap.end_tick) if gap.reason is GapReason.ALERT_LATE else []
        overruns = [Gap(*item, GapReason.RING_OVERRUN) for item in overrun_ranges]
        expected_losses = sorted([*overruns, *subtract_gaps([gap], overruns)])
        is_indexed = clip_gaps(layout.losses, gap.start_tick, gap.end_tick) == expected_losses
        assert is_indexed or not gap.reason.is_loss, f"P1: the loss index of {log} lacks {gap}"
    return stored


class Oracle:
    """It patches classes, so each scenario runs in its own process."""

    def __init__(self, world):
        self._world = world
        # For each log, the epoch of each fragment and the gaps that an owner has counted as saved.
        self._saved_epochs = defaultdict(dict)
        self._saved_gaps = defaultdict(list)
        self._listed_segment_ids = set()
        self._sealed_ticks = defaultdict(int)
        self._saved_ticks = defaultdict(int)
        self._durable_ticks = defaultdict(set)
        self._values = {}
        self._spool_start_times = {}
        self.counts = Counter()
        self.peak_age_s = 0.0
        self.recorder = EvidenceRecorder(world)
        handle_durable_chunks, apply_transaction = SlotCapture.handle_durable_chunks, world.store.apply_transaction

        def observe_chunks(capture, stream, chunks):
            self._run_check(self._check_durable_chunks, capture, stream, chunks)
            handle_durable_chunks(capture, stream, chunks)

        def observe_transaction(transaction):
            result = apply_transaction(transaction)
            if result.outcome is Outcome.APPLIED:
                self._run_check(self._check_transaction, transaction)
            return result

        SlotCapture.handle_durable_chunks, world.store.apply_transaction = observe_chunks, observe_transaction

    def _run_check(self, check, *arguments):
        try:
            check(*arguments)
        except AssertionError as error:
            self._world.errors.append(error)

    def _check_synced(self, segment, tick):
        payload = build_payload(segment.id.slot, segment.id.stream, tick)
        for replica in segment.replicas:
            is_synced = replica.node in self._world.damaged_nodes or self._world.disks[replica.node].has_synced(payload)
            assert is_synced, f"S2: tick {tick} of {segment.id} counts as saved, but {replica.node} has not synced it"

    def _check_durable_chunks(self, capture, stream, chunks):
        segment, log = capture.log.writers[stream].segment, (capture.spec.slot, stream)
        assert segment.id in self._listed_segment_ids, f"S2: {segment.id} counts as saved, but is not listed"
        is_saved = capture.log.get_saved_tick(stream) >= chunks[-1].end_tick
        if is_saved:
            self._saved_ticks[log] = max(self._saved_ticks[log], chunks[-1].end_tick)
        for chunk in chunks:
            if chunk.gap_reason is None:
                self._check_synced(segment, chunk.end_tick - GRID_TICKS)
                self.recorder.record_save(*log, chunk.start_tick, chunk.end_tick)
                # A dump's look-back is old when it is requested, so only the reduced stream measures the delay.
                if stream.code == 0:
                    self._measure_age(capture.spec.slot, chunk)
            elif chunk.gap_reason.is_loss and chunk.gap_reason is not GapReason.STORAGE_FULL:
                assert not self._is_readable(capture.spec.slot, chunk), f"P1: {chunk} of {log} is still in the ring"
            if is_saved and chunk.gap_reason:
                self._saved_gaps[log].append(Gap(chunk.start_tick, chunk.end_tick, chunk.gap_reason))
            elif is_saved:
                for tick in range(chunk.start_tick, chunk.end_tick, GRID_TICKS):
                    epoch = self._saved_epochs[log].setdefault(tick, chunk.epoch)
                    assert epoch == chunk.epoch, f"P2: epochs {epoch} and {chunk.epoch} both saved tick {tick} of {log}"

    def _is_readable(self, slot, gap):
        """Return whether the ring holds a fragment in `gap`. A link fault drops each fragment that it overlaps."""
        world = self._world
        dropped = list_dropped_ranges(world.frontend_fault_periods[world.spec.slots_by_id[slot].frontend], slot)
        ticks = range(max(gap.start_tick, world.find_overwritten_tick(slot)), gap.end_tick, GRID_TICKS)
        return any(not clip_ranges(dropped, tick, tick + GRID_TICKS) for tick in ticks)

    def _measure_age(self, slot, chunk):
        """Time each fragment when it first becomes durable. A spool or a woken owner repeats earlier fragments."""
        if ticks := set(range(chunk.start_tick, chunk.end_tick, GRID_TICKS)) - self._durable_ticks[slot]:
            self._durable_ticks[slot] |= ticks
            self.peak_age_s = max(self.peak_age_s, to_seconds(self._world.get_present_tick() - min(ticks)))

    def _check_transaction(self, transaction):
        checks = {
            SEGMENTS: self._check_sealed_segment,
            SLOTS: self._check_slot_record,
            DIRECTIVES: self._forget_lost_segments,
            CONTROL: self._check_control,
            RUNS: self._check_run,
            DUMPS: self._check_dump,
        }
        for table, check in checks.items():
            for key in sorted(key for key in transaction.puts if key.startswith(table.prefix)):
                old, self._values[key] = self._values.get(key), table.decode(transaction.puts[key])
                check(old, self._values[key])

    def _check_replicas(self, segment):
        racks = {self._world.nodes[replica.node].server.rack for replica in segment.replicas}
        assert len(racks) >= self._world.spec.replica_count, f"{segment} is in too few racks"

    def _check_sealed_segment(self, old, new):
        self._check_replicas(new)
        log = new.id.slot, new.id.stream
        if old:
            self.counts["repairs"] += 1
            relocated = replace(old, replicas=new.replicas, partial_nodes=new.partial_nodes)
            assert relocated == new, f"P4: the sealed {old} became {new}"
        else:
            assert new.start_tick == self._sealed_ticks[log], f"P4: {new} does not start at {self._sealed_ticks[log]}"
            self._sealed_ticks[log] = new.end_tick

    def _check_slot_record(self, old, new):
        if old:
            assert new.epoch > old.epoch or (new.epoch, new.owner) == (old.epoch, old.owner), f"P2: {old} became {new}"
            self.counts["grants" if new.epoch > old.epoch else "chain_changes"] += 1
        for stream, chain in new.chains.items():
            self._listed_segment_ids.add(chain.open_segment.id)
            self._check_replicas(chain.open_segment)
            sealed_tick = self._sealed_ticks[new.slot, stream]
            assert chain.linked_segment.start_tick == sealed_tick, f"P4: {chain} does not start at {sealed_tick}"
            if chain.unlinked:
                self._spool_start_times.setdefault((new.slot, stream), self._world.loop.time())
            elif start_time := self._spool_start_times.pop((new.slot, stream), None):
                self.peak_age_s = max(self.peak_age_s, self._world.loop.time() - start_time)
                self.counts["linked_spools"] += 1

    def _forget_lost_segments(self, _, directives):
        """Once every replica of an open segment is declared lost, the next owner may save its ticks again."""
        for record in self._world.read_table(SLOTS).values():
            for stream, chain in record.chains.items():
                if set(chain.open_segment.list_nodes()) <= set(directives.lost_nodes):
                    epochs = self._saved_epochs[record.slot, stream]
                    for tick in [tick for tick in epochs if tick >= chain.open_segment.start_tick]:
                        del epochs[tick]

    def _check_control(self, old, new):
        for field in ("last_run_number", "last_dump_number", "schedule_version", "last_tick") if old else ():
            assert getattr(new, field) >= getattr(old, field), f"P3: {field} decreased"

    def _get_saved_tick(self, slot, stream):
        return max(self._saved_ticks[slot, stream], self._sealed_ticks[slot, stream])

    def _check_settlement(self, record):
        for slot, stream, coverage in iterate_logs(record) if record.is_settled else ():
            unsaved = subtract_ranges(coverage.requested, [(0, self._get_saved_tick(slot, stream))])
            if stream is Stream.RAW:
                skipped = intersect_ranges(coverage.requested, list_skipped_ranges(self._saved_gaps[slot, stream]))
                unsaved += clip_ranges(skipped, self._get_saved_tick(slot, Stream.BACKFILL), MAX_TICK)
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
        world = self._world
        numbers = operator.started_run_numbers
        assert len(set(numbers)) == len(numbers), f"P3: run numbers were reused: {numbers}"
        records = [*world.read_table(RUNS).values(), *world.read_table(DUMPS).values()]
        layouts = await operator.controller.call(GetLogLayouts())
        assert len(layouts.layouts) == sum(len(slot.streams) for slot in world.spec.slots)
        for layout in layouts.layouts:
            stored = await self._check_stored_log(operator, layout)
            if layout.backfill:
                await self._check_stored_log(operator, layout.backfill)
                own_count, stored = len(stored), await self._check_overlaid_log(operator, layouts, layout)
                self.counts["backfilled_fragments"] += len(stored) - own_count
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

    async def _check_stored_log(self, operator, layout):
        """Return the ranges of the fragments that the replicas hold."""
        log = layout.slot, layout.stream
        epochs, gaps = await self._read_log(operator, layout)
        missing = self._saved_epochs[log].items() - epochs.items()
        assert not missing, f"P1: {log} lacks the saved (tick, epoch) pairs {sorted(missing)[:3]}"
        for gap in self._saved_gaps[log]:
            for part in clip_gaps([gap], 0, layout.saved_tick):
                assert clip_gaps(gaps, part.start_tick, part.end_tick) == [part], f"P1: {log} lacks the saved {gap}"
        self.counts["fragments"] += len(epochs)
        return check_loss_index(layout, epochs, gaps, self._list_timely_ranges(layout))

    async def _check_overlaid_log(self, operator, layouts, layout):
        """Return the ranges of the fragments that a reader gets."""
        reader, chunks = LogReader(operator.peers), []
        for position, end_tick in subtract_ranges([(0, layout.saved_tick)], layout.pending):
            while position < end_tick:
                for chunk in await reader.read_chunks(layouts, layout, position, end_tick, 2**20):
                    assert chunk.start_tick == position, f"P4: {chunk} does not start at {position}"
                    position = chunk.end_tick
                    chunks.append(chunk)
        return check_loss_index(layout, *check_chunks(layout, chunks), self._list_timely_ranges(layout))

    def _list_timely_ranges(self, layout, include_excluded=False):
        """Return the ticks that a run requested, or that an alert requested while the ring held them."""
        reach_ticks = to_ticks(self._world.spec.ring_depth_s * (1 - LATE_FRACTION))
        timely = []
        for run in self._world.read_table(RUNS).values():
            if coverage := compute_coverage(run, layout.slot).get(layout.stream):
                timely += coverage.requested
        for dump in self._world.read_table(DUMPS).values() if layout.backfill else ():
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

    def list_unrepaired_segments(self):
        """Return the sealed segments that do not list exactly `replica_count` nodes with complete copies."""
        world = self._world

        def is_complete(segment, node):
            held = world.daemons[node].service.log.index.list_readable_ranges(segment.id)
            return not subtract_ranges([(segment.start_tick, segment.end_tick)], held)

        return [
            segment
            for segment in world.read_table(SEGMENTS).values()
            if [is_complete(segment, node) for node in segment.list_nodes()] != [True] * world.spec.replica_count
        ]

    async def _read_log(self, operator, layout):
        chunks, position = [], 0
        for segment in layout.segments:
            assert segment.start_tick == position, f"P4: {segment} does not start at {position}"
            while position < segment.end_tick:
                for chunk in await self._read_chunks(operator, segment, position):
                    assert chunk.start_tick == position, f"P4: {chunk} does not start at {position}"
                    position = chunk.end_tick
                    chunks.append(chunk)
        assert position == layout.saved_tick, f"P4: the segments end at {position}, not at {layout.saved_tick}"
        return check_chunks(layout, chunks)

    async def _read_chunks(self, operator, segment, tick):
        """Every replica that no fault has damaged must hold the chunks."""
        answers = []
        for replica in segment.replicas:
            if replica.node not in self._world.damaged_nodes:
                request = ReadSegment(segment.id, tick, segment.end_tick)
                data = await operator.peers.call(self._world.nodes[replica.node].address, request, 5.0)
                assert data.presence is Presence.PRESENT, f"P1: {replica.node} lacks tick {tick} of {segment}"
                answers.append(data.chunks)
        return min(answers, key=lambda chunks: chunks[-1].end_tick)
