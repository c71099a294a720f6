"""The receivers of notifications, and the severities by which they choose them."""

import hashlib
from enum import StrEnum
from urllib.parse import urlsplit

from msgspec import Struct


class Severity(StrEnum):
    NOTICE = "notice"
    WARNING = "warning"
    CRITICAL = "critical"

    @property
    def level(self) -> int:
        return list(Severity).index(self)


class Webhook(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`url` and `headers` may hold secrets, so logs and alarms show only `label`."""

    url: str
    headers: dict[str, str] = {}
    min_severity: Severity = Severity.NOTICE

    @property
    def id(self) -> str:
        return hashlib.sha256(self.url.encode()).hexdigest()[:8]

    @property
    def label(self) -> str:
        return f"webhook {self.id} on {urlsplit(self.url).hostname}"

    def accepts_severity(self, severity: Severity) -> bool:
        return severity.level >= self.min_severity.level
