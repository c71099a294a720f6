"""The topics, credentials and message formats of the two networks, through their own client libraries."""

import json
import secrets
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

import gcn_kafka
import msgspec
from confluent_kafka import Consumer, KafkaError, Message
from hop.auth import load_auth, select_matching_auth
from hop.io import Deserializer
from hop.models import JSONBlob

# Replicas share no group and commit no offset, so each of them receives every notice.
_CONSUMER_CONFIG = {
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "fetch.wait.max.ms": 250,
    "auto.offset.reset": "earliest",
    "reconnect.backoff.max.ms": 1000,
    "socket.keepalive.enable": True,
    "socket.timeout.ms": 10_000,
}

ErrorHandler = Callable[[KafkaError], None]


class Feed(Protocol):
    default_topics: tuple[str, ...]
    heartbeat_topic: str | None

    def create_consumer(self, broker: str, credentials_path: Path | None, handle_error: ErrorHandler) -> Consumer:
        """Without credentials, the connection is plain text."""

    def decode_content(self, message: Message) -> bytes: ...


class SnewsFeed:
    default_topics: tuple[str, ...] = ("snews2.alert",)
    heartbeat_topic: str | None = None

    def create_consumer(self, broker: str, credentials_path: Path | None, handle_error: ErrorHandler) -> Consumer:
        config = {**_CONSUMER_CONFIG, "bootstrap.servers": broker, "group.id": f"runctl-{secrets.token_hex(8)}"}
        if credentials_path:
            credential = select_matching_auth(load_auth(credentials_path), broker)
            # Hopskotch allows an account only the groups that start with its name.
            config |= {**credential(), "group.id": f"{credential.username}-{config['group.id']}"}
        return Consumer({**config, "error_cb": handle_error})

    def decode_content(self, message: Message) -> bytes:
        try:
            payload = Deserializer.deserialize(message)
        except Exception:
            # Each format's decoder raises its own exceptions. The API server raises an alarm if it cannot read these
            # bytes either.
            return message.value() or b""
        return json.dumps(payload.content).encode() if isinstance(payload, JSONBlob) else message.value() or b""


class _GcnCredentials(msgspec.Struct):
    client_id: str
    client_secret: str


class GcnFeed:
    default_topics: tuple[str, ...] = ("gcn.notices.snews2.coincidence", "gcn.notices.superk.sn_alert")
    heartbeat_topic: str | None = "gcn.heartbeat"

    def create_consumer(self, broker: str, credentials_path: Path | None, handle_error: ErrorHandler) -> Consumer:
        config: dict[str, Any] = {**_CONSUMER_CONFIG, "bootstrap.servers": broker}
        if credentials_path:
            credentials = msgspec.convert(tomllib.loads(credentials_path.read_text("utf-8-sig")), _GcnCredentials)
            # The library gets its token from auth.DOMAIN.
            config |= {**msgspec.structs.asdict(credentials), "domain": broker.partition(":")[0].removeprefix("kafka.")}
        else:
            config["security.protocol"] = "plaintext"
        return gcn_kafka.Consumer({**config, "error_cb": handle_error})

    def decode_content(self, message: Message) -> bytes:
        return message.value() or b""


FEEDS: dict[str, Feed] = {"snews": SnewsFeed(), "gcn": GcnFeed()}
