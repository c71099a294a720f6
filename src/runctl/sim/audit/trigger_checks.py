"""Checks the trigger streams, whose bytes are no function of the tick.

Where the disks are, each cut is compared with the raw stream's generator. The merge then compares the list of each
file's entries with the front-end's ledger, which shows an entry that is missing, added or moved.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from runctl.model.blocks import LogId, LogRange
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Fragment, iterate_fragments
from runctl.model.decisions import Cut, Decision, decode_cut, decode_decision
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick
from runctl.sim.audit.content import ContentRange
from runctl.sim.audit.report import Violation, ViolationKind, build_violation
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import Ledger

# The tick and the checksum of an entry.
EntryDigest = tuple[Tick, int]


def is_entry_valid(log: LogId, entry: Fragment, raw_generator: StreamGenerator | None) -> bool:
    """Return whether `entry` is within its decision's ticks and, if it is a cut, has the raw stream's fragments."""
    if entry.end_tick != entry.start_tick + 1 or compute_crc32c(entry.payload) != entry.crc32c:
        return False
    try:
        value = decode_cut(entry.payload) if log[1] is Stream.TRIGGERED else decode_decision(entry.payload)
    except ValueError:
        return False
    decision = value.decision if isinstance(value, Cut) else value
    if isinstance(decision, Decision) and not decision.tick <= entry.start_tick < decision.deadline_tick:
        return False
    return not isinstance(value, Cut) or (log[0] in value.decision.slot_ids and _is_cut_valid(value, raw_generator))


def _is_cut_valid(cut: Cut, generator: StreamGenerator | None) -> bool:
    for part in cut.parts:
        if part.end_tick <= cut.decision.start_tick or part.start_tick >= cut.decision.end_tick:
            return False
        if isinstance(part, Fragment):
            chunk = generator.build_chunk(part.start_tick, part.start_tick + 1, 1) if generator else None
            if chunk is None or next(iterate_fragments(chunk)) != part:
                return False
    return True


def index_ledger_entries(ledgers: Iterable[Ledger]) -> dict[LogId, list[EntryDigest]]:
    """Return each log's entries in order. All slots of a front-end share the list of `decisions`."""
    entries: dict[LogId, list[EntryDigest]] = {}
    for ledger in ledgers:
        grouped: defaultdict[tuple[SlotId, int], list[EntryDigest]] = defaultdict(list)
        records = {entry for session in ledger.sessions for entry in session.trigger_entries}
        for slot, stream_code, tick, checksum, _ in sorted(records):
            grouped[slot, stream_code].append((tick, checksum))
        for slot in {traffic.slot for traffic in ledger.plan.streams}:
            entries[slot, Stream.TRIGGERED] = grouped[slot, Stream.TRIGGERED.code]
            entries[slot, Stream.DECISIONS] = grouped[SlotId(0), Stream.DECISIONS.code]
    return entries


def check_file_entries(
    name: str,
    log: LogId,
    content: Iterable[ContentRange],
    stored: Iterable[EntryDigest],
    produced: Mapping[LogId, list[EntryDigest]],
) -> Iterator[Violation]:
    """`content` and `stored` are what the file `name` has of `log`."""
    entries, expected = produced.get(log, []), set[EntryDigest]()
    for part in content:
        if part.gap_reason is None:
            expected.update(entries[bisect_left(entries, (part.start_tick,)) : bisect_left(entries, (part.end_tick,))])
    for tick, _ in sorted(expected.symmetric_difference(stored)):
        cause = f"{name} differs from the front-end's ledger in whether it has this entry"
        yield build_violation(ViolationKind.ALTERED, LogRange(*log, tick, Tick(tick + 1)), cause)
