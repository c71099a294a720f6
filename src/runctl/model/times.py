"""The one parser of the times that people, scripts and alert sources give."""

import re
from datetime import UTC, datetime, timedelta

_LEAP_SECOND_PATTERN = re.compile(r"([T ]\d\d:?\d\d:?)60")


def parse_timestamp(text: str) -> datetime:
    """Parse an RFC 3339 or ISO 8601 time, which is in UTC unless it has an offset. Raise ValueError otherwise.

    Second 60 is the first second of the next minute, as in Unix time.
    """
    normalized, leap_second_count = _LEAP_SECOND_PATTERN.subn(r"\g<1>59", text.strip().upper(), count=1)
    try:
        time = datetime.fromisoformat(normalized.removesuffix("UTC").rstrip()) + timedelta(seconds=leap_second_count)
    except (ValueError, OverflowError) as error:
        raise ValueError(f"{text[:100]!r} is not an RFC 3339 time, such as 2030-01-31T08:00:00Z") from error
    return time if time.tzinfo else time.replace(tzinfo=UTC)
