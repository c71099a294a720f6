"""Sends a feed's notices to the API, so that no backlog delays the newest one."""

import contextlib
import logging
import queue
import time
from typing import NamedTuple

from confluent_kafka import Message

from runctl.api.errors import BadInputError, OutcomeUnknownError, TooLargeError, UnavailableError
from runctl.client.client import Client
from runctl.listener.feeds import Feed
from runctl.listener.policy import ClockReadings, FeedMessage, NoticeAction, choose_action
from runctl.listener.settings import ListenerSettings
from runctl.model.ticks import to_seconds
from runctl.runs.notices import Notice, decode_notice, parse_notice

logger = logging.getLogger(__name__)

# Within this time, a notice's copies are not sent. The API server recognizes later ones by their ID.
_COPY_SUPPRESSION_S = 10.0
_CLOCK_INTERVAL_S = 10.0
_SENT_ACTIONS = (NoticeAction.ALERT, NoticeAction.DRILL)


class _QueuedNotice(NamedTuple):
    location: str
    message: FeedMessage
    content: bytes


class NoticeForwarder:
    """Call `follow_detector_clock` in one thread, and `send_notices` in several."""

    def __init__(self, client: Client, feed: Feed, settings: ListenerSettings) -> None:
        self._client = client
        self._feed = feed
        self._settings = settings
        # The newest notice goes first, because the rings still hold the most of its data.
        self._queue: queue.LifoQueue[_QueuedNotice] = queue.LifoQueue()
        self._queued_times: dict[object, float] = {}
        # The detector's Unix time minus the monotonic time.
        self._detector_offset_s: float | None = None
        self._fetch_detector_offset()

    def accept_record(self, record: Message, absence_time: float) -> None:
        """Skip or queue `record` without any request, so that a thousand old messages take no noticeable time."""
        topic, content = record.topic() or "", self._feed.decode_content(record)
        is_test = "_test" in dict(record.headers() or ()) or self._settings.is_test_topic(topic)
        message = FeedMessage(_parse_content(content), is_test, record.timestamp()[1] / 1000, absence_time)
        location = f"{topic}[{record.partition()}] offset {record.offset()}"
        if (action := self._choose_action(message)) not in _SENT_ACTIONS:
            logger.info("%s: %s", location, action)
        elif message.notice and not self._record_first_copy(message.notice, action):
            logger.info("%s: skipped: it is a copy of %r", location, message.notice.id)
        else:
            self._queue.put(_QueuedNotice(location, message, content))

    def send_notices(self) -> None:
        while True:
            queued = self._queue.get()
            logger.info("%s: %s", queued.location, self._send_notice(queued))

    def follow_detector_clock(self) -> None:
        while True:
            time.sleep(_CLOCK_INTERVAL_S)
            self._fetch_detector_offset()

    def _record_first_copy(self, notice: Notice, action: NoticeAction) -> bool:
        """Return False if a notice that the API server treats in the same way has just been queued."""
        now = time.monotonic()
        self._queued_times = {
            key: queued_time
            for key, queued_time in self._queued_times.items()
            if now - queued_time < _COPY_SUPPRESSION_S
        }
        key = (notice.id, notice.is_test, notice.is_retraction, notice.kinds, action)
        if key in self._queued_times:
            return False
        self._queued_times[key] = now
        return True

    def _send_notice(self, queued: _QueuedNotice) -> str:
        """Return the outcome. While the API is unreachable, this retries until the notice is too old."""
        while (action := self._choose_action(queued.message)) in _SENT_ACTIONS:
            try:
                result = self._client.send_notice(queued.content, is_drill=action is NoticeAction.DRILL)
            except (BadInputError, TooLargeError) as error:
                return f"refused: {error}"
            except OutcomeUnknownError as error:
                logger.warning("retrying: %s", error)
            else:
                return f"{action} {result.alert_id!r}: {result.disposition}"
        return action

    def _choose_action(self, message: FeedMessage) -> NoticeAction:
        now, wall_time = time.monotonic(), time.time()
        detector_time = wall_time if self._detector_offset_s is None else now + self._detector_offset_s
        clocks = ClockReadings(now, wall_time, detector_time)
        return choose_action(message, clocks, self._settings.max_age_s, self._settings.starts_drills)

    def _fetch_detector_offset(self) -> None:
        with contextlib.suppress(UnavailableError):
            clock = self._client.get_clock()
            if clock.present_tick is not None:
                self._detector_offset_s = to_seconds(clock.present_tick) - clock.utc_offset_s - time.monotonic()


def _parse_content(content: bytes) -> Notice | None:
    try:
        return parse_notice(decode_notice(content))
    except ValueError:
        return None
