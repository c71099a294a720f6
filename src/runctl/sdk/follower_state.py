"""Encodes a follower's state so that it returns as it was stored.

Plain JSON would turn the key 5 into "5", and after a restart `state[5]` would begin again beside it. So a value that
JSON lacks is written as an object whose only key names its type, such as {"$tuple": [1, 2]}. Anything that would still
come back different is refused.
"""

import base64
import json
from collections import Counter
from collections.abc import Callable
from typing import Any

from runctl.api.schemas.replicas import MAX_STATE_LENGTH

_DECODERS: dict[str, Callable[[Any], object]] = {
    "$dict": dict,
    "$Counter": lambda pairs: Counter(dict(pairs)),
    "$tuple": tuple,
    "$set": set,
    "$frozenset": frozenset,
    "$bytes": base64.b64decode,
}


class StateError(ValueError):
    """`follower.state` holds something that a checkpoint cannot restore."""


def encode_state(state: object) -> str:
    text = json.dumps(_convert_value(state, set()), separators=(",", ":"))
    if len(text) > MAX_STATE_LENGTH:
        raise StateError(f"follower.state has {len(text)} characters as JSON; the limit is {MAX_STATE_LENGTH}")
    return text


def decode_state(text: str) -> Any:
    return json.loads(text, object_hook=_restore_object)


def _convert_value(value: Any, container_ids: set[int]) -> object:
    """Return `value` in JSON's types. `container_ids` collects the mutable containers that have been visited."""
    if value is None or isinstance(value, (int, float, str)):
        return value
    value_type = type(value)
    if value_type in (list, dict, set, Counter):
        if id(value) in container_ids:
            raise StateError(
                f"follower.state refers to one {value_type.__name__} twice, but a restart would restore two; "
                f"store a copy of {value!r:.100}"
            )
        container_ids.add(id(value))
    if value_type is list:
        return [_convert_value(item, container_ids) for item in value]
    if value_type is dict and all(type(key) is str and key not in _DECODERS for key in value):
        return {key: _convert_value(item, container_ids) for key, item in value.items()}
    tag = f"${value_type.__name__}"
    if value_type in (dict, Counter):
        return {tag: [[_convert_value(part, container_ids) for part in pair] for pair in value.items()]}
    if value_type in (tuple, set, frozenset):
        return {tag: [_convert_value(item, container_ids) for item in value]}
    if value_type is bytes:
        return {tag: base64.b64encode(value).decode()}
    raise StateError(
        f"follower.state holds a value of type {value_type.__name__}, which a checkpoint cannot restore; use None, "
        f"bool, int, float, str, bytes, list, tuple, set, frozenset, dict or Counter instead of {value!r:.100}"
    )


def _restore_object(fields: dict[str, Any]) -> object:
    if len(fields) == 1:
        [(key, value)] = fields.items()
        if key in _DECODERS:
            return _DECODERS[key](value)
    return fields
