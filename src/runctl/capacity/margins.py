"""Compares measured with required rates, and chooses the next node to measure. Nothing here does I/O.

A sample is a lower bound, so a resource's rate is the best of its latest samples. One good sample shows that it
suffices, and only SAMPLE_COUNT bad ones in a row show that it does not.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from runctl.capacity.demand import Requirement, ResourceId
from runctl.model.capacity import CAPACITY_CONDITION_KEY, RateSample, Resource, ResourceMargin
from runctl.model.formatting import format_count, format_rate
from runctl.model.health import Condition, Health
from runctl.model.identifiers import Incarnation
from runctl.model.spec import NodeSpec

SAMPLE_COUNT = 3
MIN_SAMPLE_INTERVAL_S = 2.0
MAX_SAMPLE_AGE_S = 3600.0
SERVER_RESOURCES = (Resource.LINK, Resource.CPU)

Requirements = Mapping[ResourceId, Requirement]


def iterate_node_margins(
    node: NodeSpec, samples: Sequence[RateSample], requirements: Requirements
) -> Iterator[ResourceMargin]:
    if not samples:
        return
    for resource in samples[-1].bytes_per_s:
        name = node.server.name if resource in SERVER_RESOURCES else node.name
        if requirement := requirements.get((resource, name)):
            yield ResourceMargin(
                resource=resource,
                name=name,
                required_bytes_per_s=requirement.bytes_per_s,
                lost_rack=requirement.lost_rack,
                measured_bytes_per_s=max(sample.bytes_per_s.get(resource, 0.0) for sample in samples),
                is_confirmed=len(samples) >= SAMPLE_COUNT,
            )


def merge_margins(margins: Iterable[ResourceMargin]) -> list[ResourceMargin]:
    """Return the lowest first. Of the measurements that several processes made of their server, the best counts."""
    best = {(entry.resource, entry.name): entry for entry in sorted(margins, key=lambda entry: entry.margin)}
    return sorted(best.values(), key=lambda entry: entry.margin)


def rank_measurement(
    node: NodeSpec,
    incarnation: Incarnation | None,
    samples: Sequence[RateSample],
    requirements: Requirements,
    now: float,
) -> tuple[int, float] | None:
    """Return None if `node` needs no measurement. The node with the lowest rank is measured next."""
    if not samples:
        return 1, -requirements[Resource.NETWORK, node.name].bytes_per_s
    latest, age_s = samples[-1], abs(now - samples[-1].time)
    if age_s < MIN_SAMPLE_INTERVAL_S:
        return None
    if any(entry.margin < 1 for entry in iterate_node_margins(node, [latest], requirements)):
        return 2 if list_shortfalls(iterate_node_margins(node, samples, requirements)) else 0, latest.time
    return (2, latest.time) if latest.incarnation != incarnation or age_s > MAX_SAMPLE_AGE_S else None


def list_shortfalls(margins: Iterable[ResourceMargin]) -> list[ResourceMargin]:
    return [entry for entry in margins if entry.is_confirmed and entry.margin < 1]


def list_capacity_conditions(margins: Sequence[ResourceMargin]) -> list[Condition]:
    if not (shortfalls := list_shortfalls(margins)):
        return []
    worst, *others = shortfalls
    scenario = f" after losing rack {worst.lost_rack}" if worst.lost_rack else ""
    cause = (
        f"a dump at the declared rates could not be saved{scenario}: "
        f"the {worst.description} reaches {format_rate(worst.measured_bytes_per_s)} of the required "
        f"{format_rate(worst.required_bytes_per_s)}"
    )
    if others:
        cause += f", and {format_count(len(others), 'more resource is', 'more resources are')} too slow"
    remedy = "see `runctl get capacity`; repair or add hardware, or correct the declared rates; then run a drill"
    return [Condition(key=CAPACITY_CONDITION_KEY, health=Health.AT_RISK, cause=cause, remedy=remedy)]
