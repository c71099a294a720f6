from datetime import UTC, datetime

from hypothesis import given
from hypothesis import strategies as st

from runctl.client.output_lines import merge_output_lines, parse_output_lines

FIRST = "no time\n2027-01-10 12:00:01,500 a\n  traceback\n2027-01-10 12:00:04,000 b\n"
SECOND = "[2027-01-10T13:00:02+01:00] c\n2027-13-45 12:00:00 invalid date\n2027-01-10 12:00:05 d"
TIME_TEXTS = st.from_regex(r"\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d([.,]\d{1,12})?(Z|[+-]\d\d:?\d\d)?", fullmatch=True)


def merge_last_words(since=None, until=None):
    outputs = parse_output_lines("first", FIRST), parse_output_lines("second", SECOND)
    return [line.text.split()[-1] for line in merge_output_lines(outputs, since, until)]


def test_lines_are_merged_by_time_and_a_line_without_one_follows_its_predecessor():
    assert merge_last_words() == ["time", "a", "traceback", "c", "date", "b", "d"]


def test_range_includes_its_ends():
    since, until = (datetime(2027, 1, 10, 12, 0, second, tzinfo=UTC) for second in (2, 4))
    assert merge_last_words(since, until) == ["c", "date", "b"]


@given(st.lists(st.tuples(TIME_TEXTS | st.just(""), st.text()).map("".join), min_size=1))
def test_any_output_is_kept_whole_and_in_order(texts):
    output = "".join(f"{text}\n" for text in texts)
    lines = merge_output_lines([parse_output_lines("process", output)], None, None)
    assert "".join(f"{line.text}\n" for line in lines) == output
