"""The `sim burst` command."""

from typing import Annotated

import typer

from runctl.cli.options import parse_duration
from runctl.cli.output import print_result
from runctl.cli.sim import DirectoryOption
from runctl.sim.frontend import bursts


def inject_burst(
    directory: DirectoryOption,
    factor: Annotated[float, typer.Option(help="The multiple of the normal rate.")] = bursts.DEFAULT_FACTOR,
    duration: Annotated[str, typer.Option(metavar="TIME", help="Its length.")] = f"{bursts.DEFAULT_DURATION_S}s",
    delay: Annotated[str, typer.Option(metavar="TIME", help="The time until it starts.")] = f"{bursts.MIN_DELAY_S}s",
) -> None:
    """Raise the rate of every reduced stream for a moment, as a supernova would."""
    from runctl.sim.cluster import SimulatedCluster

    frontends_directory = SimulatedCluster.attach(directory).layout.frontends_directory
    burst = bursts.inject_burst(frontends_directory, factor, parse_duration(duration), parse_duration(delay))
    result = {"start_tick": str(burst.start_tick), "end_tick": str(burst.end_tick), "factor": factor}
    print_result(
        result, f"Injected a burst of {factor:g} times the rate in ticks [{burst.start_tick}, {burst.end_tick})."
    )
