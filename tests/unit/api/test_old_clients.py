"""The API accepts every request of a client of release 0.2.0, and that client can parse its replies.

The sample is the `/openapi.json` of that release. Its clients ignore unknown fields, but not an unknown enum value.
"""

import gzip
import json
import re
from pathlib import Path

SAMPLE_PATH = Path(__file__).parent / "samples" / "openapi_0.2.0.json.gz"
# Patterns for the deliberate changes. CHANGELOG.md has an upgrade step for each.
KNOWN_CONFLICTS = [
    r"\.(saved_ticks|pending_ticks|progress|unsaved_age_s|ring_headroom_s) has type null",
    r"\.(reason|state) may be \['unknown'\]",
    r"\.reason may be \['cause_unknown', 'packet_loss', 'unknown'\]",
    # Only a cluster with `trigger_types` has these streams.
    r"\.(stream|streams\[\]) may be \['decisions', 'triggered'\]",
]
MIN_KEYWORDS = ("minimum", "exclusiveMinimum", "minLength", "minItems")
MAX_KEYWORDS = ("maximum", "exclusiveMaximum", "maxLength", "maxItems")


def inline_references(value, document, ancestors=()):
    if isinstance(value, list):
        return [inline_references(item, document, ancestors) for item in value]
    if not isinstance(value, dict):
        return value
    if name := value.get("$ref", "").rpartition("/")[2]:
        schema = {} if name in ancestors else document["components"]["schemas"][name]
        return inline_references(schema, document, (*ancestors, name))
    return {key: inline_references(item, document, ancestors) for key, item in value.items()}


def list_conflicts(sent, accepted, path):
    """Return the reasons for which a value of the schema `sent` may not satisfy the schema `accepted`."""
    if "anyOf" in sent:
        return [conflict for option in sent["anyOf"] for conflict in list_conflicts(option, accepted, path)]
    if "anyOf" in accepted:
        return min((list_conflicts(sent, option, path) for option in accepted["anyOf"]), key=len)
    if "type" in accepted and sent.get("type") != accepted["type"]:
        return [f"{path} has type {sent.get('type')} instead of {accepted['type']}"]
    conflicts = []
    if "enum" in accepted and (values := set(sent.get("enum", ["any"])) - set(accepted["enum"])):
        conflicts.append(f"{path} may be {sorted(values)}")
    conflicts += [f"{path} has a higher {key}" for key in MIN_KEYWORDS if accepted.get(key, 0) > sent.get(key, 0)]
    conflicts += [f"{path} has a lower {key}" for key in MAX_KEYWORDS if accepted.get(key, 2**64) < sent.get(key, 0)]
    sent_fields, accepted_fields = sent.get("properties", {}), accepted.get("properties", {})
    conflicts += [f"{path} lacks {name}" for name in accepted.get("required", ()) if name not in sent_fields]
    for name, schema in sent_fields.items():
        if name in accepted_fields:
            conflicts += list_conflicts(schema, accepted_fields[name], f"{path}.{name}")
        elif accepted.get("additionalProperties") is False:
            conflicts.append(f"{path} has the unknown field {name}")
    for key in ("items", "additionalProperties"):
        if isinstance(sent.get(key), dict) and isinstance(accepted.get(key), dict):
            conflicts += list_conflicts(sent[key], accepted[key], f"{path}[]")
    return conflicts


def describe_operations(document):
    """Return the schemas of the parameters, the request body and the reply of each operation."""

    def find_json_schema(message):
        return message.get("content", {}).get("application/json", {}).get("schema", {})

    operations = {}
    for path, methods in inline_references(document["paths"], document).items():
        for method, operation in methods.items():
            parameters = operation.get("parameters", [])
            parameter_schema = {
                "properties": {parameter["name"]: parameter["schema"] for parameter in parameters},
                "required": [parameter["name"] for parameter in parameters if parameter["required"]],
                "additionalProperties": False,
            }
            body, reply = operation.get("requestBody", {}), operation["responses"].get("200", {})
            operations[f"{method} {path}"] = parameter_schema, find_json_schema(body), find_json_schema(reply)
    return operations


def test_schemas_are_compatible_with_clients_of_the_previous_release(api):
    old = describe_operations(json.loads(gzip.decompress(SAMPLE_PATH.read_bytes())))
    new = describe_operations(api.create_http_client(api.expert_token).get("/api/v1/openapi.json").json())
    assert old.keys() <= new.keys()
    conflicts = []
    for name, (old_parameters, old_body, old_reply) in old.items():
        new_parameters, new_body, new_reply = new[name]
        conflicts += list_conflicts(old_parameters, new_parameters, f"{name} parameters")
        conflicts += list_conflicts(old_body, new_body, f"{name} body")
        conflicts += list_conflicts(new_reply, old_reply, f"{name} reply")
    unexpected = [conflict for conflict in conflicts if not re.search("|".join(KNOWN_CONFLICTS), conflict)]
    assert not unexpected, "\n".join(unexpected)


def test_new_enum_value_and_removed_field_are_conflicts():
    accepted = {"properties": {"state": {"enum": ["up"]}, "name": {}}, "required": ["name"]}
    sent = {"properties": {"state": {"enum": ["up", "down"]}}}
    assert list_conflicts(sent, accepted, "reply") == ["reply lacks name", "reply.state may be ['down']"]
