"""The tables of shift work: command results, tokens, control locks, the logbook, alarms and configuration files."""

from typing import Literal, NamedTuple

from msgspec import Struct

from runctl.etcd.keys import HISTORY_PREFIX, STATE_PREFIX, Table
from runctl.model.alarms import Alarm
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick


class PlannedMove(Struct, frozen=True, array_like=True):
    slot: SlotId
    source_server: str | None
    # The slot's `move_count` before the move. Its epoch would also change with its nodeset.
    move_count: int
    target_node: str


class CommandRecord(Struct, frozen=True, omit_defaults=True):
    # A digest of the caller and the request, which exposes a request ID that is reused for another command.
    fingerprint: str
    # What the command's transaction decided.
    response: str
    # The reply of a command that continues after its transaction, once it has finished.
    final_response: str = ""
    # The API error of a command that was refused or has failed.
    error_kind: str = ""
    error_message: str = ""
    # The transaction has changed nothing, and controllers carry the command out.
    is_delegated: bool = False
    # Each of those adds its name before it changes anything: that of its cell, or "run".
    begun_by: tuple[str, ...] = ()
    # Each cell adds the plan of a `rebalance` with its name, so that its next controller can finish and report it.
    planned_moves: tuple[PlannedMove, ...] = ()

    @property
    def is_finished(self) -> bool:
        """For a command that continues after its transaction."""
        return bool(self.final_response or self.error_kind)


class TokenRecord(Struct, frozen=True, kw_only=True):
    name: str
    role: str
    created_by: str
    created_time: float | None = None
    revoked_by: str | None = None
    revoked_time: float | None = None


class LockRecord(Struct, frozen=True):
    holder: str
    acquired_time: float
    reason: str


class LogbookRecord(Struct, frozen=True, kw_only=True):
    time: float
    author: str
    text: str
    run_number: int | None


class RunTagRecord(Struct, frozen=True):
    tag: Literal["good", "bad"]
    reason: str
    operator: str


class SlotCountChange(NamedTuple):
    tick: Tick
    # The number of slots of each module until `tick`.
    previous_counts: dict[str, int]


# The only change of a record that a recovery has written.
RECOVERED_CONFIG_CHANGE = "recovered without its file; apply the file again"


class ConfigRecord(Struct, frozen=True, kw_only=True):
    generation: int
    time: float
    operator: str
    changes: list[str]
    # Set if this generation changed the number of slots of any module.
    slot_count_change: SlotCountChange | None = None


class SampleRecord(Struct, frozen=True):
    # UTC according to the detector clock, in seconds since the Unix epoch.
    time: float
    bytes_per_s: float
    # The lowest of any slot since the previous sample.
    min_ring_headroom_s: float


# Keyed by a digest of the request ID.
COMMANDS = Table(HISTORY_PREFIX + "commands/", CommandRecord)
# Keyed by time in microseconds and that digest, so that the oldest results can be found. The time never decreases.
COMMAND_INDEX = Table(HISTORY_PREFIX + "command-index/", str)
# One record that maps the SHA-256 digest of each token to its attributes.
TOKENS = Table(STATE_PREFIX + "tokens", dict[str, TokenRecord])
# Keyed by partition.
LOCKS = Table(STATE_PREFIX + "locks/", LockRecord)
# Keyed like EVENTS.
LOGBOOK = Table(HISTORY_PREFIX + "logbook/", LogbookRecord)
# Keyed by run number.
RUN_TAGS = Table(HISTORY_PREFIX + "run-tags/", RunTagRecord)
# Keyed by run number: who removed the tag. Without it, a restore could not tell a removed tag from a lost one.
REMOVED_RUN_TAGS = Table(HISTORY_PREFIX + "removed-run-tags/", str)
# Both are keyed by generation. A file is UTF-8 text, compressed with zlib.
CONFIGS = Table(HISTORY_PREFIX + "configs/", ConfigRecord)
CONFIG_FILES = Table(HISTORY_PREFIX + "config-files/", bytes)
# Keyed by the condition's key.
ALARMS = Table(STATE_PREFIX + "alarms/", Alarm)
# Keyed by the time of clearing in microseconds, and the condition's key.
ALARM_HISTORY = Table(HISTORY_PREFIX + "alarms/", Alarm)
# Keyed by the ID of a webhook: the keys of the latest notifications about dumps that it has accepted.
DELIVERED_NOTIFICATIONS = Table(HISTORY_PREFIX + "delivered-notifications/", list[str])
# Keyed by time in microseconds.
SAMPLES = Table(HISTORY_PREFIX + "samples/", SampleRecord)
# One record: the latest tick at which an active controller could commit.
CONTROLLER_TICK = Table(HISTORY_PREFIX + "controller-tick", Tick)
