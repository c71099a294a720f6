"""The parameters that one run overrides in its type.

A key names a parameter of the type, or a nested one with dots, as in `pulser.amplitude_mv`. An override keeps the JSON
type of the declared value. So a misspelt key or number is refused, and does not give a scan of twenty equal steps.
"""

import json
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from runctl.model.control import MAX_PARAMETER_BYTES
from runctl.model.names import describe_unknown_name

Parameters = dict[str, Any]

# The overrides of every queued run are part of the control record.
MAX_OVERRIDE_BYTES = 2048
MAX_NESTING_DEPTH = 16
_TYPE_NAMES = {
    bool: "true or false",
    int: "a number",
    float: "a number",
    str: "text",
    list: "a JSON array",
    dict: "a JSON object",
}


class ParameterError(ValueError):
    """An override is invalid. The message names its key."""


class _DeclaredParameter(NamedTuple):
    path: tuple[str, ...]
    value: Any


def parse_assignments(declared: Parameters | None, assignments: Sequence[str]) -> Parameters:
    """Parse texts of the form KEY=VALUE. `declared` is None if the configuration has no run types."""
    parameters_by_key = _index_parameters(declared or {})
    overrides: Parameters = {}
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        key = key.strip()
        if not separator or not key:
            raise ParameterError(f"invalid parameter {assignment[:100]!r}: expected KEY=VALUE")
        if key in overrides:
            raise ParameterError(f"parameter {key[:100]!r} is given twice")
        is_text = key in parameters_by_key and isinstance(parameters_by_key[key].value, str)
        overrides[key] = text if is_text else _parse_json_or_text(text)
    return overrides


def check_overrides(declared: Parameters | None, overrides: Parameters) -> None:
    """Raise ParameterError unless `overrides` suit `declared`. With `declared=None`, every key is valid."""
    for key, value in overrides.items():
        _check_value(key, value, depth=0)
    if declared is not None:
        _check_keys_and_types(declared, overrides)
    if _measure_json(overrides) > MAX_OVERRIDE_BYTES:
        raise ParameterError(f"as JSON, the given parameters exceed the limit of {MAX_OVERRIDE_BYTES} bytes")
    if _measure_json(apply_overrides(declared or {}, overrides)) > MAX_PARAMETER_BYTES:
        raise ParameterError(f"as JSON, the run's parameters would exceed the limit of {MAX_PARAMETER_BYTES} bytes")


def apply_overrides(declared: Parameters, overrides: Parameters) -> Parameters:
    parameters_by_key = _index_parameters(declared)
    result = declared
    for key, value in overrides.items():
        path = parameters_by_key[key].path if key in parameters_by_key else (key,)
        result = _replace_value(result, path, value)
    return result


def _replace_value(parameters: Parameters, path: Sequence[str], value: Any) -> Parameters:
    name, *nested_path = path
    return {**parameters, name: _replace_value(parameters[name], nested_path, value) if nested_path else value}


def _index_parameters(parameters: Mapping[str, Any], parent: tuple[str, ...] = ()) -> dict[str, _DeclaredParameter]:
    """Return every parameter by its dotted key. A name that itself has a dot hides a nested parameter of that key."""
    nested: dict[str, _DeclaredParameter] = {}
    direct: dict[str, _DeclaredParameter] = {}
    for name, value in parameters.items():
        path = (*parent, name)
        direct[".".join(path)] = _DeclaredParameter(path, value)
        if isinstance(value, dict):
            nested |= _index_parameters(value, path)
    return nested | direct


def _parse_json_or_text(text: str) -> Any:
    def reject_constant(name: str) -> None:
        raise ValueError(f"{name} is not JSON")

    try:
        return json.loads(text, parse_constant=reject_constant)
    except (ValueError, RecursionError):
        return text


def _check_keys_and_types(declared: Parameters, overrides: Parameters) -> None:
    parameters_by_key = _index_parameters(declared)
    for key, value in overrides.items():
        if key not in parameters_by_key:
            raise ParameterError(describe_unknown_name("parameter", key, parameters_by_key))
        path, declared_value = parameters_by_key[key]
        expected_type = _TYPE_NAMES.get(type(declared_value))
        if expected_type not in (None, _TYPE_NAMES.get(type(value))):
            given = json.dumps(value)[:100]
            raise ParameterError(f"parameter {key!r} must be {expected_type}, as in its run type, but is {given}")
        for length in range(1, len(path)):
            if (parent_key := ".".join(path[:length])) in overrides:
                raise ParameterError(f"parameter {key!r} is part of {parent_key!r}; give only one of them")


def _check_value(key: str, value: Any, depth: int) -> None:
    if depth > MAX_NESTING_DEPTH:
        raise ParameterError(f"parameter {key[:100]!r} exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting")
    if isinstance(value, dict | list):
        for child in value.values() if isinstance(value, dict) else value:
            _check_value(key, child, depth + 1)
    elif (isinstance(value, float) and not math.isfinite(value)) or (isinstance(value, int) and abs(value) >= 2**63):
        raise ParameterError(f"parameter {key[:100]!r} has a number that is not finite or does not fit in 64 bits")


def _measure_json(parameters: Parameters) -> int:
    try:
        return len(json.dumps(parameters, ensure_ascii=False).encode())
    except UnicodeEncodeError as error:
        raise ParameterError("a parameter has text that is not valid Unicode") from error
