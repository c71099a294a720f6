"""The operations that the product needs from etcd. Safety rests on transaction compares alone."""

from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple, Protocol

from msgspec import Struct

# The revision of a key that does not exist.
ABSENT_REVISION = 0
DEFAULT_TIMEOUT_S = 2.0
# For a read of many keys. etcd can be slow while its members rejoin, and a repeated read would be no faster.
LIST_TIMEOUT_S = 10.0
STORE_RETRY_INTERVAL_S = 0.1
# Of every check that etcd is reachable and current.
STORE_PROBE_INTERVAL_S = 0.25
# The limits of one transaction: its compares, its puts plus deletes, and the size of its keys and values.
MAX_OPERATION_COUNT = 10_000
# etcd 3.4.16 would accept more, but cannot restart once its write-ahead log holds an entry of 10 MiB.
MAX_TRANSACTION_BYTES = 8 * 2**20


class StoreUnavailableError(Exception):
    """No member answered a read before the deadline, or a watch ended and its reader must list again."""


class KeyRange(NamedTuple):
    """Half-open."""

    start_key: str
    end_key: str

    def contains_key(self, key: str) -> bool:
        return self.start_key <= key < self.end_key


class Entry(NamedTuple):
    key: str
    # None if the key is absent or, in a watch, was deleted.
    value: bytes | None
    # The key's mod_revision. For a deletion in a watch, the revision of the deletion.
    revision: int


class Snapshot(NamedTuple):
    entries: list[Entry]
    # The store's revision at the read, or the revision of the last change in a watch batch.
    revision: int


class RangeChanges(NamedTuple):
    # The keys that were written after a given revision, or None if they exceed one page.
    entries: list[Entry] | None
    # The number of all keys in the range, which shows whether any was deleted.
    key_count: int
    revision: int


class Transaction(Struct, frozen=True):
    """`compares` maps keys to their expected revisions.

    It must include a key that the transaction changes, so that a resent transaction applies at most once.
    """

    compares: Mapping[str, int]
    puts: Mapping[str, bytes] = {}
    deletes: Sequence[str] = ()


class Outcome(StrEnum):
    APPLIED = "applied"
    # A compare failed, and no attempt was or will be applied.
    REFUSED = "refused"
    UNKNOWN = "unknown"


class TransactionResult(NamedTuple):
    outcome: Outcome
    # If APPLIED, the revision of the written keys. Otherwise the revision at which `current` was read, or 0.
    revision: int
    # If a compare failed, the entry of every compared key.
    current: Sequence[Entry] = ()


class Store(Protocol):
    async def get_keys(self, keys: Sequence[str], timeout_s: float = DEFAULT_TIMEOUT_S) -> Snapshot:
        """Read one entry per key, linearizably and at one revision."""

    async def get_range(
        self,
        start_key: str,
        end_key: str,
        *,
        limit: int = 0,
        descending: bool = False,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Snapshot:
        """Read the keys in [start_key, end_key) in key order. A `limit` of 0 means all."""

    async def get_ranges(self, key_ranges: Sequence[KeyRange], timeout_s: float = DEFAULT_TIMEOUT_S) -> Snapshot:
        """Read the keys of all `key_ranges` at one revision."""

    async def get_changes(
        self, key_range: KeyRange, after_revision: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> RangeChanges:
        """Read what has changed in `key_range` after `after_revision`, linearizably and at one revision."""

    async def commit(self, transaction: Transaction, timeout_s: float = DEFAULT_TIMEOUT_S) -> TransactionResult:
        """Apply `transaction` at most once. An unreachable store gives UNKNOWN, not an exception."""

    def watch_range(self, key_range: KeyRange, after_revision: int) -> AsyncIterator[Snapshot]:
        """Yield the changes after `after_revision` in order. A transaction is never split over two batches."""

    def get_leader_server(self) -> str | None:
        """Return the server of the current etcd leader, or None if no reachable member has a leader."""

    def list_voting_servers(self) -> list[str]:
        """Return the servers whose etcd member answers, has a leader and is not a learner."""

    async def probe_members(self) -> None:
        """Make `list_voting_servers` current. It can otherwise be several seconds old."""

    async def count_voters(self) -> int:
        """Return the number of voters in etcd's membership, including stopped and undeclared ones."""

    def count_discontinuities(self) -> int:
        """Return how often contact was lost, such that the store could have been replaced by an older one."""

    async def transfer_leadership(
        self, excluded_servers: Collection[str], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        """Return once the leader is on none of `excluded_servers`, or raise StoreUnavailableError."""


def validate_transaction(transaction: Transaction) -> None:
    """Raise ValueError if etcd would reject `transaction`."""
    compares, puts, deletes = transaction.compares, transaction.puts, transaction.deletes
    operation_count = max(len(compares), len(puts) + len(deletes))
    if operation_count > MAX_OPERATION_COUNT:
        raise ValueError(f"the transaction has {operation_count} operations; the limit is {MAX_OPERATION_COUNT}")
    # A compared key is sent twice, because it is read back if a compare fails.
    byte_count = sum(len(key) for key in (*compares, *compares, *puts, *deletes)) + sum(map(len, puts.values()))
    if byte_count > MAX_TRANSACTION_BYTES:
        raise ValueError(f"the transaction has {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}")
    if duplicates := [key for key in deletes if key in puts]:
        raise ValueError(f"the transaction both puts and deletes {duplicates}")


def compute_prefix_end(prefix: str) -> str:
    """Return the `end_key` of the range that holds every key starting with `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


def build_prefix_range(prefix: str) -> KeyRange:
    return KeyRange(prefix, compute_prefix_end(prefix))
