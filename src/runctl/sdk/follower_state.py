"""Encodes a follower's state so that it returns as it was stored.

Plain JSON would turn the key 5 into "5", and after a restart `state[5]` would begin again beside it. So a value that
JSON lacks is written as an object whose only key names its type, such as {"$tuple": [1, 2]}. Plain JSON would also
restore a list that is stored twice as two lists, and an update through one reference would no longer reach the other.
So mutable containers are numbered in the order of their first occurrence, and a later occurrence is {"$ref": index}.
Anything that would still come back different is refused.
"""

import base64
import json
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

from runctl.api.schemas.replicas import MAX_STATE_LENGTH

_DEFAULT_FACTORIES = (int, float, str, list, dict, set, Counter)
_DEFAULTDICT_TAGS: dict[object, str] = {factory: f"$defaultdict({factory.__name__})" for factory in _DEFAULT_FACTORIES}
# By tag, the function that creates an empty mapping. The tag's value is a list of [key, value] pairs.
_MAPPING_FACTORIES: dict[str, Callable[[], dict[Any, Any]]] = {
    "$dict": dict,
    "$Counter": Counter,
    "$OrderedDict": OrderedDict,
    **{_DEFAULTDICT_TAGS[factory]: partial(defaultdict, factory) for factory in _DEFAULT_FACTORIES},
}
_TAGS = frozenset({*_MAPPING_FACTORIES, "$tuple", "$set", "$frozenset", "$bytes", "$ref"})
_MAPPING_TYPES = (dict, Counter, OrderedDict, defaultdict)


class StateError(ValueError):
    """`follower.state` holds something that a checkpoint cannot restore."""


def encode_state(state: object) -> str:
    text = json.dumps(_convert_value(state, {}), separators=(",", ":"))
    if len(text) > MAX_STATE_LENGTH:
        raise StateError(f"follower.state has {len(text)} characters as JSON; the limit is {MAX_STATE_LENGTH}")
    return text


def decode_state(text: str) -> Any:
    return _restore_value(json.loads(text), [])


def _convert_value(value: Any, container_indexes: dict[int, int]) -> object:
    """Return `value` in JSON's types. `container_indexes` numbers the mutable containers visited so far, by `id`."""
    value_type = type(value)
    if value is None or value_type in (bool, int, float, str):
        return value
    if value_type in (list, set, *_MAPPING_TYPES):
        if id(value) in container_indexes:
            return {"$ref": container_indexes[id(value)]}
        container_indexes[id(value)] = len(container_indexes)
    if value_type is list:
        return [_convert_value(item, container_indexes) for item in value]
    if value_type is dict and all(type(key) is str and key not in _TAGS for key in value):
        return {key: _convert_value(item, container_indexes) for key, item in value.items()}
    tag = _get_defaultdict_tag(value) if value_type is defaultdict else f"${value_type.__name__}"
    if value_type in _MAPPING_TYPES:
        return {tag: [[_convert_value(part, container_indexes) for part in pair] for pair in value.items()]}
    if value_type in (tuple, set, frozenset):
        return {tag: [_convert_value(item, container_indexes) for item in value]}
    if value_type is bytes:
        return {tag: base64.b64encode(value).decode()}
    raise StateError(
        f"follower.state holds a value of type {value_type.__name__}, which a checkpoint cannot restore; use None, "
        f"bool, int, float, str, bytes, list, tuple, set, frozenset, dict, defaultdict, OrderedDict or Counter "
        f"instead of {value!r:.100}"
    )


def _get_defaultdict_tag(mapping: defaultdict[Any, Any]) -> str:
    if mapping.default_factory not in _DEFAULT_FACTORIES:
        names = ", ".join(factory.__name__ for factory in _DEFAULT_FACTORIES)
        raise StateError(
            f"follower.state holds a defaultdict with default_factory={mapping.default_factory!r}, which a checkpoint "
            f"cannot restore; use one of {names}, or a dict with setdefault"
        )
    return _DEFAULTDICT_TAGS[mapping.default_factory]


def _restore_value(value: Any, containers: list[Any]) -> Any:
    """Invert `_convert_value`. A mutable container joins `containers` before its items, as it was numbered there."""
    if isinstance(value, list):
        items: list[Any] = []
        containers.append(items)
        items.extend(_restore_value(item, containers) for item in value)
        return items
    if not isinstance(value, dict):
        return value
    if len(value) == 1 and value.keys() <= _TAGS:
        [(tag, content)] = value.items()
    else:
        tag, content = "$dict", value.items()
    match tag:
        case "$ref":
            return containers[content]
        case "$bytes":
            return base64.b64decode(content)
        case "$tuple":
            return tuple(_restore_value(item, containers) for item in content)
        case "$frozenset":
            return frozenset(_restore_value(item, containers) for item in content)
        case "$set":
            members: set[Any] = set()
            containers.append(members)
            members.update(_restore_value(item, containers) for item in content)
            return members
    mapping = _MAPPING_FACTORIES[tag]()
    containers.append(mapping)
    for key, item in content:
        mapping[_restore_value(key, containers)] = _restore_value(item, containers)
    return mapping
