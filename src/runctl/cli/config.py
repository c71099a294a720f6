"""Commands for the configuration file."""

import sys
from typing import Annotated

import typer
import yaml
from msgspec.structs import asdict

from runctl.api.schemas.config import ApplyResult
from runctl.capacity.sizing import compute_sizing, iterate_sizing_warnings
from runctl.cli.options import GLOBAL_OPTIONS, ConfigFileOption, RequestIdOption, create_client
from runctl.cli.output import escape_controls, print_json, print_result, print_table
from runctl.config import build_json_schema, load_config_file, read_config_text
from runctl.config.document import RoundTripLoader
from runctl.model.formatting import format_bytes, format_count, format_rate

DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Show the changes without making them.")]
ExpectedGenerationOption = Annotated[
    int | None, typer.Option("--expect-generation", metavar="N", help="Refuse unless N is the current generation.")
]


def apply_config(
    path: ConfigFileOption,
    expected_generation: ExpectedGenerationOption = None,
    dry_run: DryRunOption = False,
    request_id: RequestIdOption = None,
) -> None:
    """Validate a configuration file and make it the declared state."""
    result = create_client().apply_config(
        read_config_text(path),
        str(path),
        expected_generation=expected_generation,
        dry_run=dry_run,
        request_id=request_id,
    )
    _print_apply_result(result)


def roll_back_config(
    generation: Annotated[
        int | None, typer.Option(metavar="N", help="Default: the one before --expect-generation.")
    ] = None,
    expected_generation: ExpectedGenerationOption = None,
    dry_run: DryRunOption = False,
    request_id: RequestIdOption = None,
) -> None:
    """Return to an earlier configuration file. It needs --expect-generation or --generation."""
    _print_apply_result(
        create_client().roll_back_config(
            generation, expected_generation=expected_generation, dry_run=dry_run, request_id=request_id
        )
    )


def _print_apply_result(result: ApplyResult) -> None:
    if not result.changes:
        summary = f"No changes. The generation is still {result.generation}."
    elif result.dry_run:
        summary = f"Dry run: nothing was applied. The generation is still {result.generation}."
    else:
        summary = f"Applied generation {result.generation}."
    print_result(result, "\n".join([*result.changes, summary]))


def print_config(
    generation: Annotated[int | None, typer.Option(metavar="N", help="Default: the current generation.")] = None,
) -> None:
    """Print the applied file, as YAML that `apply` accepts."""
    text = create_client().get_config(generation).text
    if GLOBAL_OPTIONS.is_json:
        print_json(yaml.load(text, RoundTripLoader))
    elif sys.stdout.isatty():
        print(escape_controls(text.replace("\r\n", "\n").rstrip()))
    else:
        sys.stdout.buffer.write(text.encode())


def list_config_versions() -> None:
    """List the applied generations and their changes."""
    versions = create_client().list_config_versions()
    print_table(versions, ["generation", "time", "operator", ("changes", lambda version: "; ".join(version.changes))])


def check_config(path: ConfigFileOption) -> None:
    """Validate a configuration file without a cluster, and say how many cores, disks and links it needs."""
    spec = load_config_file(path)
    result = {"name": spec.name, "server_count": len(spec.servers), "slot_count": len(spec.slots)}
    sizing = compute_sizing(spec)
    warnings = list(iterate_sizing_warnings(spec, sizing))
    lines = [
        f"{path} is valid: {format_count(len(spec.servers), 'server')} and {format_count(len(spec.slots), 'slot')}."
    ]
    if sizing.dump_bytes_per_s:
        lines += [
            f"To save a dump of {format_rate(sizing.dump_bytes_per_s)} after a rack loss, readout and storage need:",
            f"  {format_count(sizing.core_count, 'core')}",
            f"  {format_count(sizing.disk_count, 'disk')} of {format_rate(sizing.disk_bytes_per_s)}",
            f"  {format_bytes(sizing.storage_bytes)} of disk space",
            f"  {format_count(sizing.link_count, 'link')} with a total of {format_rate(sizing.network_bytes_per_s)}",
        ]
    else:
        lines.append("Declare the front-ends' raw_bytes_per_s to see how many cores, disks and links it needs.")
    if sizing.triggered_bytes_per_s:
        limits = ", ".join(f"{item.name} {item.max_rate_hz:g} Hz" for item in spec.trigger_types)
        lines.append(
            f"At max_rate_hz ({limits}), trigger records take {format_rate(sizing.triggered_bytes_per_s)}, "
            f"or {format_bytes(sizing.triggered_bytes_per_s * 86400)} a day for each copy."
        )
    lines += (f"Warning: {warning}." for warning in warnings)
    print_result({**result, "required": asdict(sizing), "warnings": warnings}, "\n".join(lines))


def print_schema() -> None:
    """Print the configuration file's JSON Schema."""
    print_json(build_json_schema())
