"""Decides what a Kafka message may start. It does no I/O."""

import re
from enum import StrEnum
from typing import NamedTuple

from runctl.runs.notices import Notice

_TEST_NAME_PATTERN = re.compile(r"(?<![a-z])(test|dev(?![a-z])|mock)|drill", re.IGNORECASE)
# Allowed for a producer's clock when the notice has no time of its own. It covers a wrong time zone.
MAX_PRODUCER_CLOCK_ERROR_S = 86_400.0


class FeedMessage(NamedTuple):
    # None if the content cannot be read.
    notice: Notice | None
    # Whether its topic or a header marks it as a test. A fire drill's content looks like that of a real notice.
    is_from_test_source: bool
    # Seconds since the Unix epoch by the producer's clock, from the Kafka record.
    publication_time: float
    # The last monotonic time at which the listener saw the partition without it, or -inf if it never did.
    absence_time: float


class ClockReadings(NamedTuple):
    monotonic_time: float
    # Both are seconds since the Unix epoch. While the detector's time is unknown, they are equal.
    wall_time: float
    detector_time: float


class NoticeAction(StrEnum):
    ALERT = "alert"
    DRILL = "drill"
    SKIP_TEST = "skipped: it is a test"
    SKIP_OLD = "skipped: it is older than --max-age-s"


def choose_action(message: FeedMessage, clocks: ClockReadings, max_age_s: float, starts_drills: bool) -> NoticeAction:
    """ALERT leaves the rest to the API server, which logs tests and raises an alarm for unreadable content."""
    if not may_be_recent(message, clocks, max_age_s):
        return NoticeAction.SKIP_OLD
    if message.is_from_test_source:
        return NoticeAction.DRILL if starts_drills else NoticeAction.SKIP_TEST
    # GCN publishes its test notices on the real topics.
    is_supernova_test = message.notice is not None and message.notice.is_test and not message.notice.kinds
    return NoticeAction.DRILL if starts_drills and is_supernova_test else NoticeAction.ALERT


def may_be_recent(message: FeedMessage, clocks: ClockReadings, max_age_s: float) -> bool:
    """Return False only if all clocks agree that `message` is older than `max_age_s`.

    For example, a producer whose clock is six minutes slow stamps a new notice as old. A listener that is running saw
    the partition without it a few seconds ago, and one that has just started finds a recent trigger time in it.
    """
    if clocks.monotonic_time - message.absence_time <= max_age_s:
        return True
    if message.notice and message.notice.trigger_time:
        latest_time = max(message.publication_time, message.notice.trigger_time.timestamp())
    else:
        latest_time = message.publication_time + MAX_PRODUCER_CLOCK_ERROR_S
    # A wall clock that is a year slow must not make the last year's notices recent, so it counts only if it is close.
    return clocks.detector_time - latest_time <= max_age_s or abs(clocks.wall_time - latest_time) <= max_age_s


def is_test_source(broker: str, topic: str) -> bool:
    return _TEST_NAME_PATTERN.search(f"{broker}/{topic}") is not None
