import pytest

from runctl.config import ConfigError, load_config

BASE = """
name: test
replica_count: 1
sites: [{name: s, racks: [{name: r, servers: [{name: a, host: a.invalid, roles: [etcd, controller, api, storage]}]}]}]
modules: [{name: m, frontends: [{address: "f.invalid:1", slots: 0}]}]
"""


def test_parameters_are_typed_as_in_json():
    text = """
run_types:
  - &first {name: a, parameters: &shared {gain: 1e-5, count: 3, quoted: "3", mask: 010, word: no, 7: [true, null, ""]}}
  - {<<: *first, name: b}
  - {name: c, parameters: {count: 2.50, <<: *shared}}
"""
    expected = {"gain": 1e-5, "count": 3, "quoted": "3", "mask": "010", "word": "no", "7": [True, None, ""]}
    parameters = [run_type.parameters for run_type in load_config(BASE + text).run_types]
    assert parameters == [expected, expected, expected | {"count": 2.5}]


@pytest.mark.parametrize(
    ("text", "expected_cause"),
    [
        ("run_types: [{name: a}, {name: a}]", "run type 'a' is listed twice"),
        ("run_types: [{name: a, raw: true}]", "did you mean 'is_raw'"),
        ("run_types: [{name: a, parameters: {x: [1e999]}}]", "does not fit in 64 bits"),
        ("run_types: [{name: a, parameters: {x: " + 9000 * "y" + "}}]", "exceed the limit of 8192 bytes"),
        ("processes: [{name: p, command: [x], ports: [a-b, a_b]}]", "listed twice"),
        ("processes: [{name: p, command: [x], ports: [8080]}]", "invalid port name"),
        ("processes: [{name: p, command: [x], ports: [http], liveness: {tcp_port: htp}}]", "did you mean 'http'"),
        ("processes: [{name: p, command: [x], limits: {memory_bytes: 4}}]", "1048576"),
    ],
    ids=lambda value: value[:40],
)
def test_bad_values_are_refused_with_their_cause(text, expected_cause):
    with pytest.raises(ConfigError, match=expected_cause):
        load_config(BASE + text)
