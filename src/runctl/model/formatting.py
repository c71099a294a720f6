"""How messages write counts, quantities and times. JSON fields hold the exact values, and never pass through here."""

import math
from datetime import UTC, datetime

from runctl.model.ticks import convert_tick_to_time, to_seconds

_SIGNIFICANT_DIGIT_COUNT = 3
_BYTE_UNITS = ("B", "kB", "MB", "GB", "TB", "PB")


def format_number(value: float) -> str:
    """Round to three significant digits, or to a whole number. There is no exponent, and only 0 is written as 0."""
    if value == 0 or not math.isfinite(value):
        return f"{value:zg}"
    decimal_count = max(0, _SIGNIFICANT_DIGIT_COUNT - 1 - math.floor(math.log10(abs(value))))
    text = f"{value:,.{decimal_count}f}"
    return text.rstrip("0").rstrip(".") if decimal_count else text


def format_count(count: int, singular: str, plural: str | None = None) -> str:
    """Return "1 extent" or "1,200 extents". Both forms may include a verb, as in "slot has" and "slots have"."""
    return f"{count:,} {singular if count == 1 else plural or singular + 's'}"


def format_bytes(byte_count: float) -> str:
    value, unit_index = float(round(byte_count)), 0
    while round(abs(value)) >= 1000 and unit_index < len(_BYTE_UNITS) - 1:
        value, unit_index = value / 1000, unit_index + 1
    return f"{format_number(value)} {_BYTE_UNITS[unit_index]}"


def format_rate(bytes_per_s: float) -> str:
    return f"{format_bytes(bytes_per_s)}/s"


def format_duration(duration_s: float) -> str:
    """Return seconds below two minutes, and the two largest units from there on, as in "2 h 5 min"."""
    if duration_s < 120 or not math.isfinite(duration_s):
        return f"{format_number(duration_s)} s"
    minutes, seconds = divmod(round(duration_s), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    parts = [(days, "d"), (hours, "h"), (minutes, "min"), (seconds, "s")]
    first_index = next(index for index, (count, _) in enumerate(parts) if count)
    return " ".join(f"{count:,} {unit}" for count, unit in parts[first_index : first_index + 2] if count)


def format_slot_time(tick_count: int) -> str:
    """`tick_count` is a sum over slots, such as a run's `lost_ticks`."""
    number = format_number(to_seconds(tick_count))
    return f"{number} slot-second" if number == "1" else f"{number} slot-seconds"


def format_time(time: datetime) -> str:
    """Every option that takes a time accepts the result."""
    return time.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_tick(tick: int, utc_offset_s: int) -> str:
    """Return the UTC time of `tick`. `utc_offset_s` is that of the cluster's configuration."""
    return format_time(convert_tick_to_time(tick, utc_offset_s))
