"""SNEWS 2.0 coincidence alerts, GCN notices and VOEvents.

A message that is recognized as an alert is never rejected for a bad field: missing a supernova costs more than a
dump with an inexact trigger time.
"""

import codecs
import hashlib
import json
from datetime import datetime
from typing import Any

from msgspec import Struct

from runctl.model.times import parse_timestamp
from runctl.runs.voevents import decode_voevent

MAX_ALERT_ID_LENGTH = 200
# A document that the JSON parser just accepts would exceed the recursion limit in a later step.
MAX_NESTING_DEPTH = 100
# Values of `alert_type` and `alert_tense` that mark a test. "mock" and "injected" occur in early GCN schemas.
_TEST_MARKERS = frozenset({"test", "injection", "injected", "mock"})
# The values of `alert_tense`, and a VOEvent's roles, that rule out a present event.
_KINDS_BY_TENSE = {
    "archival": "archival",
    "planned": "planned",
    "prediction": "planned",
    "commanded": "commanded",
    "utility": "utility",
}
_IDENTIFYING_FIELDS = frozenset({"alert_type", "alert_tense", "neutrino_times", "trigger_time"})


class Notice(Struct, frozen=True, kw_only=True):
    id: str
    trigger_time: datetime | None
    is_test: bool
    is_retraction: bool
    # What the notice says it is instead of a present supernova. It is empty if the notice could be one.
    kinds: frozenset[str]
    warnings: list[str]


def decode_notice(content: bytes) -> dict[str, Any]:
    """Raise ValueError unless `content` is a VOEvent, or a JSON object with a field that identifies a format."""
    if content.lstrip(codecs.BOM_UTF8 + codecs.BOM_UTF16 + b"\0 \t\r\n").startswith(b"<"):
        return decode_voevent(content.lstrip())
    try:
        document = json.loads(content)
    except (ValueError, RecursionError) as error:
        raise ValueError(f"the alert is not valid JSON: {error}") from error
    if not isinstance(document, dict) or document.keys().isdisjoint(_IDENTIFYING_FIELDS):
        raise ValueError(
            "expected a JSON object with alert_type and either neutrino_times (SNEWS 2.0) or trigger_time (GCN), "
            "or a VOEvent"
        )
    _check_nesting_depth(document)
    return document


def _check_nesting_depth(document: dict[str, Any]) -> None:
    containers: list[Any] = [document]
    for _ in range(MAX_NESTING_DEPTH):
        values = (value for item in containers for value in (item.values() if isinstance(item, dict) else item))
        containers = [value for value in values if isinstance(value, dict | list)]
    if containers:
        raise ValueError(f"the alert's JSON exceeds the limit of {MAX_NESTING_DEPTH} nested levels")


def parse_notice(document: dict[str, Any]) -> Notice:
    markers = f"{document.get('alert_type')} {document.get('alert_tense')}".lower().split()
    values = _to_list(document.get("neutrino_times") or document.get("trigger_time"))
    times = [time for value in values if (time := _parse_time(value))]
    warnings = []
    if not times:
        warnings.append("the alert has no ISO 8601 trigger time, so the time of its acceptance is used")
    elif len(times) < len(values):
        warnings.append(f"{len(values) - len(times)} of the alert's times are not ISO 8601, and were ignored")
    return Notice(
        id=_build_id(document, "subsequent" in markers),
        trigger_time=min(times, default=None),
        is_test=str(document.get("alert_type")).lower().startswith("test")
        or not _TEST_MARKERS.isdisjoint(markers)
        or document.get("is_test") is True,
        is_retraction="retraction" in markers,
        kinds=_find_kinds(document, markers),
        warnings=warnings,
    )


def _find_kinds(document: dict[str, Any], markers: list[str]) -> frozenset[str]:
    # The gravitational-wave observatories' own format has no `messenger`.
    default_messenger = "gw" if "superevent_id" in document else None
    messengers = {str(value).strip().lower() for value in _to_list(document.get("messenger", default_messenger))}
    tenses = {_KINDS_BY_TENSE[marker] for marker in markers if marker in _KINDS_BY_TENSE}
    return frozenset(tenses | messengers if messengers <= {"em", "gw"} else tenses)


def _to_list(value: object) -> list[object]:
    return value if isinstance(value, list) else [value]


def _parse_time(value: object) -> datetime | None:
    try:
        return parse_timestamp(str(value))
    except ValueError:
        return None


def _build_id(document: dict[str, Any], is_new_detection: bool) -> str:
    """A GCN ID is unique only within its mission, and a `subsequent` notice repeats it for another detection."""
    digest = hashlib.sha256(json.dumps(document, sort_keys=True).encode()).hexdigest()[:24]
    identifier = _to_list(document.get("id") or document.get("_id") or digest)[0]
    if not identifier or not str(identifier).strip():
        identifier = digest
    parts = [document.get("mission"), identifier, document.get("trigger_time") if is_new_detection else None]
    alert_id = "/".join(str(part) for part in parts if part)
    return alert_id if alert_id.strip() and len(alert_id) <= MAX_ALERT_ID_LENGTH and alert_id.isprintable() else digest
