"""Decides what a Kafka message may start. It does no I/O."""

import re
from enum import StrEnum
from typing import NamedTuple

_TEST_NAME_PATTERN = re.compile(r"(?<![a-z])(test|dev(?![a-z])|mock)|drill", re.IGNORECASE)


class FeedMessage(NamedTuple):
    broker: str
    topic: str
    has_test_header: bool
    # Seconds since the Unix epoch, from the Kafka record.
    publication_time: float


class NoticeAction(StrEnum):
    ALERT = "alert"
    DRILL = "drill"
    SKIP_TEST = "skipped: it is a test"
    SKIP_OLD = "skipped: it is older than --max-age-s"


def choose_action(message: FeedMessage, now: float, max_age_s: float, starts_drills: bool) -> NoticeAction:
    """A fire drill's notice looks like a real one, so its topic decides. The API server checks the content."""
    if now - message.publication_time > max_age_s:
        return NoticeAction.SKIP_OLD
    if message.has_test_header or is_test_source(message.broker, message.topic):
        return NoticeAction.DRILL if starts_drills else NoticeAction.SKIP_TEST
    return NoticeAction.ALERT


def is_test_source(broker: str, topic: str) -> bool:
    return _TEST_NAME_PATTERN.search(f"{broker}/{topic}") is not None
