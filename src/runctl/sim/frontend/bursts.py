"""Injects a burst by adding it to the front-ends' plans, from which the audit regenerates the same bytes."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from runctl.api.errors import BadInputError
from runctl.model.identifiers import Stream
from runctl.model.ticks import ceil_to_grid, to_ticks
from runctl.sim.errors import SimulationError
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.settings import PLAN_FILE, InjectedBurst, read_plan

# A fragment that was served must never change, so a burst starts at least this long after it is requested.
MIN_DELAY_S = 0.25
DEFAULT_FACTOR = 10.0
DEFAULT_DURATION_S = 0.5


def inject_burst(
    frontends_directory: Path,
    factor: float = DEFAULT_FACTOR,
    duration_s: float = DEFAULT_DURATION_S,
    delay_s: float = MIN_DELAY_S,
) -> InjectedBurst:
    """Multiply the rate of every reduced stream by `factor`."""
    limits = {
        "factor": (1, factor, 1000),
        "duration_s": (0.001, duration_s, 3600),
        "delay_s": (MIN_DELAY_S, delay_s, 3600),
    }
    for name, (minimum, value, maximum) in limits.items():
        if not minimum <= value <= maximum:
            raise BadInputError(f"{name}={value:g} must be between {minimum:g} and {maximum:g}")
    plans = {path: read_plan(path.parent) for path in frontends_directory.glob(f"*/{PLAN_FILE}")}
    if not plans:
        raise SimulationError(f"{frontends_directory} holds no synthetic front-end")
    clock, grid_ticks = open_clock(frontends_directory), next(iter(plans.values())).grid_ticks
    start_tick = ceil_to_grid(clock.get_present_tick() + to_ticks(delay_s), grid_ticks)
    burst = InjectedBurst(start_tick, ceil_to_grid(start_tick + to_ticks(duration_s), grid_ticks), factor)
    for path, plan in plans.items():
        streams = tuple(
            replace(traffic, injected_bursts=(*traffic.injected_bursts, burst))
            if traffic.stream is Stream.REDUCED
            else traffic
            for traffic in plan.streams
        )
        # There is no sync, because one can take longer than the delay.
        path.with_suffix(".new").write_bytes(msgspec.json.encode(replace(plan, streams=streams)))
    if clock.get_present_tick() > start_tick - to_ticks(MIN_DELAY_S / 2):
        raise SimulationError(f"no burst was injected, because writing the plans took too long for delay_s={delay_s:g}")
    for path in plans:
        path.with_suffix(".new").rename(path)
    return burst
