"""One connection to a feed: the consumer that forwards, and a second one that finds the topics' partitions."""

import contextlib
import logging
import math
import queue
import re
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from confluent_kafka import OFFSET_END, Consumer, KafkaError, KafkaException, Message, TopicPartition

from runctl.listener.feeds import Feed
from runctl.listener.history import REPLAYED_MESSAGE_COUNT, PartitionHistory, RecordIdentity
from runctl.listener.monitor import FeedMonitor, Partition
from runctl.listener.settings import ListenerSettings

logger = logging.getLogger(__name__)

# librdkafka's RD_KAFKA_OFFSET_TAIL. It resolves this for each partition, so a broker that is down delays only its own.
_REPLAY_OFFSET = -2000 - REPLAYED_MESSAGE_COUNT
_MAX_PROBE_INTERVAL_S = 5.0
_MISSING_TOPIC_INTERVAL_S = 0.5
_POLL_TIMEOUT_S = 0.05
_PROBE_INTERVAL_AFTER_REJECTION_S = 1.0
# librdkafka has one error code for every failure of an authentication, so only its text identifies a server's refusal.
# The text names the request or response if that was lost, timed out or was malformed.
_REJECTION_PATTERN = re.compile(
    r"invalid_(client|grant)|unauthorized_client|SASL authentication error: (?!SaslAuthenticate(Request|Response))"
)


class Rejection(NamedTuple):
    """`time` is monotonic."""

    time: float
    cause: str


def detect_rejection(error: KafkaError) -> Rejection | None:
    return Rejection(time.monotonic(), error.str()) if _REJECTION_PATTERN.search(error.str()) else None


class FeedConnection:
    """Call `poll` repeatedly, from one thread."""

    def __init__(
        self,
        feed: Feed,
        settings: ListenerSettings,
        monitor: FeedMonitor,
        histories: defaultdict[Partition, PartitionHistory],
        accept: Callable[[Message, float], None],
    ) -> None:
        self._heartbeat_topic = feed.heartbeat_topic
        self._monitor = monitor
        self._histories = histories
        self._accept_record = accept
        self._probe_interval_s = min(_MAX_PROBE_INTERVAL_S, settings.silence_timeout_s / 4)
        self._assigned: set[Partition] = set()
        # For each partition that has been fetched up to its end since its last probe: the end's offset.
        self._end_offsets: dict[Partition, int] = {}
        self._metadata_replies: queue.SimpleQueue[tuple[str, list[int] | KafkaError]] = queue.SimpleQueue()
        self._closed = threading.Event()
        # The first rejection of each consumer since its requests last succeeded.
        self._fetch_rejection: Rejection | None = None
        self._metadata_rejection: Rejection | None = None
        self._consumer = feed.create_consumer(settings.broker, settings.credentials_path, self._handle_client_error)
        metadata_consumer = feed.create_consumer(
            settings.broker, settings.credentials_path, self._handle_metadata_client_error
        )
        threading.Thread(target=self._find_partitions, args=[metadata_consumer], daemon=True).start()

    @property
    def rejection(self) -> Rejection | None:
        return self._fetch_rejection or self._metadata_rejection

    def poll(self) -> None:
        while not self._metadata_replies.empty():
            self._handle_metadata(*self._metadata_replies.get())
        if (record := self._consumer.poll(_POLL_TIMEOUT_S)) is not None:
            self._handle_record(record)
        self._probe_idle_partitions()

    def close(self) -> None:
        """Closing a consumer can wait for a frozen broker, so it is done in the background."""
        self._closed.set()
        threading.Thread(target=self._consumer.close, daemon=True).start()

    def _handle_record(self, record: Message) -> None:
        partition = Partition(record.topic() or "", record.partition() or 0)
        if (error := record.error()) is None:
            self._end_offsets.pop(partition, None)
            if partition.topic == self._heartbeat_topic:
                self._monitor.record_heartbeat(time.monotonic())
            else:
                self._forward_unread_record(partition, record)
        elif error.code() == KafkaError._PARTITION_EOF:
            self._end_offsets[partition] = record.offset() or 0
            self._histories[partition].record_end(self._end_offsets[partition])
            self._monitor.record_end(partition, time.monotonic())
            if self._fetch_rejection and self._monitor.find_oldest_end_time() > self._fetch_rejection.time:
                self._fetch_rejection = None
        else:
            logger.warning("Kafka reports: %s", error.str())
            self._monitor.record_error(record.topic(), error.str())

    def _forward_unread_record(self, partition: Partition, record: Message) -> None:
        history = self._histories[partition]
        identity = RecordIdentity(record.offset() or 0, record.timestamp()[1], hash(record.value()))
        if history.add_record(identity):
            absence_time = self._monitor.get_end_time(partition) if history.is_after_end(identity) else -math.inf
            self._accept_record(record, absence_time)

    def _probe_idle_partitions(self) -> None:
        """A topic can be empty for years. After a seek, its next successful fetch reports its end again."""
        interval_s = min(self._probe_interval_s, _PROBE_INTERVAL_AFTER_REJECTION_S if self.rejection else math.inf)
        for partition in list(self._end_offsets):
            if time.monotonic() - self._monitor.get_end_time(partition) >= interval_s:
                # After a failed seek, no end is reported, which leads to a new connection.
                with contextlib.suppress(KafkaException):
                    self._consumer.seek(TopicPartition(*partition, self._end_offsets.pop(partition)))

    def _handle_metadata_client_error(self, error: KafkaError) -> None:
        self._metadata_rejection = self._metadata_rejection or detect_rejection(error)

    def _handle_client_error(self, error: KafkaError) -> None:
        self._fetch_rejection = self._fetch_rejection or detect_rejection(error)
        if not self.rejection and error.code() != KafkaError._ALL_BROKERS_DOWN:
            self._monitor.record_error(None, error.str())

    def _handle_metadata(self, topic: str, reply: list[int] | KafkaError) -> None:
        if isinstance(reply, list):
            self._monitor.record_partitions(topic, reply)
            if partitions := {Partition(topic, number) for number in reply} - self._assigned:
                logger.info("reading %s, partitions %s", topic, sorted(reply))
                offset = OFFSET_END if topic == self._heartbeat_topic else _REPLAY_OFFSET
                self._consumer.incremental_assign([TopicPartition(*partition, offset) for partition in partitions])
                self._assigned |= partitions
        elif reply.code() == KafkaError.UNKNOWN_TOPIC_OR_PART:
            self._monitor.record_missing_topic(topic, time.monotonic())
        else:
            self._monitor.record_error(topic, reply.str())

    def _find_partitions(self, consumer: Consumer) -> None:
        """This runs in a thread, so that a slow query delays no notice."""
        due_times = dict.fromkeys(self._monitor.topics, time.monotonic())
        with contextlib.closing(consumer):
            while not self._closed.wait(min(due_times.values()) - time.monotonic()):
                topic = min(due_times, key=due_times.__getitem__)
                interval_s = _MISSING_TOPIC_INTERVAL_S
                # The error callback of the other consumer names the cause of a timeout.
                with contextlib.suppress(KafkaException):
                    metadata = consumer.list_topics(topic, self._probe_interval_s).topics[topic]
                    self._metadata_rejection = None
                    self._metadata_replies.put((topic, metadata.error or list(metadata.partitions)))
                    if not metadata.error:
                        interval_s = self._probe_interval_s
                due_times[topic] = time.monotonic() + interval_s
                # Runs this consumer's error callback.
                consumer.poll(0)
