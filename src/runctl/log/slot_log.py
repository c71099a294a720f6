"""One owner's side of a slot's logs: takeover, segment changes and the spool.

At most one change of the slot's record is outstanding, and it is repeated until its outcome is known (S3).
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from runctl.log.chain import LinkPlan, build_chain_update, list_chunk_gaps, plan_link, seal_segment, select_skipped
from runctl.log.recovery import SegmentEnd, recover_segment
from runctl.log.replication import Replicator
from runctl.log.writer import QueuedChunk, SegmentWriter, WriterState
from runctl.model.chunks import Chunk, clip_chunk
from runctl.model.gaps import Gap, clip_gaps, merge_gaps
from runctl.model.identifiers import Stream
from runctl.model.segments import Replica, Segment, SegmentId
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.protocol.leases import ChainChange, Lease, RecordVersion
from runctl.protocol.storage import Priority

logger = logging.getLogger(__name__)

# The time within which the replies to one commit of a storage node arrive.
REPLY_BURST_S = 0.01


class LeaseLostError(Exception):
    pass


class ChainStore(Protocol):
    async def check_store(self) -> bool:
        """Return whether a change could be committed now."""

    async def commit_change(self, change: ChainChange) -> RecordVersion:
        """Repeat `change` until the record has another revision than the one that it compares."""


class LogSource(Protocol):
    """The reader of the ring that feeds the log."""

    def get_oldest_tick(self) -> Tick: ...

    def get_requestable_tick(self, stream: Stream) -> Tick: ...

    def classify_gaps(self, stream: Stream, start_tick: Tick, end_tick: Tick) -> list[Gap]: ...

    def get_next_priority(self, stream: Stream, tick: Tick) -> Priority: ...

    def handle_log_change(self) -> None: ...

    def handle_durable_chunks(self, stream: Stream, chunks: list[Chunk]) -> None: ...


class Succession(NamedTuple):
    """The segments that precede a stream's new open segment, and that segment's writer."""

    earlier: list[Segment]
    writer: SegmentWriter


def queue_essential(chunks: Iterable[Chunk]) -> list[QueuedChunk]:
    return [QueuedChunk(chunk, Priority.ESSENTIAL) for chunk in chunks]


class SlotLog:
    def __init__(self, lease: Lease, replicator: Replicator, store: ChainStore, source: LogSource) -> None:
        self.record = lease.record
        # The source appends to these. During a takeover they exist before etcd lists them.
        self.writers: dict[Stream, SegmentWriter] = {}
        # The segments between the sealed history and each writer's, as of the writer's creation.
        self.predecessors: dict[Stream, list[Segment]] = {}
        # The last record of each recovered segment, if that is a gap.
        self.final_gaps: dict[Stream, Gap] = {}
        self.has_taken_over = False
        # The number of segment changes with unsaved chunks since anything became durable.
        self.unsuccessful_change_count = 0
        self._revision = lease.revision
        self._streams = lease.spec.log_streams
        self._replicator = replicator
        self._selector = replicator.selector
        self._store = store
        self._source = source
        # The durable gap records of each open segment, less the losses that the controller has indexed.
        self._gaps: dict[Stream, list[Gap]] = {stream: [] for stream in self._streams}
        self._recoveries: dict[SegmentId, asyncio.Task[SegmentEnd]] = {}
        # For each segment in recovery, the `replicated_tick` of each replica whose slow disk delays the fence.
        self._slow_replica_ticks: dict[SegmentId, dict[Replica, Tick]] = {}
        self._sequences = itertools.count()
        self._is_fenced = False
        # The controller has been unreachable, and nothing has become durable since.
        self._was_cut_off = False
        self._is_rebalance_requested = False

    async def run(self) -> None:
        """Return when the lease is lost."""
        try:
            await self._take_over()
            logger.info("took over slot=%d with epoch=%d", self.record.slot, self.record.epoch)
            while True:
                await self._wait_until(self._needs_change)
                if await self._confirm_change():
                    await self._change_segments()
        except LeaseLostError as error:
            logger.warning("slot=%d epoch=%d stands down: %s", self.record.slot, self.record.epoch, error)
        finally:
            self.writers = {}
            self._drop_unused_writers()
            for recovery in self._recoveries.values():
                recovery.cancel()

    def is_spooling(self, stream: Stream) -> bool:
        return stream in self.record.chains and bool(self.record.chains[stream].unlinked)

    def get_saved_tick(self, stream: Stream) -> Tick:
        chain, writer = self.record.chains.get(stream), self.writers.get(stream)
        if writer and writer.state is WriterState.LISTED and not self.is_spooling(stream):
            return writer.durable_tick
        return chain.linked_segment.start_tick if chain else MIN_TICK

    def list_saved_gaps(self, stream: Stream) -> list[Gap]:
        return [] if self.is_spooling(stream) else self._gaps[stream]

    def confirm_losses(self, stream: Stream, saved_tick: Tick) -> None:
        """Forget the losses before `saved_tick`, which the controller has indexed."""
        if gaps := self.list_saved_gaps(stream):
            losses = clip_gaps([gap for gap in gaps if gap.reason.is_loss], saved_tick, MAX_TICK)
            self._gaps[stream] = sorted([*select_skipped(gaps, self._source.get_requestable_tick(stream)), *losses])

    def request_rebalance(self) -> None:
        self._is_rebalance_requested = any(
            writer.segment.replicas
            != self._selector.selections.get(self._get_priority(stream, writer.durable_tick, writer.queue))
            for stream, writer in self.writers.items()
        )
        self._replicator.changed.notify()

    def handle_sync(self, writer: SegmentWriter) -> None:
        if writer.state is WriterState.UNLISTED:
            self._replicator.changed.notify()
        elif chunks := writer.pop_durable_chunks():
            self.unsuccessful_change_count, self._was_cut_off = 0, False
            stream = writer.segment.id.stream
            if gaps := list_chunk_gaps(chunks):
                self._gaps[stream] = merge_gaps([*self._gaps[stream], *gaps])
            self._source.handle_durable_chunks(stream, chunks)

    def handle_stale_epoch(self) -> None:
        self._is_fenced = True
        self._replicator.changed.notify()

    async def _wait_until(self, predicate: Callable[[], object], timeout_s: float | None = None) -> None:
        await self._replicator.changed.wait_until(lambda: self._is_fenced or predicate(), timeout_s)
        if self._is_fenced:
            raise LeaseLostError("storage rejected a write because of its stale epoch")

    async def _take_over(self) -> None:
        chains = [self.record.chains[stream] for stream in self._streams if stream in self.record.chains]
        for segment in [
            item for chain in chains for item in (*chain.unlinked, chain.open_segment) if not item.is_sealed
        ]:
            on_slow_disk = partial(self._record_slow_replica, segment.id)
            recovery = asyncio.create_task(recover_segment(self._replicator, segment, self.record.epoch, on_slow_disk))
            recovery.add_done_callback(self._replicator.changed.notify)
            self._recoveries[segment.id] = recovery

        def is_decided(segment: Segment) -> bool:
            return self._are_recovered([segment]) or self._are_replicas_slow(segment)

        open_segments = [chain.open_segment for chain in chains]
        loop, seal_timeout_s = asyncio.get_running_loop(), self._replicator.get_timing().seal_timeout_s
        seal_deadline = loop.time() + seal_timeout_s
        await self._wait_until(lambda: all(map(is_decided, open_segments)), seal_timeout_s)
        while True:
            await self._wait_until(lambda: self._selector.selection)
            successions = {stream: self._succeed_earlier_owner(stream) for stream in self._streams}
            tail_ends = {writer: writer.end_tick for _, writer in successions.values()}
            self._install_writers(successions)
            if await self._wait_for_replication(tail_ends):
                break

        def has_progress() -> bool:
            is_synced = any(writer.replicated_tick > end_tick for writer, end_tick in tail_ends.items())
            return is_synced or self._are_recovered(open_segments)

        # Listing an empty spool early makes nothing durable, and gives the next owner one more segment to recover.
        await self._wait_until(has_progress, max(0.0, seal_deadline - loop.time()))
        await self._commit_successions(successions)

    def _are_recovered(self, segments: Sequence[Segment]) -> bool:
        return all(segment.is_sealed or self._recoveries[segment.id].done() for segment in segments)

    def _record_slow_replica(self, segment_id: SegmentId, replica: Replica, replicated_tick: Tick) -> None:
        self._slow_replica_ticks.setdefault(segment_id, {})[replica] = replicated_tick
        self._replicator.changed.notify()

    def _are_replicas_slow(self, segment: Segment) -> bool:
        """Return whether every replica works, has not restarted, and waits for its disk to sync the fence."""
        slow_replicas = self._slow_replica_ticks.get(segment.id, {})
        return set(segment.replicas) <= set(slow_replicas) and self._selector.are_usable(segment.replicas)

    def _get_spool_tick(self, segment: Segment) -> Tick:
        """A spool repeats the whole ring, less the ticks that all replicas of `segment` are known to hold."""
        replicated_ticks = self._slow_replica_ticks[segment.id].values() if self._are_replicas_slow(segment) else ()
        return max(segment.start_tick, self._source.get_oldest_tick(), *replicated_ticks)

    def _succeed_earlier_owner(self, stream: Stream) -> Succession:
        chain = self.record.chains.get(stream)
        if chain is None:
            return Succession([], self._create_writer(stream, MIN_TICK, []))
        old = chain.open_segment
        end = self._recoveries[old.id].result() if self._are_recovered([old]) else None
        spool_tick = self._get_spool_tick(old)
        # Only the linking of a spool records a hole as `storage_lost`.
        if end is None or (end.is_declared_lost and end.end_tick < spool_tick):
            return Succession([*chain.unlinked, old], self._create_writer(stream, spool_tick, []))
        if end.gaps and end.gaps[-1].end_tick == end.end_tick:
            self.final_gaps[stream] = end.gaps[-1]
        earlier = [*chain.unlinked, *seal_segment(old, MIN_TICK, end.replicated_tick, end.gaps)]
        return Succession(earlier, self._create_writer(stream, end.replicated_tick, queue_essential(end.tail)))

    def _can_link(self, stream: Stream) -> bool:
        return self.is_spooling(stream) and self._are_recovered(self.record.chains[stream].unlinked)

    def _is_out_of_space(self, writer: SegmentWriter, replicas: tuple[Replica, ...]) -> bool:
        return bool(writer.queue) and writer.queue[0].priority < self._selector.get_min_priority(replicas)

    def _get_priority(self, stream: Stream, durable_tick: Tick, queue: Sequence[QueuedChunk]) -> Priority:
        """Return the priority that the replicas of `stream` must admit next."""
        return min(self._source.get_next_priority(stream, durable_tick), queue[0].priority if queue else Priority.DUMP)

    def _has_better_replicas(self, writer: SegmentWriter) -> bool:
        priority = self._get_priority(writer.segment.id.stream, writer.durable_tick, writer.queue)
        return self._selector.should_replace(writer.segment.replicas, priority)

    def _needs_change(self) -> bool:
        return self._selector.selection is not None and any(
            self._is_rebalance_requested
            or self._has_better_replicas(writer)
            or self._is_out_of_space(writer, writer.segment.replicas)
            or (self._can_link(stream) and self._selector.are_working(self._selector.selection))
            for stream, writer in self.writers.items()
        )

    async def _confirm_change(self) -> bool:
        """A writer that has asked to seal is blocked until etcd answers, so it first checks that etcd will."""
        while not await self._store.check_store():
            self._was_cut_off = True
            if self._is_fenced or not self._needs_change():
                return False

        def is_decided() -> bool:
            are_usable = all(self._selector.are_usable(writer.segment.replicas) for writer in self.writers.values())
            return not (are_usable and self._was_cut_off)

        # If the controller was unreachable too, the fault was probably here, and the replicas will answer again.
        if self._was_cut_off:
            await self._wait_until(is_decided, self._replicator.get_timing().seal_timeout_s)
            self._was_cut_off = False
        return self._needs_change()

    async def _change_segments(self) -> None:
        linked = await self._write_bridges()
        if linked:
            # A bridge's commit also syncs later appends to the spool. Sealing would discard their replies.
            await asyncio.sleep(REPLY_BURST_S)
        if self._selector.selection:
            self._is_rebalance_requested = False
            self.unsuccessful_change_count += any(writer.queue for writer in self.writers.values())
            successions = {stream: self._succeed_own_segment(stream, linked.get(stream)) for stream in self._streams}
            self._install_writers(successions)
            await self._commit_successions(successions)

    def _plan_link(self, stream: Stream) -> LinkPlan:
        chain = self.record.chains[stream]
        ends = {item.id: self._recoveries[item.id].result() for item in chain.unlinked if not item.is_sealed}
        open_gaps = [*self._gaps[stream], *list_chunk_gaps(chunk for chunk, _ in self.writers[stream].queue)]
        return plan_link(chain, ends, open_gaps, partial(self._source.classify_gaps, stream))

    async def _write_bridges(self) -> dict[Stream, list[Segment]]:
        """Return sealed segments that replace the unlinked ones, or nothing if a replica failed meanwhile."""
        plans = {stream: self._plan_link(stream) for stream in filter(self._can_link, self._streams)}
        bridges = {
            self._create_writer(stream, chunks[0].start_tick, queue_essential(chunks)): list_chunk_gaps(chunks)
            for stream, plan in plans.items()
            for chunks in plan.bridges
        }
        is_replicated = await self._wait_for_replication({writer: writer.end_tick for writer in bridges})
        self._drop_unused_writers()
        for writer, gaps in bridges.items():
            segments = plans[writer.segment.id.stream].segments
            segments += seal_segment(writer.segment, MIN_TICK, writer.end_tick, gaps)
            segments.sort(key=lambda segment: segment.start_tick)
        return {stream: plan.segments for stream, plan in plans.items()} if is_replicated else {}

    def _succeed_own_segment(self, stream: Stream, linked: list[Segment] | None) -> Succession:
        old = self.writers[stream]
        old.state = WriterState.SEALING
        linked_tick = linked[-1].end_tick if linked else MIN_TICK
        earlier = list(self.record.chains[stream].unlinked if linked is None else linked)
        earlier += seal_segment(old.segment, linked_tick, old.durable_tick, self._gaps[stream])
        start_tick = max(linked_tick, old.durable_tick)
        # Chunks that no node has space for would block the gap records behind them. The ring still holds their data.
        queue = () if self._is_out_of_space(old, self._selector.selection or ()) else old.queue
        chunks = [
            QueuedChunk(part, priority)
            for chunk, priority in queue
            if (part := clip_chunk(chunk, start_tick, MAX_TICK))
        ]
        return Succession(earlier, self._create_writer(stream, start_tick, chunks))

    def _create_writer(self, stream: Stream, start_tick: Tick, chunks: list[QueuedChunk]) -> SegmentWriter:
        replicas = self._selector.selections[self._get_priority(stream, start_tick, chunks)]
        segment_id = SegmentId(self.record.slot, stream, self.record.epoch, next(self._sequences))
        writer = SegmentWriter(Segment(segment_id, replicas, start_tick), chunks)
        self._replicator.writers[writer] = self
        self._replicator.schedule_flush()
        return writer

    def _install_writers(self, successions: dict[Stream, Succession]) -> None:
        self.writers = {stream: succession.writer for stream, succession in successions.items()}
        self.predecessors = {stream: succession.earlier for stream, succession in successions.items()}
        self._drop_unused_writers()
        self._source.handle_log_change()

    def _drop_unused_writers(self) -> None:
        for writer, observer in list(self._replicator.writers.items()):
            if observer is self and writer not in self.writers.values():
                del self._replicator.writers[writer]

    async def _wait_for_replication(self, end_ticks: dict[SegmentWriter, Tick]) -> bool:
        """Return False if better replicas should be tried instead."""

        def is_replicated() -> bool:
            return all(writer.replicated_tick >= end_tick for writer, end_tick in end_ticks.items())

        def should_retry() -> bool:
            return any(map(self._has_better_replicas, end_ticks))

        await self._wait_until(lambda: is_replicated() or should_retry())
        return is_replicated()

    async def _commit_successions(self, successions: dict[Stream, Succession]) -> None:
        chains = dict(self.record.chains)
        change = ChainChange(self._revision, replace(self.record, chains=chains), [], {})
        for stream, (earlier, writer) in successions.items():
            skipped = chains[stream].skipped if stream in chains else ()
            update = build_chain_update(skipped, earlier, writer.segment, self._source.get_requestable_tick(stream))
            chains[stream], change.losses[stream] = update.chain, update.losses
            change.sealed += update.sealed
        version = await self._store.commit_change(change)
        if version.record != change.record:
            raise LeaseLostError(f"the slot's record has changed, and has epoch={version.record.epoch}")
        self.record, self._revision = version.record, version.revision
        self.has_taken_over = True
        unlinked_ids = [segment.id for chain in chains.values() for segment in chain.unlinked]
        self._recoveries = {key: recovery for key, recovery in self._recoveries.items() if key in unlinked_ids}
        for stream, writer in self.writers.items():
            self._gaps[stream] = []
            writer.state = WriterState.LISTED
            self.handle_sync(writer)
        self._source.handle_log_change()
