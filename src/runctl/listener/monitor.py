"""Finds a feed's partitions, and raises the replica's alarm while a topic is silent."""

import logging
import queue
import time
from collections.abc import Sequence

from confluent_kafka import Consumer, KafkaException, TopicPartition

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.client.client import Client

logger = logging.getLogger(__name__)

# A start reads this many messages back in each partition. Their age then decides which of them count.
REPLAYED_MESSAGE_COUNT = 1000
_MAX_PROBE_INTERVAL_S = 5.0
_RETRY_INTERVAL_S = 0.5


class FeedMonitor:
    """Call `run` in a thread, with a consumer of its own, so that a slow probe delays no notice."""

    def __init__(
        self, client: Client, consumer: Consumer, topics: Sequence[str], heartbeat_topic: str | None, timeout_s: float
    ) -> None:
        self._client = client
        self._consumer = consumer
        self._heartbeat_topic = heartbeat_topic
        self._timeout_s = timeout_s
        self._probe_interval_s = min(_MAX_PROBE_INTERVAL_S, timeout_s / 4)
        self._known_partitions: set[tuple[str, int]] = set()
        self._errors: dict[str, str] = {}
        self._reported_cause: str | None = None
        # Each has the offset at which reading starts.
        self.new_partitions: queue.SimpleQueue[TopicPartition] = queue.SimpleQueue()
        # By topic: the monotonic time of its last answer to a probe, or for the heartbeat topic, of its last message.
        self.contact_times = dict.fromkeys(filter(None, [*topics, heartbeat_topic]), time.monotonic())
        self._start_time = time.monotonic()

    def run(self) -> None:
        while True:
            for topic in self.contact_times:
                try:
                    self._probe_topic(topic)
                    self._errors.pop(topic, None)
                except KafkaException as error:
                    self._errors[topic] = error.args[0].str()
            self._update_alarm()
            time.sleep(_RETRY_INTERVAL_S if self._errors else self._probe_interval_s)

    def _probe_topic(self, topic: str) -> None:
        metadata = self._consumer.list_topics(topic, self._probe_interval_s).topics[topic]
        if metadata.error:
            raise KafkaException(metadata.error)
        is_heartbeat = topic == self._heartbeat_topic
        for index in metadata.partitions:
            first, end = self._consumer.get_watermark_offsets(TopicPartition(topic, index), self._probe_interval_s)
            if (topic, index) not in self._known_partitions:
                self._known_partitions.add((topic, index))
                offset = end if is_heartbeat else max(first, end - REPLAYED_MESSAGE_COUNT)
                self.new_partitions.put(TopicPartition(topic, index, offset))
        if not is_heartbeat:
            self.contact_times[topic] = time.monotonic()

    def _update_alarm(self) -> None:
        causes = [
            f"{topic} ({self._errors.get(topic, 'no message arrives')})"
            for topic, contact_time in self.contact_times.items()
            if time.monotonic() - contact_time > self._timeout_s
        ]
        cause = f"the alert feed has been silent for over {self._timeout_s:g} s: {', '.join(causes)}" if causes else ""
        # The alarm of the previous start stays until every topic has answered this one.
        is_known = bool(causes) or min(self.contact_times.values()) > self._start_time
        if is_known and cause != self._reported_cause:
            try:
                self._client.set_replica_alarm(cause, "check the link to the internet, the broker and the credentials")
            except (UnavailableError, OutcomeUnknownError) as error:
                logger.warning("cannot update the alarm: %s", error)
            else:
                logger.info("%s", cause or "every topic answers")
                self._reported_cause = cause
