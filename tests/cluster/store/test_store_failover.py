"""The etcd client while members are frozen, killed or slow."""

import asyncio
import signal
import ssl
from contextlib import aclosing

import aiohttp
import pytest

from runctl.etcd.addresses import get_client_url, get_peer_url
from runctl.etcd.client import RESEND_INTERVAL_S
from runctl.etcd.format import FORMAT, FORMAT_VERSION
from runctl.etcd.rpc import Response, RpcError
from runctl.etcd.store import ABSENT_REVISION, Outcome, StoreUnavailableError, Transaction, build_prefix_range
from runctl.model.formats import UnsupportedFormatError
from runctl.node.credentials import API_IDENTITY_FILE, CA_BUNDLE_FILE, ETCD_IDENTITY_FILE, generate_credentials
from tests.support.etcd_cluster import WAIT_TIMEOUT_S, poll_until, put_value, read_value, run_with_store

CREATE_KEY = Transaction({"/key": ABSENT_REVISION}, {"/key": b"created"})


def intercept_commits(store, interceptor):
    """Pass each commit attempt to `interceptor`, as a function that sends it. Return a function that undoes this."""
    call = store.rpc.call

    async def call_with_interceptor(url, method, request, *arguments):
        def send_request():
            return call(url, method, request, *arguments)

        return await (interceptor(send_request) if "compare" in request else send_request())

    store.rpc.call = call_with_interceptor
    return lambda: delattr(store.rpc, "call")


def test_counter_and_watch_stay_exact_while_leaders_are_frozen_and_killed(etcd):
    @run_with_store(etcd)
    async def check_counter(store):
        first_revision = await put_value(store, "/counter", b"0")
        applied_revisions, watched = [], []
        stopped = asyncio.Event()

        async def increment_counter():
            while not stopped.is_set():
                [entry], _ = await store.get_keys(["/counter"], WAIT_TIMEOUT_S)
                transaction = Transaction({entry.key: entry.revision}, {entry.key: b"%d" % (int(entry.value) + 1)})
                result = await store.commit(transaction, WAIT_TIMEOUT_S)
                assert result.outcome is not Outcome.UNKNOWN
                if result.outcome is Outcome.APPLIED:
                    applied_revisions.append(result.revision)

        async def watch_counter():
            while True:
                try:
                    async for batch in store.watch_range(
                        build_prefix_range("/counter"), watched[-1].revision if watched else first_revision
                    ):
                        watched.extend(batch.entries)
                except StoreUnavailableError:
                    continue

        async def wait_for_progress():
            expected_count = len(applied_revisions) + 10
            await poll_until(lambda: len(watched) >= expected_count)

        async with asyncio.TaskGroup() as group:
            writers = [group.create_task(increment_counter()) for _ in range(4)]
            watcher = group.create_task(watch_counter())
            for _ in range(4):
                leader = await poll_until(store.get_leader_server)
                etcd.signal_members(signal.SIGSTOP, leader)
                await wait_for_progress()
                etcd.signal_members(signal.SIGCONT, leader)
                await poll_until(lambda: store.list_voting_servers() == etcd.servers)
            etcd.kill_members(await poll_until(store.get_leader_server))
            await wait_for_progress()
            stopped.set()
            await asyncio.wait(writers)
            await poll_until(lambda: watched[-1].revision >= max(applied_revisions))
            watcher.cancel()
        assert int(await read_value(store, "/counter")) == len(applied_revisions)
        assert [entry.revision for entry in watched] == sorted(applied_revisions)


def test_commit_with_lost_reply_reports_the_outcome_of_its_first_attempt(start_etcd):
    @run_with_store(start_etcd(1))
    async def check_outcomes(store):
        replies = []

        async def drop_alternate_replies(send_request):
            replies.append(await send_request())
            if len(replies) % 2:
                raise RpcError("the reply was lost")
            return replies[-1]

        intercept_commits(store, drop_alternate_replies)
        applied = await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)
        refused = await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)
        assert (applied.outcome, refused.outcome) == (Outcome.APPLIED, Outcome.REFUSED)
        assert refused.current == [("/key", b"created", applied.revision)]


def test_delayed_attempt_has_no_effect_after_its_commit_was_decided(start_etcd):
    @run_with_store(start_etcd(1))
    async def check_delayed_attempts(store):
        attempts = []

        async def record_attempt(send_request):
            attempts.append(send_request)
            return await send_request()

        stop_intercepting = intercept_commits(store, record_attempt)
        applied = await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)
        assert (await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)).outcome is Outcome.REFUSED
        stop_intercepting()
        await store.commit(Transaction({"/key": applied.revision}, deletes=["/key"]), WAIT_TIMEOUT_S)
        for send_request in attempts:
            await send_request()
        assert await read_value(store, "/key") is None


def test_commit_is_not_credited_with_an_earlier_commit_of_unknown_outcome(start_etcd):
    @run_with_store(start_etcd(1))
    async def check_outcome(store):
        attempts = []

        async def delay_attempt(send_request):
            attempts.append(send_request)
            await asyncio.Event().wait()

        stop_intercepting = intercept_commits(store, delay_attempt)
        assert (await store.commit(CREATE_KEY, 0.5)).outcome is Outcome.UNKNOWN
        stop_intercepting()
        await attempts[0]()
        assert (await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)).outcome is Outcome.REFUSED


def test_slow_commit_is_sent_once(start_etcd):
    @run_with_store(start_etcd(1))
    async def check_attempt_count(store):
        attempts = []

        async def delay_attempt(send_request):
            attempts.append(send_request)
            await asyncio.Event().wait()

        intercept_commits(store, delay_attempt)
        await store.commit(CREATE_KEY, 0.8 * RESEND_INTERVAL_S)
        assert len(attempts) == 1


def test_store_without_quorum_is_unavailable_and_recovers(etcd):
    @run_with_store(etcd)
    async def check_outage(store):
        etcd.signal_members(signal.SIGSTOP, "s1", "s2")
        await poll_until(lambda: store.get_leader_server() is None and not store.list_voting_servers())
        assert (await store.commit(CREATE_KEY, 0.2)).outcome is Outcome.UNKNOWN
        with pytest.raises(StoreUnavailableError, match="no reachable quorum"):
            await store.get_keys(["/key"], 0.2)
        etcd.signal_members(signal.SIGCONT, "s1")
        assert (await store.commit(CREATE_KEY, WAIT_TIMEOUT_S)).outcome is Outcome.APPLIED


def test_leadership_transfer_avoids_the_excluded_servers(etcd):
    @run_with_store(etcd)
    async def check_transfer(store):
        for target in etcd.servers:
            await store.transfer_leadership(set(etcd.servers) - {target}, WAIT_TIMEOUT_S)
            assert store.get_leader_server() == target
        with pytest.raises(StoreUnavailableError, match="outside s1, s2, s3"):
            await store.transfer_leadership(etcd.servers, 0.2)


def test_watch_from_a_compacted_revision_ends(start_etcd):
    @run_with_store(start_etcd(1))
    async def check_watch(store):
        revisions = [await put_value(store, "/key", b"%d" % index) for index in range(3)]
        await store.call("KV/Compact", {"revision": revisions[-1]}, Response, WAIT_TIMEOUT_S)
        async with aclosing(store.watch_range(build_prefix_range("/"), revisions[0])) as batches:
            with pytest.raises(StoreUnavailableError, match="compacted"):
                await anext(batches)


def test_watch_ends_when_the_whole_store_is_replaced(start_etcd):
    etcd = start_etcd(1)

    @run_with_store(etcd)
    async def check_watch(store):
        async with aclosing(
            store.watch_range(build_prefix_range("/key"), await put_value(store, "/key", b"1"))
        ) as batches:
            await put_value(store, "/key", b"2")
            await anext(batches)
            etcd.kill_members("s1")
            etcd.wipe_disk("s1")
            etcd.start_members("s1")
            with pytest.raises(StoreUnavailableError, match="replaced"):
                await asyncio.wait_for(anext(batches), WAIT_TIMEOUT_S)


def test_newer_key_format_is_refused(start_etcd):
    etcd = start_etcd(1)

    @run_with_store(etcd)
    async def check_refusal(store):
        assert await poll_until(lambda: read_value(store, FORMAT.build_key())) == FORMAT.encode(FORMAT_VERSION)
        await put_value(store, FORMAT.build_key(), FORMAT.encode(FORMAT_VERSION + 1))
        async with etcd.open_store() as new_store:
            for operation in (
                new_store.commit(CREATE_KEY, WAIT_TIMEOUT_S),
                new_store.get_range("/", "0", timeout_s=WAIT_TIMEOUT_S),
            ):
                with pytest.raises(UnsupportedFormatError, match=f"format_version={FORMAT_VERSION + 1}.*upgrade"):
                    await operation


def test_client_and_peer_ports_require_the_etcd_certificate_of_the_cluster(start_etcd, tmp_path):
    etcd = start_etcd(1)
    credentials_directory = etcd.directory / "credentials"
    generate_credentials(tmp_path / "other", etcd.spec)

    async def get_version_status(url, identity_path):
        tls_context = ssl.create_default_context(cafile=credentials_directory / CA_BUNDLE_FILE)
        if identity_path:
            tls_context.load_cert_chain(identity_path)
        async with aiohttp.ClientSession() as session, session.get(f"{url}/version", ssl=tls_context) as response:
            return response.status

    for url in (get_client_url(etcd.spec.servers[0]), get_peer_url(etcd.spec.servers[0])):
        assert asyncio.run(get_version_status(url, credentials_directory / ETCD_IDENTITY_FILE)) == 200
        for identity_path in (None, credentials_directory / API_IDENTITY_FILE, tmp_path / "other" / ETCD_IDENTITY_FILE):
            with pytest.raises(aiohttp.ClientConnectionError):
                asyncio.run(get_version_status(url, identity_path))
