"""Builds etcd's key-value requests, and reads their responses.

A commit is decided exactly once, however often it is sent. It compares the revision of a receipt key that only its
client writes, and stores its outcome there. Any later copy fails that compare and reads the outcome back.

Every value is stored with a checksum, which `EtcdStore.call` checks and `parse_entry` removes.
"""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from runctl.etcd.rpc import KeyValue, RangeResponse, TxnResponse
from runctl.etcd.store import ABSENT_REVISION, Entry, Outcome, Transaction
from runctl.model.value_checksums import add_checksum, is_value_intact, remove_checksum

MessageFields = dict[str, Any]

# Outside ROOT_PREFIX, so that no mirror and no backup holds a receipt.
RECEIPT_PREFIX = "/runctl-receipts/"
# Before 3.5.33 and 3.6.14, etcd exempts a transaction from its quota unless it has a put outside nested transactions.
QUOTA_KEY = "/runctl-quota"
MOD_REVISION_TARGET = 2
DESCENDING_SORT_ORDER = 2
# The only values without a checksum that are not JSON. Releases up to 0.3.1 wrote them.
_OLD_RECEIPT_PATTERN = re.compile(rb"[0-9]+ (applied|refused)")


@dataclass
class Receipt:
    """A receipt key, which one commit uses at a time."""

    key: str
    revision: int = ABSENT_REVISION
    sequence: int = 0

    def encode_outcome(self, outcome: Outcome) -> bytes:
        return f"{self.sequence} {outcome}".encode()


def build_commit_request(transaction: Transaction, receipt: Receipt) -> MessageFields:
    guarded = {
        "compare": [_build_compare(key, revision) for key, revision in transaction.compares.items()],
        "success": [
            _build_put(receipt.key, receipt.encode_outcome(Outcome.APPLIED)),
            *(_build_put(key, value) for key, value in transaction.puts.items()),
            *({"request_delete_range": {"key": key.encode()}} for key in transaction.deletes),
        ],
        "failure": [
            _build_put(receipt.key, receipt.encode_outcome(Outcome.REFUSED)),
            *build_reads(transaction.compares),
        ],
    }
    return {
        "compare": [_build_compare(receipt.key, receipt.revision)],
        "success": [{"request_txn": guarded}, *([_build_put(QUOTA_KEY, b"")] if transaction.puts else [])],
        "failure": build_reads([receipt.key]),
    }


def build_reads(keys: Iterable[str], revision: int = 0) -> list[MessageFields]:
    """A `revision` of 0 means the current one."""
    options = {"revision": revision} if revision else {}
    return [{"request_range": {"key": key.encode(), **options}} for key in keys]


def parse_reads(keys: Iterable[str], response: TxnResponse) -> list[Entry]:
    ranges = (operation.response_range for operation in response.responses if operation.response_range)
    found = {entry.key: entry for result in ranges for entry in map(parse_entry, result.kvs)}
    return [found.get(key) or Entry(key, None, ABSENT_REVISION) for key in keys]


def parse_entry(key_value: KeyValue, *, is_deleted: bool = False) -> Entry:
    value = None if is_deleted else remove_checksum(key_value.value)
    return Entry(key_value.key.decode(), value, key_value.mod_revision)


def is_damaged(key_value: KeyValue) -> bool:
    key, value = key_value.key, key_value.value
    if is_value_intact(key, value):
        return False
    return not (key.startswith(RECEIPT_PREFIX.encode()) and _OLD_RECEIPT_PATTERN.fullmatch(value))


def find_damaged_key(response: object) -> bytes | None:
    """Return the first key in the `response` of any method whose value fails its checksum."""
    return next((key_value.key for key_value in _iterate_key_values(response) if is_damaged(key_value)), None)


def _iterate_key_values(response: object) -> Iterator[KeyValue]:
    if isinstance(response, RangeResponse):
        yield from response.kvs
    elif isinstance(response, TxnResponse):
        for operation in response.responses:
            yield from _iterate_key_values(operation.response_range or operation.response_txn)


def _build_compare(key: str, revision: int) -> MessageFields:
    return {"key": key.encode(), "target": MOD_REVISION_TARGET, "mod_revision": revision}


def _build_put(key: str, value: bytes) -> MessageFields:
    encoded_key = key.encode()
    return {"request_put": {"key": encoded_key, "value": add_checksum(encoded_key, value)}}
