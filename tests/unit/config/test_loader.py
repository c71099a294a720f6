"""A file works like a clean one, or is refused whole with file, line and cause."""

from pathlib import Path

import pytest
import yaml
from hypothesis import given, settings, strategies

from runctl.config import ConfigError, build_json_schema, load_config, load_config_file
from runctl.config.errors import MAX_CONFIG_BYTES
from runctl.config.schema import ProcessSection, ResourcesSection, ServerSection
from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec, PartitionSpec, ProcessSpec, ServerSpec, SlotSpec
from tests.support.api_server import CONFIG_TEXT


def test_file_resolves_to_a_spec_with_the_defaults_of_the_model():
    spec = load_config(CONFIG_TEXT)
    assert spec.servers[2] == ServerSpec(
        name="s3", site="underground", rack="r3", host="s3.invalid", roles=("storage",)
    )
    assert spec.slots[4] == SlotSpec(slot=4, module="m2", frontend=Address("frontend.invalid", 7300))
    assert spec == ClusterSpec(
        name="test",
        servers=spec.servers,
        slots=spec.slots,
        partitions=(PartitionSpec("main", ("m1", "m2")),),
        processes=(ProcessSpec(name="dqm", command=("sleep", "1000"), replicas=12),),
    )


def test_every_key_of_the_schema_reaches_the_spec():
    process_keys = (ProcessSection.model_fields.keys() - {"resources"}) | ResourcesSection.model_fields.keys()
    assert process_keys == set(ProcessSpec.__struct_fields__)
    assert ServerSection.model_fields.keys() | {"site", "rack", "row"} == set(ServerSpec.__struct_fields__)


def test_example_file_is_valid():
    assert len(load_config_file(Path(__file__).parents[3] / "examples/cluster.yaml").slots) == 16


@pytest.mark.parametrize(
    "content",
    [
        CONFIG_TEXT.encode("utf-8-sig"),
        CONFIG_TEXT.replace("\n", "\r\n"),
        CONFIG_TEXT.replace("\n", "  # Größe\n"),
        CONFIG_TEXT.rstrip(),
        f"---\n{CONFIG_TEXT}...\n",
        CONFIG_TEXT.replace("slots: 0-3", "slots: [0, 01, 2 - 3]"),
        CONFIG_TEXT.replace("slot_capacity: 16", "slot_capacity: 016"),
        CONFIG_TEXT.replace("- {name: s2,", "- &base {name: s2,").replace(
            "s3.invalid, roles: [storage]", "s3.invalid, <<: *base, slot_capacity: 0"
        ),
        yaml.safe_dump(yaml.safe_load(CONFIG_TEXT), default_flow_style=True),
    ],
    ids=["bom", "crlf", "comments", "no-final-newline", "markers", "slot-list", "leading-zero", "anchors", "flow"],
)
def test_equivalent_file_gives_the_same_spec(content):
    assert load_config(content) == load_config(CONFIG_TEXT)


@pytest.mark.parametrize(("name", "expected"), [("no", "no"), ("010", "010"), ("機架", "機架"), ("Su\u0308d", "Süd")])
def test_name_keeps_its_text(name, expected):
    assert load_config(CONFIG_TEXT.replace("name: r1", f"name: {name}")).servers[0].rack == expected


def test_ring_may_be_shorter_than_the_pretrigger():
    assert load_config(f"ring_depth_s: 2\n{CONFIG_TEXT}").ring_depth_s == 2


@pytest.mark.parametrize(
    ("old", "new", "expected_line", "expected_cause"),
    [
        ("replicas", "replcias", 26, "unknown key 'replcias'; did you mean 'replicas'?"),
        ("host: s2", "hots: s2", 10, "did you mean 'host'?"),
        ("replicas: 12", "replicas: 12\n    replicas: 1", 27, "duplicate key 'replicas'; it is already set on line 26"),
        ("replicas: 12", "replicas: many", 26, "valid integer"),
        ("replicas: 12", "replicas: true", 26, "valid integer"),
        ("replicas: 12", "replicas: 1.5", 26, "valid integer"),
        ("replicas: 12", "replicas: -1", 26, "greater than or equal to 0"),
        ("replicas: 12\n", "replicas:", 26, "may be truncated"),
        ("1000]\n    replicas: 12\n", "10", 25, "may be truncated"),
        ("[sleep, 1000]", "sleep 1000", 25, "valid list"),
        ("[sleep, 1000]", "[]", 25, "must name the program"),
        ("    replicas", "\treplicas", 26, "not tabs"),
        ("replicas: 12", "replicas: 1\x002", 26, "control characters"),
        ("replicas: 12", "replicas: !custom 12", 26, "tag"),
        ("replicas: 12", "replicas: *missing", 26, "undefined alias"),
        ("replicas: 12", "replicas: &a [*a]", 26, "its own parent"),
        ("replicas: 12", "replicas: 12\n---\nname: x", 27, "single document"),
        ("replicas: 12", "placement: {site: undergruond}", 26, "did you mean 'underground'?"),
        ("replicas: 12", "partition: other", 26, "unknown partition 'other'"),
        ("replicas: 12", "liveness: {interval_s: 1}", 26, "exactly one of command and tcp_port"),
        ("replicas: 12", "liveness: {tcp_prot: 1}", 26, "did you mean 'tcp_port'?"),
        ("name: dqm", "name: readout-s1", 24, "built-in daemon"),
        ("name: dqm", "name: ../dqm", 24, "invalid name"),
        ("name: s2", "name: a/b", 10, "invalid name"),
        ("name: s2", "name: s1", 10, "server 's1' is listed twice"),
        ("name: r2", "name: r1", 8, "rack 'r1' is listed twice"),
        ("slots: 4-15", "slots: 3-15", 22, "slot 3 is listed twice, first in module 'm1'"),
        ("slots: 4-15", "slots: 4-4000000000", 22, "exceeds the limit"),
        ("invalid:7300", "invalid", 17, "expected HOST:PORT"),
        ("s2.invalid", "s1.invalid", 10, "s1.invalid:7400 is already used by server 's1'"),
        ("s2.invalid", "192.0.2.300", 10, "IPv4"),
        ("s2.invalid", "s2.invalid, base_port: 65530", 10, "above 65535"),
        ("etcd, controller", "controller", 2, "no server has the role etcd"),
        (
            "      - name: r2",
            "          - {name: x, host: x, roles: [api]}\n      - name: r2",
            8,
            "already has the role",
        ),
        ("      - name: r3", "  - name: surface\n    racks:\n      - name: r3", 15, "must be at site 'underground'"),
        ("name: test", "name: test\nreplica_count: 4", 2, "storage in 4 racks"),
        ("        servers:", "        row: a\n        servers:", 1, "distinct rows"),
        ("name: test", "name: test\nring_depth_s: 0.49", 2, "too short"),
        ("name: test", "name: test\nring_depth_s: nan", 2, "finite"),
        ("name: test", "name: test\npartitions: [{name: a, modules: [m1]}]", 2, "'m2' is in no partition"),
        ("name: test", "name: test\npartitions: [{name: a, modules: [m1, m2, m1]}]", 2, "already in partition 'a'"),
        (CONFIG_TEXT, "# comment", 1, "the file is empty"),
        (CONFIG_TEXT, "- a", 1, "expected a mapping"),
    ],
    ids=lambda value: ascii(value)[:30],
)
def test_invalid_file_is_refused_with_line_and_cause(old, new, expected_line, expected_cause):
    with pytest.raises(ConfigError) as error:
        load_config(CONFIG_TEXT.replace(old, new), "lab.yaml")
    first_line = str(error.value).splitlines()[0]
    assert first_line.startswith(f"lab.yaml:{expected_line}: ")
    assert expected_cause in first_line


@pytest.mark.parametrize(("encoding", "expected_line"), [("latin-1", 5), ("utf-16", 1)])
def test_other_encoding_is_refused(encoding, expected_line):
    with pytest.raises(ConfigError, match=f":{expected_line}: invalid UTF-8"):
        load_config(CONFIG_TEXT.replace("r1", "Süd").encode(encoding))


@pytest.mark.parametrize(
    "text",
    [
        "#" * (MAX_CONFIG_BYTES + 1),
        "[\n" * 1_000_000,
        "a0: &a0 [x, x]\n" + "".join(f"a{n + 1}: &a{n + 1} [*a{n}, *a{n}]\n" for n in range(60)),
        "a0: &a0 [x]\n" + "".join(f"a{n + 1}: &a{n + 1} {'[' * 20}*a{n}{']' * 20}\n" for n in range(100)),
        f"a: &a {'x' * 1_000_000}\nb: [{'*a, ' * 1000}]",
    ],
    ids=["size", "depth", "alias-count", "alias-depth", "alias-bytes"],
)
def test_file_past_a_limit_is_refused(text):
    with pytest.raises(ConfigError, match="exceeds the limit"):
        load_config(text)


@settings(max_examples=500)
@given(
    strategies.integers(0, len(CONFIG_TEXT)),
    strategies.integers(0, len(CONFIG_TEXT)),
    strategies.text(" \n\t\r:-?[]{},&*!|>'\"%#<~=a0é", max_size=6),
)
def test_damaged_file_loads_or_names_a_line(offset, deleted_count, inserted):
    try:
        assert load_config(CONFIG_TEXT[:offset] + inserted + CONFIG_TEXT[offset + deleted_count :], "f").slots
    except ConfigError as error:
        assert str(error).split(":")[1].isdecimal()


def test_json_schema_forbids_unknown_keys():
    schema = build_json_schema()
    assert schema["required"] == ["name", "sites", "modules"]
    sections = [schema, *(item for item in schema["$defs"].values() if item["type"] == "object")]
    assert all(section["additionalProperties"] is False for section in sections)
