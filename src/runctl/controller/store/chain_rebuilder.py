"""Turns the inventories of fenced storage nodes into the transactions that replace the slots' records."""

from collections import defaultdict
from collections.abc import Mapping

from runctl.controller.batching import merge_transactions
from runctl.controller.context import ActiveContext
from runctl.controller.store.witness import WitnessState
from runctl.etcd.keys import LOSSES, SEGMENTS, SLOTS, TRIMS, build_segment_key, parse_log_key
from runctl.etcd.store import Transaction
from runctl.log.chain import select_skipped
from runctl.log.rebuild import StoredCopy, rebuild_log
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord
from runctl.model.gaps import Gap, intersect_gaps, list_skipped_ranges
from runctl.model.identifiers import Epoch, Incarnation, SlotId, Stream
from runctl.model.segments import Chain, Replica, Segment, SegmentId, SlotRecord
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.protocol.storage import Inventory
from runctl.runs.coverage import compute_coverage, compute_gaps, list_overruns

# No node has this boot ID, so only the longest of all replicas proves where a segment ends (S5).
UNKNOWN_BOOT_ID = Incarnation(0)


class ChainRebuilder:
    def __init__(self, context: ActiveContext, inventories: Mapping[str, Inventory], seen: WitnessState) -> None:
        self._context = context
        self._seen_segments = seen.segments
        control = context.control
        self._settled_records: list[CaptureRecord] = [
            *(run for run in seen.runs.values() if run.number not in control.runs and run.stop_tick != MAX_TICK),
            *(dump for dump in seen.dumps.values() if dump.number not in control.dumps),
        ]
        # The `not_requested` records of each log that has been rebuilt.
        self._skipped: dict[LogId, list[Gap]] = {}
        self._replicas = [Replica(node, inventory.boot_id) for node, inventory in inventories.items()]
        self._copies: defaultdict[LogId, list[StoredCopy]] = defaultdict(list)
        self._trimmed_ticks: defaultdict[LogId, list[Tick]] = defaultdict(list)
        self._seen_losses: defaultdict[LogId, list[Gap]] = defaultdict(list)
        for replica, inventory in zip(self._replicas, inventories.values(), strict=True):
            for copy in inventory.segments:
                self._copies[copy.segment_id.slot, copy.segment_id.stream].append((replica, copy))
            for trim in inventory.trims:
                self._trimmed_ticks[trim.slot, trim.stream].append(trim.tick)
        for key, loss in seen.losses.items():
            self._seen_losses[parse_log_key(LOSSES, key)].append(loss)

    def build_transaction(self, slot: SlotId, epoch: Epoch) -> Transaction:
        """Leave `slot` unowned in `epoch`, with all that storage holds in its chains."""
        old_record = self._context.slot_records.get(slot)
        chains = dict(old_record.chains) if old_record else {}
        transactions = []
        # The late requests of the dump stream depend on the backfill log.
        for stream in sorted(Stream, key=lambda item: item is not Stream.BACKFILL):
            if stream in chains or (slot, stream) in self._copies:
                chains[stream], transaction = self._rebuild_chain(SegmentId(slot, stream, epoch, 0), chains.get(stream))
                transactions.append(transaction)
        key, record = SLOTS.build_key(slot), SlotRecord(slot, epoch, None, chains=chains)
        transactions.append(Transaction({key: self._context.slots.get_revision(slot)}, {key: SLOTS.encode(record)}))
        return merge_transactions(transactions)

    def _rebuild_chain(self, open_id: SegmentId, old_chain: Chain | None) -> tuple[Chain, Transaction]:
        """The sealed segments before `old_chain` are final, so only the ticks after them are rebuilt."""
        context, log = self._context, (open_id.slot, open_id.stream)
        trimmed_tick = max([context.get_trimmed_tick(*log), *self._trimmed_ticks[log]])
        start_tick = max(trimmed_tick, old_chain.linked_segment.start_tick if old_chain else MIN_TICK)
        seen_segments = self._list_seen_segments(log, start_tick)
        known_losses = [*self._seen_losses[log], *context.losses.list_losses(*log)]
        segments, gaps, end_tick = rebuild_log(
            self._copies[log], start_tick, seen_segments, known_losses, context.segments.list_values(*log)
        )
        if len(segments) > len(seen_segments):
            # The next owner recovers the last segment as in any takeover, which replicates its tail (S2).
            last = segments.pop()
            replicas = tuple(Replica(node, UNKNOWN_BOOT_ID) for node in last.list_nodes())
            open_segment = Segment(last.id, replicas, last.start_tick)
        else:
            # Nobody writes this segment. Any one of its nodes proves to the next owner that it is empty.
            open_segment = Segment(open_id, self._select_replicas(), end_tick)
        puts = {build_segment_key(segment): SEGMENTS.encode(segment) for segment in segments}
        if trimmed_tick:
            puts[TRIMS.build_key(*log)] = TRIMS.encode(trimmed_tick)
        self._skipped[log] = [
            *(old_chain.skipped if old_chain else ()),
            *(gap for gap in gaps if not gap.reason.is_loss),
        ]
        losses = [
            *self._seen_losses[log],
            *(gap for gap in gaps if gap.reason.is_loss),
            *self._list_late_requests(log, trimmed_tick),
        ]
        losses += list_overruns([*self._settled_records, *context.control.list_records()], context.spec, log, losses)
        # The next owner drops those that no window can request.
        skipped = select_skipped(self._skipped[log], MIN_TICK)
        chain = Chain(open_segment, (), tuple(skipped), min(old_chain.saved_tick, end_tick) if old_chain else MIN_TICK)
        return chain, merge_transactions([Transaction({}, puts), context.losses.build_insertion(*log, losses)])

    def _list_seen_segments(self, log: LogId, start_tick: Tick) -> list[Segment]:
        segments = []
        while segment := self._seen_segments.get(SEGMENTS.build_key(*log, start_tick)):
            segments.append(segment)
            start_tick = segment.end_tick
        return segments

    def _list_late_requests(self, log: LogId, trimmed_tick: Tick) -> list[Gap]:
        """Return the `not_requested` ticks that a known run or dump requests, and that have no backfill."""
        slot, stream = log
        spec, skipped = self._context.spec.slots_by_id.get(slot), self._skipped[log]
        if spec is None or stream is Stream.BACKFILL:
            return []
        records = [record for record in self._settled_records if record.stop_tick > trimmed_tick]
        if stream is spec.dump_stream:
            skipped = intersect_gaps(skipped, list_skipped_ranges(self._skipped.get((slot, Stream.BACKFILL), [])))
        else:
            records += self._context.control.list_records()
        coverages = filter(None, (compute_coverage(record, slot).get(stream) for record in records))
        return [gap for coverage in coverages for gap in compute_gaps(coverage, (), skipped, MAX_TICK, MAX_TICK)]

    def _select_replicas(self) -> tuple[Replica, ...]:
        spec = self._context.spec
        replicas_by_rack = {spec.nodes_by_name[replica.node].server.rack: replica for replica in self._replicas}
        return tuple(replicas_by_rack.values())[: spec.replica_count]
