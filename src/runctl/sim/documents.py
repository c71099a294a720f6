"""Edits of a configuration in its parsed YAML form."""

import copy
from collections.abc import Iterator, Mapping
from typing import Any

import yaml

from runctl.api.errors import BadInputError

Document = dict[str, Any]


def format_document(document: Document) -> str:
    return yaml.dump(
        document, Dumper=yaml.CSafeDumper, sort_keys=False, default_flow_style=None, allow_unicode=True, width=120
    )


def parse_override(text: str) -> tuple[str, Any]:
    """Parse "KEY=VALUE", where VALUE is YAML."""
    key, _, value = text.partition("=")
    if not key or not value:
        raise BadInputError(f"invalid --set {text!r}: expected KEY=VALUE, for example dump.duration_s=10")
    try:
        return key, yaml.safe_load(value)
    except yaml.YAMLError as error:
        raise BadInputError(f"invalid --set {text!r}: the value is not YAML: {error}") from error


def apply_overrides(document: Document, overrides: Mapping[str, Any]) -> Document:
    """Return a copy of `document` with each dotted key set. A list item is selected by its name or its index."""
    document = copy.deepcopy(document)
    for dotted_key, value in overrides.items():
        *parent_keys, last_key = dotted_key.split(".")
        container: Any = document
        for key in parent_keys:
            index = _resolve_key(container, key, dotted_key)
            container = container.setdefault(index, {}) if isinstance(container, dict) else container[index]
        container[_resolve_key(container, last_key, dotted_key)] = value
    return document


def _resolve_key(container: object, key: str, dotted_key: str) -> str | int:
    if isinstance(container, dict):
        return key
    if isinstance(container, list):
        for index, item in enumerate(container):
            if key == str(index) or (isinstance(item, dict) and str(item.get("name")) == key):
                return index
    raise BadInputError(f"cannot set {dotted_key!r}: the configuration has no item {key!r} at that position")


def iterate_servers(document: Document) -> Iterator[Document]:
    for site in document["sites"]:
        for rack in site["racks"]:
            yield from rack["servers"]


def iterate_frontends(document: Document) -> Iterator[Document]:
    for module in document.get("modules", ()):
        yield from module["frontends"]
