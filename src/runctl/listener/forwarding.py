"""Reads one feed, and sends its notices to the API, which deduplicates them by their IDs."""

import logging
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from confluent_kafka import Message

from runctl.api.errors import BadInputError, OutcomeUnknownError, TooLargeError, UnavailableError
from runctl.client.client import Client
from runctl.listener.feeds import Feed
from runctl.listener.monitor import FeedMonitor
from runctl.listener.policy import FeedMessage, NoticeAction, choose_action, is_test_source
from runctl.model.ticks import to_seconds

logger = logging.getLogger(__name__)

_POLL_TIMEOUT_S = 0.2


@dataclass(frozen=True, kw_only=True)
class ListenerSettings:
    broker: str
    credentials_path: Path | None
    topics: list[str]
    starts_drills: bool
    max_age_s: float
    silence_timeout_s: float


def run_listener(client: Client, feed: Feed, settings: ListenerSettings) -> None:
    topics = settings.topics or feed.default_topics
    consumer, probe_consumer = (feed.create_consumer(settings.broker, settings.credentials_path) for _ in range(2))
    for topic in topics:
        logger.info("%s is a %s topic", topic, "test" if is_test_source(settings.broker, topic) else "real")
    monitor = FeedMonitor(client, probe_consumer, topics, feed.heartbeat_topic, settings.silence_timeout_s)
    monitor_thread = threading.Thread(target=monitor.run, daemon=True)
    monitor_thread.start()
    while monitor_thread.is_alive():
        while not monitor.new_partitions.empty():
            consumer.incremental_assign([monitor.new_partitions.get()])
        if (message := consumer.poll(_POLL_TIMEOUT_S)) is None:
            continue
        if error := message.error():
            logger.warning("Kafka reports: %s", error.str())
        elif feed.heartbeat_topic and message.topic() == feed.heartbeat_topic:
            monitor.contact_times[feed.heartbeat_topic] = time.monotonic()
        else:
            outcome = _forward_message(client, feed, settings, message)
            logger.info("%s[%s] offset %s: %s", message.topic(), message.partition(), message.offset(), outcome)
    raise RuntimeError("the feed monitor has failed")


def _forward_message(client: Client, feed: Feed, settings: ListenerSettings, record: Message) -> str:
    """Return the outcome. While the API is unreachable, this retries until the notice is too old."""
    try:
        content = feed.decode_content(record)
    except Exception as error:
        # Each format's decoder raises its own exceptions, and a restart would meet the same message again.
        return f"skipped: it cannot be decoded: {error!r}"
    has_test_header = "_test" in dict(record.headers() or ())
    message = FeedMessage(settings.broker, record.topic() or "", has_test_header, record.timestamp()[1] / 1000)
    while True:
        action = choose_action(message, _fetch_unix_time(client), settings.max_age_s, settings.starts_drills)
        if action not in (NoticeAction.ALERT, NoticeAction.DRILL):
            return action
        try:
            result = client.send_notice(content, is_drill=action is NoticeAction.DRILL)
        except (BadInputError, TooLargeError) as error:
            return f"skipped: {error}"
        except OutcomeUnknownError as error:
            logger.warning("retrying: %s", error)
        else:
            return f"{action} {result.alert_id!r}: {result.disposition}"


def _fetch_unix_time(client: Client) -> float:
    """Prefer the detector's clock, so that a wrong wall clock on this server discards no notice."""
    try:
        clock = client.get_clock()
    except UnavailableError:
        return time.time()
    return time.time() if clock.present_tick is None else to_seconds(clock.present_tick) - clock.utc_offset_s
