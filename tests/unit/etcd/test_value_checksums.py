"""No damaged etcd value is believed, and the values of earlier releases are read unchanged."""

import asyncio
import json
import tarfile
from contextlib import aclosing
from pathlib import Path

import pytest

from runctl.etcd.backup import decode_backup
from runctl.etcd.client import EtcdStore
from runctl.etcd.monitor import SPARE_PROBE_INTERVAL_S, EtcdMonitor
from runctl.etcd.requests import RECEIPT_PREFIX, is_damaged, parse_entry
from runctl.etcd.rpc import (
    Header,
    KeyValue,
    OperationResponse,
    RangeResponse,
    RpcError,
    StatusResponse,
    TxnResponse,
    WatchEvent,
    WatchResponse,
)
from runctl.etcd.store import Entry, Outcome, StoreUnavailableError, Transaction, build_prefix_range
from runctl.model.value_checksums import add_checksum
from tests.simulation.virtual_loop import run_on_virtual_time

UPGRADE_DIRECTORY = Path(__file__).parents[2] / "cluster" / "upgrade"
KEY, VALUE = "/runctl/live/trims/5/reduced", b"112476134932500000"
NAMES = ["s1", "s2", "s3"]


def list_bit_flips(data):
    return [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]


@pytest.mark.parametrize("value", [VALUE, b'"a b"', b'""', b"[]", b'{"a":[1,"\\""]}', b"null", b"-1", b"3 applied"])
def test_every_inverted_bit_and_every_truncation_is_detected(value):
    # The keys give checksums with each possible first byte.
    for key in (f"{prefix}{index}".encode() for prefix in (KEY, RECEIPT_PREFIX) for index in range(16)):
        stored = add_checksum(key, value)
        assert not is_damaged(KeyValue(key, 1, stored))
        assert parse_entry(KeyValue(key, 1, stored)).value == value
        damaged_values = [*list_bit_flips(stored), *(stored[:size] for size in range(len(stored)))]
        assert all(is_damaged(KeyValue(key, 1, damaged)) for damaged in damaged_values)
        assert all(is_damaged(KeyValue(damaged, 1, stored)) for damaged in list_bit_flips(key))


def test_stored_format_is_stable_and_still_json():
    stored = add_checksum(KEY.encode(), VALUE)
    assert stored == b"\t\r\r\r\n\t\t\t\t \r\n\t\t\t\n" + VALUE
    assert json.loads(stored) == int(VALUE)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_values_of_earlier_releases_are_read_unchanged(version):
    with tarfile.open(UPGRADE_DIRECTORY / f"version_{version}.tar.xz") as archive:
        member = next(member for member in archive if member.name.endswith("keys.json.gz"))
        values = decode_backup(archive.extractfile(member).read(), "the sample").values
    for key, text in (values | {RECEIPT_PREFIX + "00ff": "12 refused"}).items():
        key_value = KeyValue(key.encode(), 1, text.encode())
        assert not is_damaged(key_value)
        assert parse_entry(key_value) == Entry(key, text.encode(), 1)


def test_value_without_checksum_is_damaged_unless_it_is_json():
    assert all(is_damaged(KeyValue(KEY.encode(), 1, value)) for value in (b"", b'{"a";1}', b'"\xe1"', b"1 applied"))


class FakeMembers:
    """Three members with one history, of which those in `damaged_names` invert a bit in each value that they read."""

    def __init__(self):
        self.key_values, self.revision, self.revision_masks = {}, 1, dict.fromkeys(NAMES, 0)
        self.damaged_names, self.silent_names, self.cluster_ids = set(), set(), dict.fromkeys(NAMES, "1")

    async def call(self, url, method, request, _response_type, _timeout_s):
        await asyncio.sleep(0.002)
        if method == "Maintenance/Status":
            return StatusResponse(header=Header(self.cluster_ids[url], url), leader="s1", raft_term=1)
        if url in self.silent_names:
            await asyncio.Event().wait()
        if method == "KV/Range":
            return self._read_range(url, request)
        if method == "KV/Txn":
            self.revision += 1
            return self._apply_transaction(url, request)
        raise RpcError(f"method={method} is not implemented")

    async def watch(self, url, request, _idle_timeout_s):
        yield WatchResponse(events=list(map(WatchEvent, self._read_range(url, request).kvs)))

    def _read_range(self, url, request):
        start_key, end_key = request["key"], request.get("range_end", request["key"] + b"\0")
        return RangeResponse(
            kvs=[
                KeyValue(
                    key,
                    revision ^ self.revision_masks[url],
                    list_bit_flips(value)[0] if url in self.damaged_names else value,
                )
                for key, (revision, value) in sorted(self.key_values.items())
                if start_key <= key < end_key
            ]
        )

    def _apply_transaction(self, url, request):
        compares = request.get("compare", [])
        is_success = all(self.key_values.get(item["key"], (0,))[0] == item["mod_revision"] for item in compares)
        responses = []
        for operation in request["success" if is_success else "failure"]:
            if put := operation.get("request_put"):
                self.key_values[put["key"]] = self.revision, put["value"]
            read, nested = operation.get("request_range"), operation.get("request_txn")
            responses.append(
                OperationResponse(read and self._read_range(url, read), nested and self._apply_transaction(url, nested))
            )
        return TxnResponse(header=Header(revision=self.revision), succeeded=is_success, responses=responses)


def run_with_damaged_leader(scenario):
    async def run_scenario():
        members = FakeMembers()
        monitor = EtcdMonitor(members, {name: name for name in NAMES}, SPARE_PROBE_INTERVAL_S)
        task, store = asyncio.create_task(monitor.run()), EtcdStore(members, monitor)
        await asyncio.sleep(1)
        result = await store.commit(Transaction({KEY: 0}, {KEY: VALUE}))
        members.damaged_names.add("s1")
        try:
            await scenario(members, store, Entry(KEY, VALUE, result.revision))
        finally:
            task.cancel()
            await asyncio.wait([task])

    run_on_virtual_time(run_scenario())


@pytest.mark.parametrize(("damaged_names", "silent_names"), [([], []), (["s2"], []), ([], ["s2"]), ([], ["s3"])])
def test_damaged_value_is_read_from_another_member(damaged_names, silent_names):
    @run_with_damaged_leader
    async def check_reads(members, store, expected):
        members.damaged_names.update(damaged_names)
        members.silent_names.update(silent_names)
        key_range = build_prefix_range(KEY)
        assert (await store.get_keys([KEY])).entries == [expected]
        assert (await store.get_ranges([key_range])).entries == [expected]
        assert (await store.get_changes(key_range, 0)).entries == [expected]
        refused = await store.commit(Transaction({KEY: 0}, {KEY: b"1"}))
        assert (refused.outcome, refused.current) == (Outcome.REFUSED, [expected])


def test_read_fails_if_only_a_member_of_another_cluster_has_an_intact_value():
    @run_with_damaged_leader
    async def check_read(members, store, _expected):
        members.damaged_names.add("s2")
        members.cluster_ids["s3"] = "2"
        await store.probe_members()
        with pytest.raises(StoreUnavailableError, match="damaged value of key"):
            await store.get_keys([KEY])


def test_watch_ends_at_a_damaged_value():
    @run_with_damaged_leader
    async def check_watch(_members, store, _expected):
        async with aclosing(store.watch_range(build_prefix_range(KEY), 0)) as batches:
            with pytest.raises(StoreUnavailableError, match="damaged value"):
                await anext(batches)


@pytest.mark.xfail(
    reason="a value of an earlier release has no checksum until it is next written",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the damaged value is believed"),
)
def test_damaged_digit_in_a_value_of_an_earlier_release_is_detected():
    assert is_damaged(KeyValue(KEY.encode(), 1, list_bit_flips(VALUE)[0])), "the damaged value is believed"


@pytest.mark.xfail(
    reason="etcd assigns the revision after the checksum is computed",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the damaged revision is believed"),
)
def test_damaged_revision_is_detected():
    @run_with_damaged_leader
    async def check_read(members, store, expected):
        members.damaged_names.clear()
        members.revision_masks["s1"] = 1
        assert (await store.get_keys([KEY])).entries == [expected], "the damaged revision is believed"
