import asyncio
from pathlib import Path

import pytest

from runctl.etcd import migration
from runctl.etcd.backup import decode_backup
from runctl.etcd.format import FORMAT
from runctl.etcd.keys import LIVE_PREFIX, LOSSES, SLOTS, SPEC, TRIMS
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Transaction, build_prefix_range
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from tests.support.memory_store import MemoryStore

SAMPLE = decode_backup((Path(__file__).parent / "samples" / "backup_v1.json.gz").read_bytes(), "the sample").values
VALUES = SAMPLE | {
    migration.OLD_SKIPPED.build_key(30, "raw"): '[[0, 50, "not_requested"]]',
    migration.OLD_SLOTS.build_key(30): '{"slot": 30, "epoch": 7, "chains": {"raw": {}, "backfill": {}}}',
    LOSSES.build_key(30, "raw", 10): '[10, 20, "alert_late"]',
    LOSSES.build_key(30, "backfill", 10): '[10, 80, "ring_overrun"]',
    TRIMS.build_key(30, "raw"): "5",
    TRIMS.build_key(30, "backfill"): "4",
}
EXPECTED_LOSSES = [Gap(10, 20, GapReason.ALERT_LATE), Gap(20, 50, GapReason.RING_OVERRUN)]
CLUSTER_SPEC = SPEC.decode(SAMPLE[SPEC.prefix])


def list_losses(values):
    return sorted(LOSSES.decode(value) for key, value in values.items() if key.startswith(LOSSES.build_key(30)))


def migrate_values(applied_count=0, lost_reply_count=0, controller_count=1):
    """An earlier controller has crashed after `applied_count` transactions."""
    store = MemoryStore()
    store.apply_transaction(Transaction({}, {key: value.encode() for key, value in VALUES.items()}))
    for transaction in migration.plan_migration(list(store.entries.values()), CLUSTER_SPEC)[:applied_count]:
        store.apply_transaction(transaction)
    store.lost_reply_count = lost_reply_count

    async def run_controller():
        mirror = Mirror(store, build_prefix_range(LIVE_PREFIX))
        task = asyncio.create_task(mirror.run())
        await mirror.wait_for_revision(1)
        await migration.migrate_store(mirror, CLUSTER_SPEC)
        task.cancel()

    async def run_controllers():
        await asyncio.gather(*(run_controller() for _ in range(controller_count)))

    asyncio.run(run_controllers())
    return {key: entry.value for key, entry in store.entries.items()}


def test_slot_is_rebuilt_from_its_trimmed_tick_on_all_storage_nodes():
    values = migrate_values()
    record = SLOTS.decode(values[SLOTS.build_key(30)])
    [lease] = record.leases
    assert (lease.role, lease.writer) == (WriterRole.RETIRED, None)
    assert lease.epoch == record.last_epoch > 7
    assert [replica.node for replica in lease.nodeset] == [
        node.name for node in CLUSTER_SPEC.list_nodes(NodeKind.STORAGE)
    ]
    assert {stream: state.final_tick for stream, state in record.logs.items()} == {Stream.RAW: 5}
    assert FORMAT.decode(values.pop(FORMAT.prefix)) == 3
    assert not any(map(migration.is_obsolete_key, values))
    kept_keys = [key for key in VALUES if not migration.is_obsolete_key(key) and key != FORMAT.prefix]
    assert [values[key].decode() for key in kept_keys] == [VALUES[key] for key in kept_keys]


def test_backfill_loss_is_kept_only_where_the_dump_stream_was_skipped():
    assert list_losses(migrate_values()) == list_losses(migration.migrate_backup(VALUES)) == EXPECTED_LOSSES


@pytest.mark.parametrize(
    "options", [{"applied_count": 1}, {"applied_count": 26}, {"lost_reply_count": 3}, {"controller_count": 2}]
)
def test_interrupted_or_concurrent_migration_has_the_same_result(monkeypatch, options):
    expected = migrate_values()
    monkeypatch.setattr(migration, "KEYS_PER_TRANSACTION", 1)
    assert migrate_values(**options) == expected
