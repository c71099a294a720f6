"""Commands for simulated clusters."""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from runctl.api.errors import BadInputError
from runctl.cli.options import parse_duration
from runctl.cli.output import print_notice, print_result, print_table
from runctl.model.formatting import format_count
from runctl.sim.faults import Corruption, Direction, FaultKind

if TYPE_CHECKING:
    from runctl.sim.cluster import SimulatedCluster
    from runctl.sim.documents import Document

_PROFILE_HELP = "small, six-racks, lab, large, production, two-cells, peer or real-rate."
_TARGET_HELP = "site/NAME, row/NAME, rack/NAME, server/NAME, process/NAME, module/NAME (its front-ends) or all."

DirectoryOption = Annotated[Path, typer.Option("--directory", metavar="DIR", help="The cluster's directory.")]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a configuration key, such as dump.duration_s=10."),
]
TargetsArgument = Annotated[list[str], typer.Argument(metavar="TARGET...", help=_TARGET_HELP)]


def print_profile(
    profile: Annotated[str, typer.Option(metavar="NAME", help=_PROFILE_HELP)] = "small",
    overrides: OverridesOption = None,
) -> None:
    """Print a profile as a configuration file for `sim up -f` and `apply -f`."""
    from runctl.sim.documents import format_document
    from runctl.sim.validation import validate_document

    document = _load_document(profile, None, overrides)
    validate_document(document)
    print_result(document, format_document(document).rstrip())


def start_cluster(
    directory: DirectoryOption,
    profile: Annotated[str | None, typer.Option(metavar="NAME", help=_PROFILE_HELP)] = None,
    file: Annotated[Path | None, typer.Option("--file", "-f", metavar="FILE", help="A configuration file.")] = None,
    overrides: OverridesOption = None,
    use_loopback: Annotated[bool, typer.Option("--loopback", help="Do not create network namespaces.")] = False,
    no_wait: Annotated[bool, typer.Option("--no-wait", help="Return once the configuration is applied.")] = False,
) -> None:
    """Boot a simulated cluster, wait until it is healthy, and write DIR/client.yaml."""
    from runctl.cli.console import format_console_instructions
    from runctl.sim.cluster import SimulatedCluster

    if (profile is None) == (file is None):
        raise BadInputError("pass exactly one of --profile NAME and -f FILE")
    cluster = SimulatedCluster.start(
        directory,
        _load_document(profile, file, overrides),
        use_loopback=use_loopback,
        wait_until_healthy=not no_wait,
        report_progress=print_notice,
    )
    cluster.detach()
    console_url = cluster.client.settings.list_console_urls()[0]
    result = {
        "directory": cluster.directory,
        "client_config": cluster.client_config_path,
        "endpoints": cluster.client.settings.endpoints,
        "console_url": console_url,
        "has_private_network": cluster.has_private_network,
    }
    print_result(
        result,
        f"The cluster is up, with {format_count(len(cluster.spec.servers), 'server')} "
        f"and {format_count(len(cluster.spec.slots), 'slot')}. Next:\n"
        f"  export RUNCTL_CONFIG={shlex.quote(str(cluster.client_config_path))}\n"
        "  runctl status\n"
        f"  runctl sim down --directory {shlex.quote(str(cluster.directory))}\n\n"
        + format_console_instructions(console_url),
    )


def stop_cluster(
    directory: DirectoryOption,
    keep_files: Annotated[bool, typer.Option("--keep-files", help="Keep the data and logs for inspection.")] = False,
) -> None:
    """End every process that `sim up` started, and delete the files that it created."""
    from runctl.sim.layout import ClusterLayout

    if ClusterLayout(directory).record_path.exists():
        _attach_cluster(directory).stop(keep_files=keep_files)
        print_result({"stopped": True}, f"Stopped the cluster in {directory}.")
    else:
        print_result({"stopped": False}, f"{directory} holds no simulated cluster, so nothing was stopped.")


def list_processes(directory: DirectoryOption) -> None:
    """List the OS processes of the simulated servers and front-ends."""
    print_table(_attach_cluster(directory).list_processes(), ["pid", "kind", "name", "server", "rack"])


def inject_fault(
    kind: Annotated[str, typer.Argument(help=f"{', '.join(FaultKind)}.")],
    targets: TargetsArgument,
    directory: DirectoryOption,
    duration: Annotated[str | None, typer.Option(metavar="TIME", help="End the fault after this time.")] = None,
    direction: Annotated[
        Direction | None, typer.Option(help="Network faults: the target's packets to drop. Default: both.")
    ] = None,
    is_one_way: Annotated[bool, typer.Option("--one-way", help="The same as --direction outbound.")] = False,
    peers: Annotated[
        list[str] | None,
        typer.Option(
            "--peer", metavar="TARGET", help="Network faults: only traffic with this target, role/KIND or network/data."
        ),
    ] = None,
    loss_percent: Annotated[float | None, typer.Option(help="packet-loss: default 1.")] = None,
    offset_s: Annotated[
        float | None,
        typer.Option(help="clock-step, frontend-clock: seconds, of either sign. Default: 3600, or 0 with --rate."),
    ] = None,
    delay_s: Annotated[
        float | None, typer.Option(help="slow-disk: seconds added to each sync. Default: 1, or 0 with --bytes-per-s.")
    ] = None,
    bytes_per_s: Annotated[
        float | None,
        typer.Option(help="slow-link: the rate each way, required. slow-disk: the write rate, by default unlimited."),
    ] = None,
    free_bytes: Annotated[int | None, typer.Option(help="full-disk: the space left. Default: 0.")] = None,
    rate: Annotated[float | None, typer.Option(help="frontend-clock: seconds counted per second; 0 stops it.")] = None,
    slots: Annotated[
        str | None, typer.Option(help="frontend-link-down, frontend-corrupt: for example 0-3,7. Default: all.")
    ] = None,
    corruption: Annotated[
        Corruption | None, typer.Option(help="frontend-corrupt: what is wrong. Default: payload-checksum.")
    ] = None,
    cpu_percent: Annotated[float | None, typer.Option(help="slow-cpu: the share of time to run. Default: 10.")] = None,
) -> None:
    """Inject a fault on one or more targets at once. It lasts until `sim restore`."""
    from runctl.api.targets import parse_slots_argument

    if is_one_way and direction:
        raise BadInputError("pass only one of --one-way and --direction")
    options: dict[str, Any] = {
        "duration_s": None if duration is None else parse_duration(duration),
        "direction": Direction.OUTBOUND if is_one_way else direction,
        "peers": peers,
        "loss_percent": loss_percent,
        "offset_s": offset_s,
        "delay_s": delay_s,
        "bytes_per_s": bytes_per_s,
        "free_bytes": free_bytes,
        "rate": rate,
        "slots": None if slots is None else parse_slots_argument(slots),
        "corruption": corruption,
        "cpu_percent": cpu_percent,
    }
    given_options = {name: value for name, value in options.items() if value is not None}
    effect_time = _attach_cluster(directory).inject_fault(kind, *targets, **given_options)
    result = {"kind": kind, "targets": targets, "monotonic_time_s": effect_time}
    print_result(result, f"Injected {kind} on {', '.join(targets)}.")


def restore_targets(targets: TargetsArgument, directory: DirectoryOption) -> None:
    """End every fault on the targets, and boot those that are down."""
    restore_time = _attach_cluster(directory).restore(*targets)
    print_result({"targets": targets, "monotonic_time_s": restore_time}, f"Restored {', '.join(targets)}.")


def _attach_cluster(directory: Path) -> "SimulatedCluster":
    from runctl.sim.cluster import SimulatedCluster

    return SimulatedCluster.attach(directory)


def _load_document(profile: str | None, path: Path | None, overrides: list[str] | None) -> "Document":
    from runctl.sim.documents import apply_overrides, parse_override
    from runctl.sim.profiles import build_profile
    from runctl.sim.validation import read_document

    document = read_document(path) if path else build_profile(profile or "")
    return apply_overrides(document, dict(map(parse_override, overrides or ())))
