"""From the text of a configuration file to a ClusterSpec."""

from collections.abc import Iterable
from itertools import islice
from pathlib import Path
from typing import Any, get_args

import msgspec
from pydantic import ValidationError
from pydantic_core import ErrorDetails

from runctl.config.document import Document
from runctl.config.errors import MAX_CONFIG_BYTES, MAX_REPORTED_PROBLEMS, ConfigError, KeyPath, Problem
from runctl.config.frontends import check_frontends, list_frontend_processes
from runctl.config.rules import check_cluster, check_structure
from runctl.config.schema import ConfigFile, Section
from runctl.model.addresses import parse_address
from runctl.model.identifiers import FRONTEND_STREAMS
from runctl.model.names import describe_unknown_name, parse_slots
from runctl.model.slot_ranges import compress_slots
from runctl.model.spec import ClusterSpec
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.model.trigger_types import compute_default_max_rate

DEFAULT_PARTITION = "main"


def load_config(text: str | bytes, filename: str = "configuration") -> ClusterSpec:
    """Return the spec that `text` declares, with generation 0, or raise ConfigError."""
    document = Document(_decode_text(text, filename), filename)

    def report_problems(problems: Iterable[Problem]) -> None:
        causes = [
            (document.find_line(path), f"{_format_path(path)}: {cause}" if path else cause)
            for path, cause in islice(problems, MAX_REPORTED_PROBLEMS + 1)
        ]
        if causes:
            raise ConfigError(filename, causes) from None

    try:
        config = ConfigFile.model_validate(document.value)
    except ValidationError as error:
        # A misspelt key also leaves a key missing, and the misspelling is the better first line.
        report_problems(map(_convert_error, sorted(error.errors(), key=lambda details: details["type"] == "missing")))
        raise
    for index, run_type in enumerate(config.run_types):
        if run_type.parameters:
            run_type.parameters = document.construct_json(("run_types", index, "parameters"))
    report_problems(check_structure(config))
    report_problems(check_frontends(config))
    spec = _resolve_config(config)
    report_problems(check_cluster(config, spec))
    return spec


def read_config_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            return _decode_text(file.read(MAX_CONFIG_BYTES + 1), str(path))
    except OSError as error:
        raise ConfigError(str(path), [(None, f"cannot read the file: {error.strerror}")]) from error


def load_config_file(path: Path) -> ClusterSpec:
    return load_config(read_config_text(path), str(path))


def build_json_schema() -> dict[str, Any]:
    return {"$schema": "https://json-schema.org/draft/2020-12/schema", **ConfigFile.model_json_schema()}


def _decode_text(content: str | bytes, filename: str) -> str:
    data = content.encode(errors="surrogatepass") if isinstance(content, str) else content
    if len(data) > MAX_CONFIG_BYTES:
        raise ConfigError(filename, [(None, f"the file exceeds the limit of {MAX_CONFIG_BYTES} bytes")])
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise ConfigError(filename, [(line_number, "invalid UTF-8; save the file with the UTF-8 encoding")]) from error


def _format_path(path: KeyPath) -> str:
    return "".join(f"[{part}]" if isinstance(part, int) else f".{part[:100]}" for part in path).removeprefix(".")


def _convert_error(error: ErrorDetails) -> Problem:
    path, value = error["loc"], error["input"]
    if error["type"] == "extra_forbidden":
        return Problem(path, describe_unknown_name("key", str(path[-1]), _find_section(path[:-1]).model_fields))
    if error["type"] == "missing":
        return Problem(path[:-1], f"the required key {path[-1]!r} is missing")
    if value is None:
        return Problem(path, "the value is missing; the file may be truncated")
    if error["type"] == "value_error":
        return Problem(path, str(error["ctx"]["error"]))
    expectation = "expected a mapping" if error["type"] in ("model_type", "dict_type") else error["msg"]
    found = "a mapping" if isinstance(value, dict) else "a list" if isinstance(value, list) else repr(value)[:100]
    return Problem(path, f"{expectation.replace('Input should be', 'must be')}; found {found}")


def _find_section(path: KeyPath) -> type[Section]:
    section: Any = ConfigFile
    for key in path:
        if isinstance(key, str):
            annotation = section.model_fields[key].annotation
            # A nested section is annotated as itself, as a list of it, or as optional.
            section = next(iter(get_args(annotation)), annotation)
    return section  # type: ignore[no-any-return]


def _resolve_config(config: ConfigFile) -> ClusterSpec:
    fields = config.model_dump(exclude={"sites", "modules", "simulation"})
    fields["servers"] = [
        {**server.model_dump(), "roles": sorted(server.roles), "site": site.name, "rack": rack.name, "row": rack.row}
        for site in config.sites
        for rack in site.racks
        for server in rack.servers
    ]
    for server_fields in fields["servers"]:
        server_fields["disks"].sort(key=lambda disk: disk["path"])
    slots: list[dict[str, Any]] = []
    for module in config.modules:
        for frontend in module.frontends:
            shared = frontend.model_dump() | {"module": module.name, "frontend": parse_address(frontend.address)}
            shared["frontend_server"] = frontend.server
            shared["streams"] = [stream for stream in FRONTEND_STREAMS if stream in frontend.streams]
            slots += ({**shared, "slot": slot} for slot in parse_slots(frontend.slots))
    fields["slots"] = sorted(slots, key=lambda slot: slot["slot"])
    if not config.partitions:
        fields["partitions"] = [{"name": DEFAULT_PARTITION, "modules": [module.name for module in config.modules]}]
    fields["processes"] = [process | process["resources"] for process in fields["processes"]]
    fields["processes"] += list_frontend_processes(config)
    for type_fields in fields["trigger_types"]:
        type_fields["slots"] = type_fields["slots"] and compress_slots(set(parse_slots(type_fields["slots"])))
        if type_fields["max_rate_hz"] is None:
            type_fields["max_rate_hz"] = compute_default_max_rate(type_fields["before_s"] + type_fields["after_s"])
    return assign_trigger_streams(msgspec.convert(fields, ClusterSpec))
