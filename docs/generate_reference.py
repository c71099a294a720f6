"""Rewrite the last section of commands.md and of api.md from the code: `python docs/generate_reference.py`."""

import inspect
from collections.abc import Iterable, Iterator
from pathlib import Path

import typer.main

from runctl.api_server.auth import get_required_role
from runctl.api_server.routes import load_route_modules
from runctl.cli.main import build_application
from runctl.cli.registry import COMMANDS


def get_summary(docstring: str | None) -> str:
    return " ".join((docstring or "").partition("\n\n")[0].split())


def iterate_command_lines() -> Iterator[str]:
    for name in sorted(COMMANDS):
        command = typer.main.get_command(build_application([name]))
        for word in name.split():
            command = command.commands[word]
        usage, descriptions = [f"runctl {name}"], []
        for parameter in command.params:
            if parameter.hidden or {"--config", "--json"} & set(parameter.opts):
                continue
            longest_name = max(parameter.opts, key=len)
            text = parameter.metavar or longest_name.strip("-").replace("-", "_").upper()
            if parameter.param_type_name == "option":
                names = "|".join([*parameter.opts, *parameter.secondary_opts])
                text = names if parameter.is_flag else f"{names} {text}"
            elif parameter.nargs == -1 and "..." not in text:
                text += "..."
            usage.append(text if parameter.required or text.startswith("[") else f"[{text}]")
            if parameter.help and longest_name != "--request-id":
                has_default = parameter.default not in (None, "") and not isinstance(parameter.default, bool)
                default = f" Default: `{parameter.default}`." if has_default else ""
                descriptions.append(f"- `{text}`: {parameter.help}{default}")
        yield from (f"### {name}", "", f"`{' '.join(usage)}`", "", get_summary(command.help), "")
        if descriptions:
            yield from (*descriptions, "")


def iterate_endpoint_lines() -> Iterator[str]:
    yield from ("| Endpoint | Role | Purpose |", "|---|---|---|")
    for route in sorted((r for module in load_route_modules() for r in module.router.routes), key=lambda r: r.path):
        (method,) = route.methods
        summary = get_summary(inspect.getdoc(route.endpoint))
        yield f"| `{method} {route.path}` | {get_required_role(route) or 'any'} | {summary} |"


def replace_last_section(filename: str, heading: str, lines: Iterable[str]) -> None:
    path = Path(__file__).with_name(filename)
    introduction = path.read_text(encoding="utf-8").partition(f"\n{heading}\n")[0]
    text = "\n".join([introduction, heading, "", "<!-- Written by generate_reference.py. -->", "", *lines])
    path.write_text(f"{text.rstrip()}\n", encoding="utf-8")


if __name__ == "__main__":
    replace_last_section("commands.md", "## Reference", iterate_command_lines())
    replace_last_section("api.md", "## Endpoints", iterate_endpoint_lines())
