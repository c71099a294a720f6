"""The conditions that either kind of controller reports about itself: its reach, its CPU time and its clock."""

from collections.abc import Iterator, Mapping

from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.model.alarms import ISOLATION_KEY, NO_CAPACITY_KEY, OUTAGE_KEYS, STARVATION_KEY
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

STEP_NOTICE_S = 600.0


def select_known_conditions(conditions: list[Condition]) -> list[Condition]:
    """To a controller that is cut off, slots have no owner and data has no copy. It reports none of that.

    It does report the slots that it has left without an owner for lack of capacity, because it has committed that.
    """
    if not any(condition.key == ISOLATION_KEY for condition in conditions):
        return conditions
    return [condition for condition in conditions if condition.key in (ISOLATION_KEY, NO_CAPACITY_KEY, *OUTAGE_KEYS)]


def list_controller_conditions(store: TermStore, membership: Membership) -> Iterator[Condition]:
    if not store.is_reachable:
        yield Condition(
            key="store_unavailable",
            health=Health.AT_RISK,
            cause="the controller cannot reach a quorum of etcd: capture goes on, and survives the loss of one rack",
            remedy="restore the servers that have the etcd role",
        )
    if membership.visibility.is_cut_off:
        yield _describe_isolation(store, membership)
    elif membership.visibility.is_overloaded(membership.clock.time):
        yield Condition(
            key=STARVATION_KEY,
            health=Health.HEALTHY,
            cause=f"{store.controller_name} is starved of CPU time, so it cannot tell whether servers fail",
            remedy="check the load and the CPU limits of the servers that have the controller role",
        )


def _describe_isolation(store: TermStore, membership: Membership) -> Condition:
    servers, live_servers = membership.spec.servers, membership.list_live_servers()
    cause = (
        f"most servers do not answer {store.controller_name}, so their state is unknown: "
        "capture cannot be confirmed, and data may be lost"
    )
    remedy = "check the network of the controllers, and then the power and network that the racks share"
    live_sites = {server.site for server in servers if server.name in live_servers}
    # A cell's controller cannot tell whether the servers of other cells answer.
    other_servers = [
        server for server in membership.cluster_spec.servers if server.name not in membership.spec.servers_by_name
    ]
    live_sites.update(server.site for server in other_servers if server.slot_capacity)
    if silent_sites := sorted({server.site for server in servers if server.slot_capacity} - live_sites):
        cause = f"site {format_names(silent_sites)} is unreachable: {cause}"
        remedy = f"check the network link to site {format_names(silent_sites)}, and its power"
    return Condition(key=ISOLATION_KEY, health=Health.DEGRADED, cause=cause, remedy=remedy)


def describe_shortages(shortages: Mapping[NodeKind, str]) -> Iterator[Condition]:
    """`shortages` has a cause for each kind of daemon of which there are too few for one more failure."""
    if shortages:
        cause = "; ".join(shortages.values())
        remedy = "restore or undrain servers, or add capacity in another rack"
        yield Condition(
            key="no_spare_capacity", health=Health.AT_RISK, cause=cause, remedy=remedy, subjects=tuple(shortages)
        )


def list_cluster_clock_conditions(clock: DetectorClock) -> Iterator[Condition]:
    now = get_monotonic_time()
    if gain_ticks := clock.state.get_server_gain_ticks(now):
        yield Condition(
            key=f"server_clock/{clock.server_name}",
            health=Health.HEALTHY,
            cause=f"the clock of server {clock.server_name} runs {'fast' if gain_ticks > 0 else 'slow'}, by "
            f"{abs(to_seconds(gain_ticks)):.1f} s so far; the cluster clock and the front-ends are not affected",
            remedy="run `chronyc tracking` on that server; this ends when its time has been corrected",
            subjects=(clock.server_name,),
        )
    if (step := clock.state.latest_step) and now - step.time < STEP_NOTICE_S:
        cause = f"the cluster clock stepped by {to_seconds(step.step_ticks):+.1f} s to follow the front-ends"
        yield Condition(key="clock_step", health=Health.HEALTHY, cause=cause, remedy="check the timing system")
