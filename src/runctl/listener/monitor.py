"""Decides whether the listener would hear a notice now. It does no I/O.

The only evidence that counts is that the consumer which forwards has fetched a partition up to its end. A broker can
answer queries for metadata and offsets, and still refuse that consumer's fetches.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple


class Partition(NamedTuple):
    topic: str
    number: int


class FeedMonitor:
    """It outlives the connections. All times are monotonic."""

    def __init__(self, topics: Sequence[str], heartbeat_topic: str | None, now: float) -> None:
        self.topics = [*topics, heartbeat_topic] if heartbeat_topic else list(topics)
        self._heartbeat_topic = heartbeat_topic
        self._start_time = self._heartbeat_time = now
        # When each partition was last fetched up to its end, or -inf.
        self._end_times: dict[Partition, float] = {}
        # When a broker last said that the topic does not exist.
        self._missing_times: dict[str, float] = {}
        # By topic: the last error since it was last fetched.
        self._errors: dict[str, str] = {}

    def record_partitions(self, topic: str, numbers: Sequence[int]) -> None:
        """A topic that has been recreated can have fewer partitions than before."""
        partitions = [Partition(topic, number) for number in numbers]
        others = {partition: time for partition, time in self._end_times.items() if partition.topic != topic}
        self._end_times = others | {partition: self.get_end_time(partition) for partition in partitions}

    def record_missing_topic(self, topic: str, now: float) -> None:
        self.record_partitions(topic, [])
        self._missing_times[topic] = now
        self._errors[topic] = "the topic does not exist"

    def record_end(self, partition: Partition, now: float) -> None:
        if partition in self._end_times:
            self._end_times[partition] = now
            self._errors.pop(partition.topic, None)

    def record_heartbeat(self, now: float) -> None:
        self._heartbeat_time = now

    def record_error(self, topic: str | None, error: str) -> None:
        """A `topic` of None means all of them."""
        self._errors |= dict.fromkeys([topic] if topic else self.topics, error)

    def get_end_time(self, partition: Partition) -> float:
        """Return the last time at which `partition` had no unread message, or -inf."""
        return max(self._end_times.get(partition, -math.inf), self._missing_times.get(partition.topic, -math.inf))

    def find_oldest_end_time(self) -> float:
        return min(self._end_times.values(), default=-math.inf)

    def find_newest_end_time(self) -> float:
        return max(self._end_times.values(), default=-math.inf)

    def has_heard_all_topics(self) -> bool:
        return all(self._get_contact_time(topic) > self._start_time for topic in self.topics)

    def describe_silent_topics(self, since_time: float) -> list[str]:
        return [
            f"{topic} ({self._errors.get(topic) or self._describe_default_cause(topic)})"
            for topic in self.topics
            if max(self._start_time, self._get_contact_time(topic)) < since_time
        ]

    def _describe_default_cause(self, topic: str) -> str:
        return "no message arrives" if topic == self._heartbeat_topic else "a partition's broker answers no fetch"

    def _get_contact_time(self, topic: str) -> float:
        if topic == self._heartbeat_topic:
            return self._heartbeat_time
        if end_times := [time for partition, time in self._end_times.items() if partition.topic == topic]:
            return min(end_times)
        # GCN creates a topic with its first notice, which may be the next supernova. Its heartbeats show that the
        # listener has reached the right broker.
        return self._missing_times.get(topic, -math.inf) if self._heartbeat_topic else -math.inf
