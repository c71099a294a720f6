"""Comparison of values that may hold run parameters."""

import msgspec


def is_same_json(left: object, right: object) -> bool:
    """Unlike `==`, this tells 0 from false and 1 from 1.0, as a process that receives them does."""
    return left == right and msgspec.json.encode(left, order="deterministic") == msgspec.json.encode(
        right, order="deterministic"
    )
