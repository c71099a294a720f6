"""The two keys that say how far the store's history of commands reaches, at each end."""

import time
from typing import NamedTuple

from msgspec import Struct

from runctl.etcd.keys import STATE_PREFIX, Table
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Entry, Store, Transaction
from runctl.model.history import HistoryPosition


class HistoryHead(Struct, frozen=True):
    recovery_count: int = 0
    # The time in the newest key of COMMAND_INDEX, in microseconds.
    index_time: int = 0

    def compute_next_index_time(self) -> int:
        """The oldest keys are pruned first, so a wall clock that is late must not decide the order."""
        return max(int(time.time() * 1e6), self.index_time + 1)


# Every command writes it. It is not compared, so commands do not conflict. Its revision is that of the position.
HISTORY_HEAD = Table(STATE_PREFIX + "history_head", HistoryHead)
# The store has the result of every command after this position. Every writer of HISTORY_HEAD compares this key.
HISTORY_HORIZON = Table(STATE_PREFIX + "history_horizon", HistoryPosition)
HISTORY_KEYS = (HISTORY_HEAD.prefix, HISTORY_HORIZON.prefix)


class CommandHistory(NamedTuple):
    head: HistoryHead
    position: HistoryPosition
    horizon: HistoryPosition
    horizon_revision: int

    @classmethod
    def from_entries(cls, head_entry: Entry, horizon_entry: Entry) -> "CommandHistory":
        head = HISTORY_HEAD.decode(head_entry.value) if head_entry.value else HistoryHead()
        horizon = HISTORY_HORIZON.decode(horizon_entry.value) if horizon_entry.value else HistoryPosition()
        return cls(head, HistoryPosition(head.recovery_count, head_entry.revision), horizon, horizon_entry.revision)

    def has_results_after(self, position: HistoryPosition) -> bool:
        return self.horizon <= position <= self.position

    def build_advance(self, index_time: int, horizon: HistoryPosition | None = None) -> Transaction:
        """Return the transaction that advances the position, and the horizon to `horizon` if that is later."""
        horizon = max(self.horizon, horizon or self.horizon)
        head = HistoryHead(horizon.recovery_count, max(self.head.index_time, index_time))
        puts = {HISTORY_HEAD.prefix: HISTORY_HEAD.encode(head)}
        if horizon != self.horizon:
            puts[HISTORY_HORIZON.prefix] = HISTORY_HORIZON.encode(horizon)
        return Transaction({HISTORY_HORIZON.prefix: self.horizon_revision}, puts)


async def read_command_history(store: Store) -> CommandHistory:
    return CommandHistory.from_entries(*(await store.get_keys(HISTORY_KEYS)).entries)


def get_mirrored_position(mirror: Mirror) -> HistoryPosition:
    view = mirror.get_view(HISTORY_HEAD)
    return HistoryPosition((view.get() or HistoryHead()).recovery_count, view.get_revision())
