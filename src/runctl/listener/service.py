"""Keeps one feed connected, forwards its notices, and raises the replica's alarm while a notice could be missed."""

import contextlib
import logging
import threading
import time
from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.base import MAX_TEXT_LENGTH
from runctl.client.client import Client
from runctl.listener.connection import FeedConnection
from runctl.listener.feeds import Feed
from runctl.listener.forwarding import NoticeForwarder
from runctl.listener.history import PartitionHistory
from runctl.listener.monitor import FeedMonitor, Partition
from runctl.listener.settings import ListenerSettings

logger = logging.getLogger(__name__)

SENDER_COUNT = 4
# Each connection to GCN requests two tokens, so the time between failed connections doubles from the first value.
MIN_RECONNECT_INTERVAL_S = 10.0
MAX_RECONNECT_INTERVAL_S = 600.0
# After a rejection, the consumers stay open until no partition has been fetched for this long. It is less than the
# 10 s after which librdkafka requests another token.
REJECTION_TIMEOUT_S = 5.0
# A request that has timed out can still be applied after a later one, so the current alarm is sent again this often.
_ALARM_REPEAT_INTERVAL_S = 10.0
_ALARM_INTERVAL_S = 0.5


class ListenerAlarm(NamedTuple):
    """An empty `cause` clears the alarm."""

    cause: str = ""
    remedy: str = ""
    is_feed_silent: bool = False


class Listener:
    def __init__(self, client: Client, feed: Feed, settings: ListenerSettings) -> None:
        self._client = client
        self._feed = feed
        self._settings = settings if settings.list_topics() else replace(settings, topics=list(feed.default_topics))
        self._forwarder = NoticeForwarder(client, feed, self._settings)
        self._monitor = FeedMonitor(self._settings.list_topics(), feed.heartbeat_topic, time.monotonic())
        self._histories: defaultdict[Partition, PartitionHistory] = defaultdict(PartitionHistory)
        # None until this process knows the feed's state. The alarm of its predecessor stays meanwhile.
        self._alarm: ListenerAlarm | None = None
        self._rejection = ""
        self._reconnect_interval_s = MIN_RECONNECT_INTERVAL_S
        targets = [self._report_alarms, self._forwarder.follow_detector_clock]
        targets += SENDER_COUNT * [self._forwarder.send_notices]
        self._threads = [threading.Thread(target=target, daemon=True) for target in targets]

    def run(self) -> None:
        for topic in self._settings.list_topics():
            logger.info("%s is a %s topic", topic, "test" if self._settings.is_test_topic(topic) else "real")
        for thread in self._threads:
            thread.start()
        while True:
            connection = FeedConnection(
                self._feed, self._settings, self._monitor, self._histories, self._forwarder.accept_record
            )
            with contextlib.closing(connection):
                self._read_until_failure(connection)
            if connection.rejection:
                logger.warning("disconnecting for %g s: %s", self._reconnect_interval_s, self._rejection)
                time.sleep(self._reconnect_interval_s)
            else:
                logger.warning("reconnecting: not every partition has been fetched")
            self._reconnect_interval_s = min(2 * self._reconnect_interval_s, MAX_RECONNECT_INTERVAL_S)

    def _read_until_failure(self, connection: FeedConnection) -> None:
        """A consumer survives outages, but it can keep wrong state, such as a deleted topic's leader epoch."""
        fetched_time = time.monotonic()
        while time.monotonic() < self._find_close_time(connection, fetched_time):
            if not all(thread.is_alive() for thread in self._threads):
                raise RuntimeError("a request to the cluster has failed with the exception above")
            connection.poll()
            if (end_time := self._monitor.find_oldest_end_time()) > fetched_time:
                fetched_time = end_time
                self._rejection, self._reconnect_interval_s = "", MIN_RECONNECT_INTERVAL_S
            if rejection := connection.rejection:
                self._rejection = rejection.cause
            self._alarm = self._decide_alarm()

    def _find_close_time(self, connection: FeedConnection, fetched_time: float) -> float:
        """While credentials are rejected, a socket that still fetches could not be replaced, so it stays open."""
        if rejection := connection.rejection:
            return max(rejection.time, self._monitor.find_newest_end_time()) + REJECTION_TIMEOUT_S
        return fetched_time + self._reconnect_interval_s

    def _decide_alarm(self) -> ListenerAlarm | None:
        timeout_s = self._settings.silence_timeout_s
        if self._rejection:
            remedy = f"correct {self._settings.credentials_path}, and restart the process"
            is_silent = time.monotonic() - self._monitor.find_oldest_end_time() >= REJECTION_TIMEOUT_S
            return ListenerAlarm(f"the alert feed rejects the credentials: {self._rejection}", remedy, is_silent)
        if topics := self._monitor.describe_silent_topics(time.monotonic() - timeout_s):
            cause = f"the alert feed has been silent for over {timeout_s:g} s: {', '.join(topics)}"
            return ListenerAlarm(cause, "check the link to the internet, the broker and the credentials", True)
        if topics := self._settings.list_topics_skipped_by_name():
            cause = f"notices on {', '.join(topics)} are skipped, because the topic's or broker's name suggests tests"
            return ListenerAlarm(cause, "name each of these topics with --real-topic or --test-topic")
        return ListenerAlarm() if self._monitor.has_heard_all_topics() else None

    def _report_alarms(self) -> None:
        """This runs in a thread, so that an outage of etcd delays no notice."""
        reported, repeat_time = None, 0.0
        while True:
            if (alarm := self._alarm) is not None and (alarm != reported or time.monotonic() >= repeat_time):
                cause = alarm.cause[:MAX_TEXT_LENGTH]
                try:
                    self._client.set_replica_alarm(cause, alarm.remedy, is_feed_silent=alarm.is_feed_silent)
                except (UnavailableError, OutcomeUnknownError) as error:
                    logger.warning("cannot update the alarm: %s", error)
                else:
                    if alarm != reported:
                        logger.info("%s", alarm.cause or "every topic answers")
                    reported, repeat_time = alarm, time.monotonic() + _ALARM_REPEAT_INTERVAL_S
            time.sleep(_ALARM_INTERVAL_S)
