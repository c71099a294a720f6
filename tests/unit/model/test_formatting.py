import pytest

from runctl.model import formatting
from runctl.model.ticks import to_ticks


@pytest.mark.parametrize(
    ("function", "arguments", "expected_text"),
    [
        (formatting.format_number, [39.9973404303892], "40"),
        (formatting.format_number, [0.000123456], "0.000123"),
        (formatting.format_number, [1234567.8], "1,234,568"),
        (formatting.format_number, [100.0], "100"),
        (formatting.format_number, [-0.0], "0"),
        (formatting.format_count, [1, "extent"], "1 extent"),
        (formatting.format_count, [0, "extent"], "0 extents"),
        (formatting.format_count, [1200, "process has", "processes have"], "1,200 processes have"),
        (formatting.format_bytes, [999], "999 B"),
        (formatting.format_bytes, [999_999], "1 MB"),
        (formatting.format_rate, [5.25e6], "5.25 MB/s"),
        (formatting.format_duration, [0.25], "0.25 s"),
        (formatting.format_duration, [300.0], "5 min"),
        (formatting.format_duration, [7505], "2 h 5 min"),
        (formatting.format_slot_time, [to_ticks(1)], "1 slot-second"),
        (formatting.format_slot_time, [1], "0.000000016 slot-seconds"),
        (formatting.format_tick, [to_ticks(86_437), 37], "1970-01-02T00:00:00Z"),
    ],
)
def test_value_is_written_for_people(function, arguments, expected_text):
    assert function(*arguments) == expected_text
