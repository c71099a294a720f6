"""The listener's options."""

from dataclasses import dataclass
from pathlib import Path

from runctl.listener.policy import is_test_source


@dataclass(frozen=True, kw_only=True)
class ListenerSettings:
    broker: str
    credentials_path: Path | None
    # Their names, and the broker's, decide whether these topics are real.
    topics: list[str]
    real_topics: list[str]
    test_topics: list[str]
    starts_drills: bool
    max_age_s: float
    silence_timeout_s: float

    def list_topics(self) -> list[str]:
        return list(dict.fromkeys([*self.topics, *self.real_topics, *self.test_topics]))

    def is_test_topic(self, topic: str) -> bool:
        return topic not in self.real_topics and (topic in self.test_topics or is_test_source(self.broker, topic))

    def list_topics_skipped_by_name(self) -> list[str]:
        """Return the topics whose notices start nothing, although the operator has not declared them to be tests."""
        if self.starts_drills:
            return []
        return [topic for topic in self.topics if self.is_test_topic(topic) and topic not in self.test_topics]
