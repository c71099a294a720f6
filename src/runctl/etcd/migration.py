"""The one-time migration of the store from format version 1, which listed segments in chains.

The migration only forgets them: each slot gets the record that it would get after a rollback, and the log reconciler
rebuilds its untrimmed logs from the storage nodes. A slot's old record is deleted in the transaction that writes the
new one, so a controller that crashes leaves the remaining slots to its successor.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import msgspec

from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.keys import LIVE_PREFIX, LOSSES, SLOTS, TRIMS, Table
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import (
    ABSENT_REVISION,
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Entry,
    Outcome,
    StoreUnavailableError,
    Transaction,
    compute_prefix_end,
)
from runctl.model.gaps import Gap, intersect_gaps, list_skipped_ranges, remove_overlaps, subtract_gaps
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.leases import LogState, SlotRecord, build_recovered_record
from runctl.model.spec import ClusterSpec

logger = logging.getLogger(__name__)

# A third log of each slot, which applied where the dump stream had `not_requested` records.
BACKFILL = "backfill"
KEYS_PER_TRANSACTION = 300


class OldChain(msgspec.Struct):
    skipped: list[Gap] = []


class OldSlotRecord(msgspec.Struct):
    slot: SlotId
    epoch: Epoch
    chains: dict[str, OldChain] = {}


OLD_SLOTS = Table(LIVE_PREFIX + "slots/", OldSlotRecord)
OLD_SEGMENTS = Table(LIVE_PREFIX + "segments/", msgspec.Raw)
OLD_SKIPPED = Table(LIVE_PREFIX + "skipped/", list[Gap])
_OLD_TABLES: tuple[Table[Any], ...] = (OLD_SLOTS, OLD_SEGMENTS)
# The tables whose keys begin with a slot.
_SLOT_PREFIXES = (OLD_SLOTS.prefix, OLD_SKIPPED.prefix, LOSSES.prefix, TRIMS.prefix)


def is_obsolete_key(key: str) -> bool:
    is_backfill = key.startswith(_SLOT_PREFIXES) and BACKFILL in key.split("/")
    return is_backfill or key.startswith((OLD_SLOTS.prefix, OLD_SEGMENTS.prefix, OLD_SKIPPED.prefix))


async def migrate_store(mirror: Mirror, spec: ClusterSpec) -> None:
    """Return once `mirror` has no key of version 1."""
    while any(mirror.get_view(table).values for table in _OLD_TABLES):
        logger.info("migrating the store to format_version=%d", FORMAT_VERSION)
        with contextlib.suppress(StoreUnavailableError):
            # No controller's mirror has the losses of all slots.
            entries, _ = await mirror.store.get_range(
                LIVE_PREFIX, compute_prefix_end(LIVE_PREFIX), timeout_s=LIST_TIMEOUT_S
            )
            for transaction in plan_migration(entries, spec):
                if (await mirror.commit(transaction)).outcome is not Outcome.APPLIED:
                    break
        await asyncio.sleep(STORE_RETRY_INTERVAL_S)
        # Other controllers migrate too, and no watch brings the records that they have written.
        mirror.request_listing()
        await mirror.changed.wait_until(lambda: mirror.is_complete)


def plan_migration(entries: list[Entry], spec: ClusterSpec) -> list[Transaction]:
    revisions = {entry.key: entry.revision for entry in entries}
    values = {entry.key: entry.value for entry in entries if entry.value is not None}
    changes = [_convert_slot(old, slot_values, spec) for old, slot_values in _group_by_slot(values)]
    changes += [{key: None} for key in values if key.startswith(OLD_SEGMENTS.prefix)]
    batches: list[dict[str, bytes | None]] = []
    for change in changes:
        if not batches or len(batches[-1]) >= KEYS_PER_TRANSACTION:
            batches.append({})
        batches[-1] |= change
    return [
        Transaction(
            {key: revisions.get(key, ABSENT_REVISION) for key in batch},
            {FORMAT.prefix: FORMAT.encode(FORMAT_VERSION)} | {key: value for key, value in batch.items() if value},
            [key for key, value in batch.items() if value is None],
        )
        for batch in batches
    ]


def migrate_backup(texts: Mapping[str, str]) -> dict[str, str]:
    """Return the values of a backup without the keys of version 1. Raise ValueError for an invalid one."""
    migrated = {key: text for key, text in texts.items() if not is_obsolete_key(key)}
    for old, values in _group_by_slot({key: text.encode() for key, text in texts.items()}):
        migrated |= {key: value.decode() for key, value in _convert_backfill_losses(old, values).items()}
    return migrated


def _group_by_slot(values: Mapping[str, bytes]) -> list[tuple[OldSlotRecord, dict[str, bytes]]]:
    groups: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
    records = [OLD_SLOTS.decode(value) for key, value in values.items() if key.startswith(OLD_SLOTS.prefix)]
    if records:
        for key, value in values.items():
            if key.startswith(_SLOT_PREFIXES):
                groups[int(key.removeprefix(LIVE_PREFIX).split("/")[1])][key] = value
    return [(record, groups[record.slot]) for record in records]


def _convert_slot(old: OldSlotRecord, values: Mapping[str, bytes], spec: ClusterSpec) -> dict[str, bytes | None]:
    """Return the new value of each key that changes, or None to delete it."""
    logs = {
        stream: LogState(final_tick=TRIMS.decode(values.get(TRIMS.build_key(old.slot, stream), b"0")))
        for stream in Stream
        if stream in old.chains
    }
    record = build_recovered_record(SlotRecord(old.slot, version=1, last_epoch=old.epoch, logs=logs), spec)
    return {
        **dict.fromkeys(filter(is_obsolete_key, values)),
        **_convert_backfill_losses(old, values),
        SLOTS.build_key(old.slot): SLOTS.encode(record),
    }


def _convert_backfill_losses(old: OldSlotRecord, values: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the puts for the backfill log's losses that the dump stream is known to have skipped.

    Elsewhere the dump stream may have data. Where it has none, the log reconciler finds the hole and records the loss.
    """

    def list_losses(stream: str) -> list[Gap]:
        prefix = LOSSES.build_key(old.slot, stream)
        return remove_overlaps([LOSSES.decode(value) for key, value in values.items() if key.startswith(prefix)])

    stream = Stream.RAW if Stream.RAW in old.chains else Stream.REDUCED
    skipped = OLD_SKIPPED.decode(values.get(OLD_SKIPPED.build_key(old.slot, stream), b"[]"))
    skipped += old.chains.get(stream, OldChain()).skipped
    losses = subtract_gaps(intersect_gaps(list_losses(BACKFILL), list_skipped_ranges(skipped)), list_losses(stream))
    return {LOSSES.build_key(old.slot, stream, loss.start_tick): LOSSES.encode(loss) for loss in losses}
