"""Rewrite the last section of commands.md, api.md and configuration.md: `python docs/generate_reference.py`.

All text comes from the code, except for the column "Meaning" of configuration.md, which is kept from the page.
"""

import inspect
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import typer.main

from runctl.api_server.auth import get_required_role
from runctl.api_server.routes import load_route_modules
from runctl.cli.main import build_application
from runctl.cli.registry import COMMANDS
from runctl.config import schema

DOCS_DIRECTORY = Path(__file__).parent
# The introduction of commands.md describes these.
GLOBAL_OPTIONS = {"--config", "--json"}
CONFIG_SECTIONS = {
    "Top level": schema.ConfigFile,
    "Servers": schema.ServerSection,
    "Front-ends": schema.FrontendSection,
    "Processes": schema.ProcessSection,
    "Trigger types": schema.TriggerTypeSection,
}
# Each key of these sections gets a row in its parent's table, such as `dump.duration_s`.
INLINED_CONFIG_SECTIONS = (schema.DumpSection, schema.ArchiveSection)


def get_summary(docstring: str | None) -> str:
    return " ".join((docstring or "").partition("\n\n")[0].split())


def load_command(name: str) -> Any:
    command = typer.main.get_command(build_application([name]))
    for word in name.split():
        command = command.commands[word]
    return command


def list_parameters(command: Any) -> list[Any]:
    return [p for p in command.params if not p.hidden and GLOBAL_OPTIONS.isdisjoint(p.opts)]


def is_optional_option(parameter: Any) -> bool:
    return parameter.param_type_name == "option" and not parameter.required


def format_syntax(parameter: Any) -> str:
    metavar = parameter.metavar or max(parameter.opts, key=len).strip("-").replace("-", "_").upper()
    if parameter.param_type_name == "option":
        names = "|".join([*parameter.opts, *parameter.secondary_opts])
        return names if parameter.is_flag else f"{names} {metavar}"
    if parameter.nargs == -1 and "..." not in metavar:
        metavar += "..."
    return metavar if parameter.required or metavar.startswith("[") else f"[{metavar}]"


def format_description(parameter: Any) -> str:
    has_default = parameter.default not in (None, "") and not isinstance(parameter.default, bool)
    default = f" Default: `{parameter.default}`." if has_default else ""
    return f"{parameter.help or ''}{default}".strip()


def find_shared_descriptions(commands: Iterable[Any]) -> dict[str, str]:
    """Map each option's syntax to its most frequent description, if several commands have that description."""
    options = [p for command in commands for p in list_parameters(command) if p.param_type_name == "option"]
    counts = Counter((format_syntax(option), format_description(option)) for option in options)
    shared_descriptions: dict[str, str] = {}
    for (syntax, description), count in counts.most_common():
        if count > 1 and description:
            shared_descriptions.setdefault(syntax, description)
    return shared_descriptions


def iterate_command_lines() -> Iterator[str]:
    commands = {name: load_command(name) for name in sorted(COMMANDS)}
    shared_descriptions = find_shared_descriptions(commands.values())
    yield from ("### Shared options", "", "These apply wherever a command names the option without describing it.", "")
    yield from (f"- `{syntax}`: {description}" for syntax, description in sorted(shared_descriptions.items()))
    for name, command in commands.items():
        usage, descriptions = [name], []
        for parameter in list_parameters(command):
            syntax, description = format_syntax(parameter), format_description(parameter)
            is_described = description not in ("", shared_descriptions.get(syntax))
            if is_described:
                descriptions.append(f"- `{syntax}`: {description}")
            if not is_optional_option(parameter):
                usage.append(syntax)
            elif not is_described:
                usage.append(f"[{syntax}]")
        yield from ("", f"#### `{' '.join(usage)}`", "", get_summary(command.help))
        if descriptions:
            yield from ("", *descriptions)


def iterate_endpoint_lines() -> Iterator[str]:
    routes = sorted((r for module in load_route_modules() for r in module.router.routes), key=lambda r: r.path)
    for role in (None, "viewer", "alert", "operator", "expert"):
        yield from (f"### Role `{role}`" if role else "### Any token", "")
        for route in routes:
            if get_required_role(route) == role:
                (method,) = route.methods
                yield f"- `{method} {route.path}`: {get_summary(inspect.getdoc(route.endpoint))}"
        yield ""


def iterate_config_defaults(section: type[schema.Section], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, field in section.model_fields.items():
        if field.annotation in INLINED_CONFIG_SECTIONS:
            yield from iterate_config_defaults(field.annotation, f"{prefix}{key}.")
        elif field.is_required():
            yield prefix + key, "required"
        elif field.default_factory or field.default in (None, [], {}):
            yield prefix + key, ""
        else:
            yield prefix + key, re.sub(r"\.0$|'", "", str(field.default).lower())


def iterate_config_lines() -> Iterator[str]:
    page = (DOCS_DIRECTORY / "configuration.md").read_text(encoding="utf-8")
    for title, section in CONFIG_SECTIONS.items():
        table = page.partition(f"\n### {title}\n")[2].partition("\n### ")[0]
        meanings = dict(re.findall(r"^\| `(\S+)` \|[^|]*\| (.+) \|$", table, re.MULTILINE))
        yield from (f"### {title}", "", "| Key | Default | Meaning |", "|---|---|---|")
        for key, default in iterate_config_defaults(section):
            if key not in meanings:
                raise ValueError(f"configuration.md has no row with a meaning for key {key!r} in section {title!r}")
            yield f"| `{key}` | {default} | {meanings[key]} |"
        yield ""


def replace_last_section(filename: str, heading: str, lines: Iterable[str]) -> None:
    path = DOCS_DIRECTORY / filename
    introduction = path.read_text(encoding="utf-8").partition(f"\n{heading}\n")[0]
    text = "\n".join([introduction, heading, "", "<!-- Written by generate_reference.py. -->", "", *lines])
    path.write_text(f"{text.rstrip()}\n", encoding="utf-8")


if __name__ == "__main__":
    replace_last_section("commands.md", "## Reference", iterate_command_lines())
    replace_last_section("api.md", "## Endpoints", iterate_endpoint_lines())
    replace_last_section("configuration.md", "## Keys", iterate_config_lines())
