import pytest

from runctl.capacity.sizing import compute_sizing, iterate_sizing_warnings
from runctl.config import ConfigError, load_config
from runctl.config.changes import describe_changes

BASE = """
name: test
replica_count: 1
sites: [{name: s, racks: [{name: r, servers: [{name: a, host: a.invalid, roles: [etcd, controller, api, storage]}]}]}]
modules: [{name: m, frontends: [{address: "f.invalid:1", slots: 0-9, raw_bytes_per_s: 1000000}]}]
"""


def load_types(entries):
    return load_config(f"{BASE}trigger_types: [{entries}]")


def test_the_default_rate_limit_keeps_long_windows_below_half_of_the_raw_stream():
    spec = load_types(
        "{name: short, before_s: 0.001, after_s: 0.002}, {name: long, before_s: 1, after_s: 1, slots: 2-3}"
    )
    assert [trigger_type.max_rate_hz for trigger_type in spec.trigger_types] == [100, 0.25]
    assert spec.slots_by_trigger_type == {"short": list(range(10)), "long": [2, 3]}
    assert spec.trigger_types[0].compute_window(1_000_000) == (937_500, 1_125_000)
    assert compute_sizing(spec).triggered_bytes_per_s == pytest.approx(10 * 0.3e6 + 2 * 0.5e6)


def test_sizing_warns_of_records_that_exceed_a_dump():
    spec = load_types("{name: a, before_s: 0, after_s: 0.1, max_rate_hz: 11, slots: [0, 4]}")
    assert "at max_rate_hz, the trigger records of slots 0,4 exceed the rate of a dump" in list(
        iterate_sizing_warnings(spec, compute_sizing(spec))
    )


def test_a_change_names_its_type():
    old, new = (load_types(f"{{name: a, before_s: 0, after_s: 0.1, prescale: {prescale}}}") for prescale in (1, 5))
    assert describe_changes(old, new) == ["trigger type a: prescale 1 -> 5"]


@pytest.mark.parametrize(
    ("entries", "expected_cause"),
    [
        ("{name: a, before_s: 0, after_s: 1}, {name: a, before_s: 0, after_s: 1}", "trigger type 'a' is listed twice"),
        ("{name: a, before_s: 0}", "'after_s' is missing"),
        ("{name: a, before_s: 0, after_s: 1.0e-12}", "the window is empty"),
        ("{name: a, before_s: 2, after_s: 1}", "allows at most 2.5 s"),
        ("{name: a, before_s: -1, after_s: 2}", "greater than or equal to 0"),
        ("{name: a, before_s: 0, after_s: 1, slots: 9-11}", "slot 10-11 is in no module"),
        ("{name: a, before_s: 0, after_s: 1, prescale: 0}", "greater than or equal to 1"),
        ("{name: a, before_s: 0, after_s: 1, max_rate_hz: .inf}", "max_rate_hz"),
        ("{name: a, before_s: 0, after_s: 1, max_rate: 3}", "did you mean 'max_rate_hz'"),
    ],
)
def test_bad_values_are_refused_with_their_cause(entries, expected_cause):
    with pytest.raises(ConfigError, match=expected_cause):
        load_types(entries)
