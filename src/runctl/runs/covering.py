"""The few alerts of a series that request everything that the whole series does.

A source can send hundreds of overlapping alerts in one dump. Whoever captures, stores or repeats their windows keeps
only these, so that a further alert costs no more than the second.
"""

from collections.abc import Iterable
from typing import TypeVar

from runctl.model.control import Alert
from runctl.model.schedule import Window
from runctl.model.ticks import to_ticks

RequestT = TypeVar("RequestT", Alert, Window)

# An exclusion that waits for one window then begins after the next one's acceptance, and so waits for that one too.
MIN_OVERLAP_TICKS = to_ticks(0.5)


def select_covering(requests: Iterable[RequestT]) -> list[RequestT]:
    """Return a subset with the same ticks, which is as timely for each tick. Drills cover only drills."""
    chains: dict[bool, list[RequestT]] = {False: [], True: []}
    for request in sorted(requests, key=lambda entry: (entry.accepted_tick, entry.start_tick, -entry.stop_tick)):
        chain = chains[request.is_drill]
        if any(_covers_lookback(kept, request) and request.stop_tick <= kept.stop_tick for kept in chain):
            continue
        if (
            chain
            and chain[-1].stop_tick <= request.stop_tick
            and any(
                _covers_lookback(kept, chain[-1]) and request.accepted_tick + MIN_OVERLAP_TICKS <= kept.stop_tick
                for kept in chain[:-1]
            )
        ):
            chain.pop()
        chain.append(request)
    return chains[False] + chains[True]


def select_covering_alerts(alerts: Iterable[Alert]) -> list[Alert]:
    """Like `select_covering`, but a provisional alert can be withdrawn, so it covers only provisional ones."""
    alerts = sorted(alerts, key=lambda alert: (alert.is_provisional, alert.id))
    final_alerts = select_covering(alert for alert in alerts if not alert.is_provisional)
    return [*final_alerts, *(alert for alert in select_covering(alerts) if alert.is_provisional)]


def _covers_lookback(earlier: RequestT, later: RequestT) -> bool:
    is_sent_earlier = earlier.accepted_tick - earlier.delay_ticks <= later.accepted_tick - later.delay_ticks
    return is_sent_earlier and earlier.start_tick <= later.start_tick
