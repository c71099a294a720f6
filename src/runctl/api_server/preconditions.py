"""The conditional requests of RFC 9110, section 13, for a resource that has a strong ETag and no modification time."""

import re
from collections.abc import Mapping
from http import HTTPStatus

_ENTITY_TAG_PATTERN = re.compile(r'(?:W/)?"[^"]*"')


def evaluate_preconditions(headers: Mapping[str, str], etag: str) -> HTTPStatus | None:
    """Return the status that replaces the response to a GET, if any. `headers` has lower-case names."""
    if "if-match" in headers and not _matches_any(headers["if-match"], {etag}):
        return HTTPStatus.PRECONDITION_FAILED
    if "if-none-match" in headers and _matches_any(headers["if-none-match"], {etag, f"W/{etag}"}):
        return HTTPStatus.NOT_MODIFIED
    return None


def is_range_applicable(headers: Mapping[str, str], etag: str) -> bool:
    """Return False if If-Range shows that the client's part is of another representation."""
    return headers.get("if-range", etag).strip() == etag


def _matches_any(header: str, etags: set[str]) -> bool:
    return header.strip() == "*" or not etags.isdisjoint(_ENTITY_TAG_PATTERN.findall(header))
