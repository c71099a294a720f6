"""The alarm that a replica of a declared process raises about itself."""

from msgspec import Struct


class ReplicaAlarm(Struct, frozen=True):
    # The alarm lapses when the replica gets another epoch.
    epoch: int
    # Empty once the alarm is cleared. The record stays, so that a delayed request cannot raise it again.
    cause: str
    remedy: str
    # Whether the replica listens to an alert feed, and would now miss a notice.
    is_feed_silent: bool = False
    # Those of the request that wrote this record.
    sender_id: str = ""
    sequence_number: int = 0
