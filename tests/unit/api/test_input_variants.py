"""Command-line values that differ from the documented form in letter case or whitespace."""

import pytest

from runctl.api.errors import BadInputError
from runctl.cli.options import parse_duration
from runctl.runs.parameters import parse_assignments
from tests.unit.api.test_restored_history import build_run, put_runs


@pytest.mark.xfail(
    reason="the filter is compared exactly, and is not validated",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the filter silently matches nothing"),
)
@pytest.mark.parametrize(
    ("table", "option", "value"), [("runs", "--type", "physics"), ("events", "--kind", "config_applied")]
)
def test_capitalized_filter_matches_or_is_reported(api, run_command, table, option, value):
    put_runs(api, build_run(1))
    assert run_command("get", table, option, value, "--json").parse_json()
    result = run_command("get", table, option, value.capitalize(), "--json")
    assert result.exit_code or result.stderr or result.parse_json(), "the filter silently matches nothing"


@pytest.mark.xfail(
    reason="the expected queue is compared as text",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the queue is reported as changed"),
)
def test_expected_queue_may_have_spaces(api, run_command):
    for _ in range(2):
        api.client.enqueue_run(60)
    result = run_command("queue", "clear", "--expect-queue", "q1, q2")
    assert "has changed" not in result.stderr, "the queue is reported as changed"
    assert result.exit_code in (0, 2)


@pytest.mark.xfail(
    reason="a duration has no whitespace, and only the shortest units",
    strict=True,
    raises=pytest.RaisesExc(BadInputError, match="^invalid duration"),
)
@pytest.mark.parametrize(("text", "expected_s"), [("10 s", 10), ("1min", 60)])
def test_duration_may_have_a_space_or_the_unit_min(text, expected_s):
    assert parse_duration(text) == expected_s


@pytest.mark.xfail(
    reason="a value that is not JSON is text",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the boolean is parsed as text"),
)
def test_boolean_parameter_may_be_capitalized():
    overrides = parse_assignments({"is_enabled": True}, ["is_enabled=False"])
    assert overrides == {"is_enabled": False}, "the boolean is parsed as text"
