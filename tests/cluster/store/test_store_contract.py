"""What every `Store` must do. The tests run against etcd and against the in-memory store of the other tests."""

import asyncio
import random
import secrets
from contextlib import aclosing, nullcontext

import pytest

from runctl.etcd.client import PAGE_KEY_COUNT
from runctl.etcd.keys import Table
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import (
    ABSENT_REVISION,
    MAX_OPERATION_COUNT,
    MAX_TRANSACTION_BYTES,
    Entry,
    Outcome,
    Transaction,
    build_prefix_range,
    compute_prefix_end,
)
from tests.support.etcd_cluster import WAIT_TIMEOUT_S, EtcdCluster, put_value, read_value
from tests.support.memory_store import MemoryStore


@pytest.fixture(scope="module", params=["etcd", "memory"])
def open_any_store(request, tmp_path_factory):
    if request.param == "memory":
        yield lambda: nullcontext(MemoryStore())
        return
    with EtcdCluster(tmp_path_factory.mktemp("etcd"), member_count=1) as etcd:
        etcd.start_members(*etcd.servers)
        asyncio.run(etcd.wait_for_voters())
        yield etcd.open_store


@pytest.fixture
def run_scenario(open_any_store):
    async def run_with_store(scenario):
        async with open_any_store() as store:
            await scenario(store, f"/{secrets.token_hex(4)}/")

    return lambda scenario: asyncio.run(run_with_store(scenario))


def test_commit_applies_only_at_the_expected_revisions(run_scenario):
    @run_scenario
    async def check_commits(store, prefix):
        first_key, second_key = prefix + "größe", prefix + "other"
        revision = await put_value(store, first_key, b"")
        compares = {first_key: ABSENT_REVISION, second_key: ABSENT_REVISION}
        refused = await store.commit(Transaction(compares, {second_key: b"x"}), WAIT_TIMEOUT_S)
        assert refused.outcome is Outcome.REFUSED
        assert list(refused.current) == [Entry(first_key, b"", revision), Entry(second_key, None, ABSENT_REVISION)]
        applied = await store.commit(
            Transaction({first_key: revision}, {second_key: b"\xff"}, [first_key]), WAIT_TIMEOUT_S
        )
        entries, _ = await store.get_keys([first_key, second_key], WAIT_TIMEOUT_S)
        assert entries == [Entry(first_key, None, ABSENT_REVISION), Entry(second_key, b"\xff", applied.revision)]


def test_one_of_several_identical_commits_is_applied(run_scenario):
    @run_scenario
    async def check_race(store, prefix):
        transaction = Transaction({prefix: ABSENT_REVISION}, {prefix: b"same"})
        results = await asyncio.gather(*(store.commit(transaction, WAIT_TIMEOUT_S) for _ in range(20)))
        assert sorted(result.outcome for result in results) == [Outcome.APPLIED] + 19 * [Outcome.REFUSED]


def test_range_has_order_and_limit_and_one_revision_across_pages(run_scenario):
    @run_scenario
    async def check_ranges(store, prefix):
        keys = [f"{prefix}{index:05d}" for index in range(MAX_OPERATION_COUNT)]
        result = await store.commit(Transaction(dict.fromkeys(keys, 0), dict.fromkeys(keys, b"0")), WAIT_TIMEOUT_S)

        async def list_entries(**options):
            return (
                await store.get_range(prefix, compute_prefix_end(prefix), timeout_s=WAIT_TIMEOUT_S, **options)
            ).entries

        for limit in (0, 3, PAGE_KEY_COUNT, PAGE_KEY_COUNT + 1):
            assert [entry.key for entry in await list_entries(limit=limit)] == keys[: limit or None]
            assert [entry.key for entry in await list_entries(limit=limit, descending=True)] == keys[::-1][
                : limit or None
            ]
        assert [entry.key for entry in (await store.get_keys(keys, WAIT_TIMEOUT_S)).entries if entry.value] == keys

        listing = asyncio.create_task(list_entries())
        while not listing.done():
            change = Transaction({keys[0]: result.revision}, {keys[0]: b"1", keys[-1]: b"1"})
            result = await store.commit(change, WAIT_TIMEOUT_S)
        assert listing.result()[0].revision == listing.result()[-1].revision


def test_watch_yields_whole_transactions_after_the_revision(run_scenario):
    @run_scenario
    async def check_watch(store, prefix):
        revision = await put_value(store, prefix + "old", b"1")
        puts = {f"{prefix}{index}": random.randbytes(1000) for index in range(3000)}
        result = await store.commit(Transaction({prefix + "old": revision}, puts, [prefix + "old"]), WAIT_TIMEOUT_S)
        async with aclosing(store.watch_range(build_prefix_range(prefix), revision)) as batches:
            batch = await anext(batches)
            assert batch.revision == result.revision
            assert {entry.key: entry.value for entry in batch.entries} == puts | {prefix + "old": None}
            await put_value(store, "/outside", b"2")
            revision = await put_value(store, prefix + "new", b"3")
            assert await anext(batches) == ([Entry(prefix + "new", b"3", revision)], revision)


def test_largest_values_can_be_read_and_mirrored(run_scenario):
    @run_scenario
    async def check_reads(store, prefix):
        table, mirror = Table(prefix, str), Mirror(store, build_prefix_range(prefix))
        mirror_task = asyncio.create_task(mirror.run())
        assert await mirror.changed.wait_until(lambda: mirror.revision, WAIT_TIMEOUT_S)
        value_sizes = (MAX_TRANSACTION_BYTES - 200, 1)
        puts = {table.build_key(index): table.encode("x" * size) for index, size in enumerate(value_sizes)}
        result = await store.commit(Transaction(dict.fromkeys(puts, 0), puts), WAIT_TIMEOUT_S)
        refused = await store.commit(Transaction(dict.fromkeys(puts, 0), deletes=list(puts)), WAIT_TIMEOUT_S)
        listing = await store.get_range(prefix, table.prefix_end, limit=2, descending=True, timeout_s=WAIT_TIMEOUT_S)
        assert refused.current == listing.entries[::-1] == [Entry(*item, result.revision) for item in puts.items()]
        assert await mirror.changed.wait_until(lambda: len(mirror.get_view(table).values) == 2, WAIT_TIMEOUT_S)
        mirror_task.cancel()


@pytest.mark.parametrize(
    ("build_transaction", "message"),
    [
        (lambda: Transaction({}, deletes=[str(index) for index in range(MAX_OPERATION_COUNT + 1)]), "operations"),
        (lambda: Transaction({}, {"key": bytes(MAX_TRANSACTION_BYTES)}), "transaction has .* bytes"),
        (lambda: Transaction({}, {"key": b""}, ["key"]), "both puts and deletes"),
    ],
)
def test_invalid_transaction_is_rejected(run_scenario, build_transaction, message):
    @run_scenario
    async def check_rejection(store, prefix):
        with pytest.raises(ValueError, match=message):
            await store.commit(build_transaction())
        assert await read_value(store, "key") is None


def test_changes_have_the_later_writes_and_the_count_of_all_keys(run_scenario):
    @run_scenario
    async def check_changes(store, prefix):
        keys = [f"{prefix}{index:05d}" for index in range(PAGE_KEY_COUNT + 5)]
        first = await store.commit(Transaction({}, dict.fromkeys(keys, b"old")), WAIT_TIMEOUT_S)
        second = await store.commit(Transaction({}, {keys[-1]: b"new"}, [keys[0]]), WAIT_TIMEOUT_S)
        changes = await store.get_changes(build_prefix_range(prefix), first.revision, WAIT_TIMEOUT_S)
        assert changes[:2] == ([Entry(keys[-1], b"new", second.revision)], len(keys) - 1)
        later = await store.get_changes(build_prefix_range(prefix), changes.revision, WAIT_TIMEOUT_S)
        assert later[:2] == ([], len(keys) - 1)
