"""The `bench` command."""

import math
import secrets
from operator import itemgetter
from pathlib import Path
from typing import Annotated, Any

import typer

from runctl.api.errors import BadInputError
from runctl.cli.options import parse_duration
from runctl.cli.output import format_fields, format_table, print_notice, print_result
from runctl.cli.sim import OverridesOption
from runctl.model.formatting import format_bytes

DEFAULT_NOISE_DURATION = "30m"
DEFAULT_FAULT_COUNT = 100
_NAME_HELP = (
    "rack-loss, leader-rack-loss, no-control-rack-loss, two-rack-loss, process-kill, row-loss, peer-rack-loss, "
    "slow-server, cpu-shortage, loaded-rack-loss, real-rate, overload, noise, chaos, triggers, transitions or "
    "throughput."
)
_CEILING_NOTE = "These figures are a CPU ceiling: with --storage {storage}, no payload is written to a disk."
_TRIAL_COLUMNS = (
    "peak_unsaved_age_s",
    "min_ring_headroom_s",
    "resume_s",
    "orphaned_slots",
    "healthy_moves",
    "lost_ticks",
    "audit_ok",
)


def run_bench(
    name: Annotated[str, typer.Argument(help=_NAME_HELP)],
    profile: Annotated[str | None, typer.Option(metavar="NAME", help="Default: the benchmark's own.")] = None,
    trial_count: Annotated[int | None, typer.Option("--trials", min=1, help="Default: the benchmark's own.")] = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**53, help="For traffic and faults. Default: random.")] = None,
    duration: Annotated[
        str | None, typer.Option(metavar="TIME", help=f"noise: the trial's length. Default: {DEFAULT_NOISE_DURATION}.")
    ] = None,
    fault_count: Annotated[
        int | None,
        typer.Option(
            "--faults",
            min=0,
            help=f"chaos: faults per trial. Default: {DEFAULT_FAULT_COUNT}. "
            "With --bursts, 0 leaves only each burst's own fault.",
        ),
    ] = None,
    trigger_program: Annotated[
        Path | None,
        typer.Option(
            "--trigger", metavar="FILE", exists=True, dir_okay=False, help="Run this Python trigger on all slots."
        ),
    ] = None,
    burst_count: Annotated[
        int | None,
        typer.Option("--bursts", min=1, help="chaos: bursts per trial, each of which --trigger must turn into a dump."),
    ] = None,
    controller_cpu_percent: Annotated[
        int | None, typer.Option(min=1, max=100, help="Failover benchmarks: each controller's share of one core.")
    ] = None,
    load_fraction: Annotated[
        float | None,
        typer.Option("--load", min=0.001, max=10, help="The dump rate as a fraction of this machine's roofline."),
    ] = None,
    roofline_bytes_per_s: Annotated[
        int | None,
        typer.Option(
            "--roofline",
            min=10**6,
            max=10**11,
            help="Limit the disks so that they can save this many bytes per second, and use that as the roofline.",
        ),
    ] = None,
    slow_resource: Annotated[
        str | None,
        typer.Option("--resource", metavar="NAME", help="slow-server: link, disk or cpu. Default: each in turn."),
    ] = None,
    has_control_plane: Annotated[
        bool | None,
        typer.Option(
            "--control-plane/--no-control-plane",
            help="Whether the controllers and etcd run during the fault. "
            "Default: each in turn for slow-server, and they do for two-rack-loss.",
        ),
    ] = None,
    storage: Annotated[
        str | None,
        typer.Option(
            metavar="MEDIUM", help="real-rate: disk, or tmpfs or checksum, which give a CPU ceiling. Default: checksum."
        ),
    ] = None,
    fast_slot_count: Annotated[
        int | None, typer.Option("--fast-slots", min=1, max=12, help="real-rate: the number of fast slots. Default: 6.")
    ] = None,
    fast_bytes_per_s: Annotated[
        int | None,
        typer.Option(
            "--slot-rate", min=10**7, max=10**10, help="real-rate: a fast slot's bytes per second. Default: 1.7 GB/s."
        ),
    ] = None,
    has_no_fault: Annotated[bool, typer.Option("--no-fault", help="real-rate: no rack loses power.")] = False,
    overrides: OverridesOption = None,
    directory: Annotated[
        Path,
        typer.Option(metavar="DIR", envvar="TMPDIR", exists=True, file_okay=False, help="For the clusters' data."),
    ] = Path("/var/tmp"),
) -> None:
    """Run a benchmark on simulated clusters. The exit code is 1 after a loss, a broken promise or a healthy move."""
    from runctl.sim.bench import real_rate
    from runctl.sim.bench.runner import run_benchmark
    from runctl.sim.documents import parse_override

    duration_s = parse_duration(duration or DEFAULT_NOISE_DURATION)
    if duration is not None and (name != "noise" or duration_s <= 0):
        raise BadInputError("--duration must be positive, and applies only to the noise benchmark")
    if fault_count is not None and name != "chaos":
        raise BadInputError("--faults applies only to the chaos benchmark")
    if fault_count is not None and (fault_count == 0) != bool(burst_count):
        raise BadInputError(f"--faults {fault_count} is invalid: expected 0 with --bursts, and at least 1 without")
    if load_fraction is not None and (name == "throughput" or math.isnan(load_fraction)):
        raise BadInputError("--load must be a number, and does not apply to the throughput benchmark")
    result = run_benchmark(
        name,
        profile=profile,
        trial_count=trial_count,
        seed=secrets.randbits(32) if seed is None else seed,
        overrides=dict(map(parse_override, overrides or ())),
        duration_s=duration_s,
        fault_count=DEFAULT_FAULT_COUNT if fault_count is None else fault_count,
        controller_cpu_percent=controller_cpu_percent,
        load_fraction=load_fraction,
        roofline_bytes_per_s=roofline_bytes_per_s,
        slow_resource=slow_resource,
        has_control_plane=has_control_plane,
        trigger_program=trigger_program,
        burst_count=burst_count or 0,
        real_rate_options=real_rate.Options(storage, fast_slot_count, fast_bytes_per_s, has_fault=not has_no_fault),
        parent_directory=directory,
        report_progress=print_notice,
    )
    print_result(result, _format_result(result))
    if not result["ok"]:
        raise typer.Exit(1)


def _format_metric(name: str, value: object) -> object:
    if isinstance(value, int | float) and "bytes" in name:
        return format_bytes(value)
    return f"{value:.3f}" if isinstance(value, float) else value


def _format_result(result: dict[str, Any]) -> str:
    summary, conditions = (
        {name: _format_metric(name, value) for name, value in metrics.items() if not isinstance(value, dict | list)}
        for metrics in (result, result["conditions"])
    )
    for name, median in result["medians"].items():
        summary[name] = f"{summary[name]} worst, {_format_metric(name, median)} median"
    rows = [{name: _format_metric(name, trial[name]) for name in _TRIAL_COLUMNS} for trial in result["trials"]]
    table = format_table(rows, [(name, itemgetter(name)) for name in _TRIAL_COLUMNS])
    violations = [
        violation
        for trial in result["trials"]
        for violation in (*trial["audit_violations"], *trial.get("violations", ()))
    ]
    notes = [_CEILING_NOTE.format(**conditions)] if conditions.get("is_cpu_ceiling") else []
    return "\n\n".join([format_fields(conditions), table, format_fields(summary), *notes, *violations])
