"""The key schema: typed tables of JSON values.

Controllers hold the keys under LIVE_PREFIX in memory, except those of slots that are not theirs.
Keys under HISTORY_PREFIX are read on demand.
"""

import secrets
from typing import Generic, TypeVar

import msgspec

from runctl.etcd.extent_pages import ExtentPage, decode_page, encode_page
from runctl.etcd.store import KeyRange, compute_prefix_end
from runctl.model.archive import ArchiveLoss
from runctl.model.directives import Directives
from runctl.model.events import Event
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Incarnation, SlotId, Stream
from runctl.model.leases import SlotRecord
from runctl.model.loans import Loans
from runctl.model.slot_ranges import SlotRanges
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick

ROOT_PREFIX = "/runctl/"
LIVE_PREFIX = ROOT_PREFIX + "live/"
# The small part of the live keys that the API mirrors too.
STATE_PREFIX = LIVE_PREFIX + "state/"
HISTORY_PREFIX = ROOT_PREFIX + "history/"

ValueT = TypeVar("ValueT")


class Table(Generic[ValueT]):
    """The keys under one prefix. A table with a single record uses `build_key()` with no parts."""

    def __init__(self, prefix: str, value_type: type[ValueT]) -> None:
        self.prefix = prefix
        self.prefix_end = compute_prefix_end(prefix)
        self._decoder = msgspec.json.Decoder(value_type)

    def build_key(self, *parts: str | int) -> str:
        """Integers are padded, so that key order is numeric order."""
        return self.prefix + "/".join([f"{part:019d}" if isinstance(part, int) else part for part in parts])

    def split_key(self, key: str) -> list[str]:
        return key.removeprefix(self.prefix).split("/")

    def encode(self, value: ValueT) -> bytes:
        return msgspec.json.encode(value)

    def decode(self, data: bytes) -> ValueT:
        return self._decoder.decode(data)


class ExtentTable(Table[ExtentPage]):
    def encode(self, value: ExtentPage) -> bytes:
        return encode_page(value)

    def decode(self, data: bytes) -> ExtentPage:
        return decode_page(data)


class TermRecord(msgspec.Struct, frozen=True):
    term: int
    node: str
    incarnation: Incarnation


# Of the run controllers, and of each cell's controllers.
TERM = Table(STATE_PREFIX + "term", TermRecord)
CELL_TERMS = Table(STATE_PREFIX + "cell_terms/", TermRecord)
# The evidence that the store is older than the cluster. A cell's controller writes RECOVERY, and the run controller
# replaces it with one CELL_RECOVERIES key per cell, which that cell deletes when it has recovered its slots.
RECOVERY = Table(STATE_PREFIX + "recovery", str)
CELL_RECOVERIES = Table(STATE_PREFIX + "cell_recoveries/", str)
SPEC = Table(STATE_PREFIX + "spec", ClusterSpec)
DIRECTIVES = Table(STATE_PREFIX + "directives", Directives)
LOANS = Table(LIVE_PREFIX + "loans", Loans)
# Keyed by slot.
SLOTS = Table(LIVE_PREFIX + "leases/", SlotRecord)
# Pages of committed extents and the loss index, both keyed by slot, stream and start tick.
EXTENTS = ExtentTable(LIVE_PREFIX + "extents/", ExtentPage)
LOSSES = Table(LIVE_PREFIX + "losses/", Gap)
# Keyed by the name of the archive file.
ARCHIVE_LOSSES = Table(LIVE_PREFIX + "archive_losses/", ArchiveLoss)
# Keyed by slot and stream: the tick before which the log is archived. It only rises, and never passes the final tick.
TRIMS = Table(LIVE_PREFIX + "trims/", Tick)
# Keyed by microseconds since the Unix epoch and a random suffix.
EVENTS = Table(HISTORY_PREFIX + "events/", Event)
# Keyed by "run" or "dump", and the number: the most ticks that a scrape has seen it lose for each reason.
LOSS_PEAKS = Table(HISTORY_PREFIX + "loss-peaks/", dict[GapReason, int])
# Keyed by cell and kind: what the next controller logs if this one never writes its summary of several commits.
PENDING_EVENTS = Table(LIVE_PREFIX + "pending_events/", Event)


# The live keys in key order are the run controller's own, then EXTENTS and SLOTS, then those that all watch.
# Nearly all writes go to EXTENTS and SLOTS, which nobody watches.
RUN_CONTROLLER_KEYS = KeyRange(LIVE_PREFIX, EXTENTS.prefix)
SHARED_KEYS = KeyRange(SLOTS.prefix_end, compute_prefix_end(LIVE_PREFIX))


def list_slot_key_ranges(excluded_slots: SlotRanges) -> list[KeyRange]:
    """Return the ranges of EXTENTS and SLOTS that hold all slots but the sorted `excluded_slots`."""
    key_ranges = []
    for table in (EXTENTS, SLOTS):
        start_keys = [table.prefix, *(table.build_key(last + 1) for _, last in excluded_slots)]
        end_keys = [*(table.build_key(first) for first, _ in excluded_slots), table.prefix_end]
        key_ranges += list(map(KeyRange, start_keys, end_keys))
    return key_ranges


def build_event_key(event: Event) -> str:
    return EVENTS.build_key(int(event.time * 1e6), secrets.token_hex(4))


def build_loss_key(log: tuple[SlotId, Stream], loss: Gap) -> str:
    """A loss of a whole range can start at the same tick as a total."""
    return LOSSES.build_key(*log, loss.start_tick, *(["total"] if loss.lost_ticks else []))


def find_key_slot(key: str) -> SlotId | None:
    """Return the slot of a key that only the controller of that slot's cell reads, or None for any other key."""
    if key.startswith((SLOTS.prefix, EXTENTS.prefix, LOSSES.prefix)):
        return SlotId(int(key.removeprefix(LIVE_PREFIX).split("/", 2)[1]))
    return None


def parse_log_key(table: Table[ValueT], key: str) -> tuple[SlotId, Stream]:
    """Return the slot and stream with which `key` starts."""
    slot, stream, *_ = table.split_key(key)
    return SlotId(int(slot)), Stream(stream)
