"""A YAML document whose values can be traced back to their lines.

Scalars stay strings, and the schema converts them. YAML 1.1's own typing would read the rack name `no` as false, the
slot `010` as 8, and the rate `1e9` as text.
"""

import json
import re
from dataclasses import dataclass
from typing import Any

import yaml

from runctl.config.errors import ConfigError, KeyPath

MAX_NESTING_DEPTH = 32
MAX_EXPANDED_NODE_COUNT = 300_000
_MERGE_TAG = "tag:yaml.org,2002:merge"
_JSON_LITERAL_PATTERN = re.compile(r"true|false|-?(0|[1-9][0-9]{0,99})(\.[0-9]+)?([eE][-+]?[0-9]+)?")


class _Loader(yaml.CSafeLoader):
    yaml_implicit_resolvers: dict[Any, Any] = {}


_Loader.add_implicit_resolver(_MERGE_TAG, re.compile(r"^<<$"), ["<"])
_Loader.add_implicit_resolver("tag:yaml.org,2002:null", re.compile(r"^(?:~|null|)$"), ["~", "n", ""])


class RoundTripLoader(_Loader):
    """Also converts the numbers and booleans that PyYAML writes back with the same text."""


for _type_name, _pattern in [
    ("bool", "true|false"),
    ("int", "0|-?[1-9][0-9]{0,18}"),
    ("float", r"-?(0|[1-9][0-9]{0,9})\.(0|[0-9]{0,3}[1-9])"),
]:
    RoundTripLoader.add_implicit_resolver(f"tag:yaml.org,2002:{_type_name}", re.compile(f"^({_pattern})$"), None)


@dataclass(eq=False, slots=True)
class _NodeSize:
    """The size of a node with its aliases expanded."""

    node_count: int = 1
    depth: int = 0


def _construct_json(node: yaml.Node) -> Any:
    if isinstance(node, yaml.MappingNode):
        return {key.value: _construct_json(value) for key, value in node.value}
    if not isinstance(node, yaml.ScalarNode):
        return list(map(_construct_json, node.value))
    if node.tag.endswith(":null"):
        return None
    return json.loads(node.value) if not node.style and _JSON_LITERAL_PATTERN.fullmatch(node.value) else node.value


class Document:
    def __init__(self, text: str, filename: str) -> None:
        """Raise ConfigError unless `text` is one well-formed YAML document within the limits."""
        self._filename = filename
        content = text.encode(errors="surrogatepass")
        try:
            self._check_events(content)
            loader = _Loader(content)
            root = loader.get_single_node()
            if root is None:
                raise ConfigError(filename, [(1, "the file is empty")])
            self._root: yaml.Node = root
            self._check_keys(root)
            self.value: Any = loader.construct_document(root)
        except yaml.MarkedYAMLError as error:
            raise self._convert_syntax_error(error, text) from error
        except yaml.reader.ReaderError as error:
            raise ConfigError(filename, [(content.count(b"\n", 0, error.position) + 1, error.reason)]) from error

    def find_line(self, path: KeyPath) -> int:
        """Return the line of the value at `path`, or of its nearest ancestor that exists."""
        return self._find_node(path)[1]

    def construct_json(self, path: KeyPath) -> Any:
        """Return a value that no schema types. An unquoted scalar is a number or a boolean if it is one in JSON."""
        return _construct_json(self._find_node(path)[0])

    def _find_node(self, path: KeyPath) -> tuple[yaml.Node, int]:
        node = self._root
        mark = node.start_mark
        for part in path:
            if isinstance(node, yaml.SequenceNode) and isinstance(part, int):
                node = node.value[part]
                mark = node.start_mark
            elif isinstance(node, yaml.MappingNode) and (pairs := [p for p in node.value if p[0].value == part]):
                # A mapping's own keys come after those that it merged, and override them.
                key, node = pairs[-1]
                mark = key.start_mark
            else:
                break
        return node, int(mark.line) + 1

    def _build_error(self, mark: Any, cause: str) -> ConfigError:
        return ConfigError(self._filename, [(mark.line + 1, cause)])

    def _check_events(self, content: bytes) -> None:
        """Enforce the limits before any recursive code sees the document."""
        node_count = 0
        sizes_by_anchor: dict[str | None, _NodeSize] = {}
        ancestors = [_NodeSize()]
        for event in yaml.parse(content, _Loader):
            if tag := getattr(event, "tag", None):
                raise self._build_error(event.start_mark, f"the tag {tag!r} is not supported; quote the value")
            if isinstance(event, yaml.CollectionEndEvent):
                size = ancestors.pop()
            elif isinstance(event, yaml.AliasEvent):
                size = sizes_by_anchor.get(event.anchor, _NodeSize())
                if size in ancestors:
                    raise self._build_error(event.start_mark, f"the alias *{event.anchor} refers to its own parent")
                node_count += size.node_count
            elif isinstance(event, yaml.NodeEvent):
                # A long scalar counts as several values, which bounds the expanded size in bytes too.
                size = sizes_by_anchor[event.anchor] = _NodeSize(1 + len(getattr(event, "value", "")) // 32)
                node_count += size.node_count
            else:
                continue
            if len(ancestors) + size.depth > MAX_NESTING_DEPTH:
                raise self._build_error(event.start_mark, f"nesting exceeds the limit of {MAX_NESTING_DEPTH} levels")
            if isinstance(event, yaml.CollectionStartEvent):
                ancestors.append(size)
            else:
                ancestors[-1].node_count += size.node_count
                ancestors[-1].depth = max(ancestors[-1].depth, size.depth + 1)
            if node_count > MAX_EXPANDED_NODE_COUNT:
                cause = f"with its aliases expanded, the file exceeds the limit of {MAX_EXPANDED_NODE_COUNT} values"
                raise self._build_error(event.start_mark, cause)

    def _check_keys(self, node: yaml.Node) -> None:
        if isinstance(node, yaml.SequenceNode):
            for item in node.value:
                self._check_keys(item)
        elif isinstance(node, yaml.MappingNode):
            lines_by_key: dict[str, int] = {}
            for key, value in node.value:
                if not isinstance(key, yaml.ScalarNode):
                    raise self._build_error(key.start_mark, "a key must be a scalar")
                if key.value in lines_by_key:
                    cause = f"duplicate key {key.value!r}; it is already set on line {lines_by_key[key.value]}"
                    raise self._build_error(key.start_mark, cause)
                lines_by_key[key.value] = key.start_mark.line + 1
                self._check_keys(value)

    def _convert_syntax_error(self, error: yaml.MarkedYAMLError, text: str) -> ConfigError:
        lines = text.rstrip().split("\n")
        line_number = error.problem_mark.line + 1 if error.problem_mark else 1
        cause = f"invalid YAML: {error.problem}"
        if error.context and error.context_mark:
            cause += f" ({error.context} from line {error.context_mark.line + 1})"
        if line_number > len(lines):
            line_number, cause = len(lines), f"{cause}; the file may be truncated"
        elif re.match(r" *\t", lines[line_number - 1]):
            cause += "; indent with spaces, not tabs"
        else:
            cause += f"; the line is {lines[line_number - 1].strip()[:100]!r}"
        return ConfigError(self._filename, [(line_number, cause)])
