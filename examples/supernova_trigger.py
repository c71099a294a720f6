"""A declared process that sends an alert when many slots' data rates rise together. See docs/triggers.md.

A real trigger decodes the payloads. This one uses only their size, which the simulator's `sim burst` multiplies.
"""

import math

from runctl.api.errors import OutcomeUnknownError
from runctl.client.client import Client
from runctl.model.gaps import Gap
from runctl.model.ticks import TICKS_PER_SECOND, to_seconds, to_ticks
from runctl.sdk import follow_slots

RATE_WINDOW_S = 0.1
BASELINE_WINDOW_S = 30.0
WARM_UP_S = 0.8
# A slot has a hit when its rate rises above this multiple of its baseline, by more than a few fragments explain.
HIT_FACTOR = 3.0
NOISE_BYTES = 2500
COINCIDENCE_TICKS = to_ticks(0.2)
COINCIDENCE_FRACTION = 0.25
MIN_COINCIDENCE_COUNT = 5


def find_hit_ticks(averages, fragments):
    """Update one slot's moving averages, and return the start tick of each fragment that is a hit."""
    rate, baseline, observed_s = averages
    hit_ticks = []
    for fragment in fragments:
        duration_s = to_seconds(fragment.end_tick - fragment.start_tick)
        sample, previous_rate = len(fragment.payload) / duration_s, rate
        rate += (sample - rate) * -math.expm1(-duration_s / RATE_WINDOW_S)
        if observed_s >= WARM_UP_S:
            threshold = HIT_FACTOR * baseline + NOISE_BYTES / RATE_WINDOW_S
            if previous_rate <= threshold < rate:
                hit_ticks.append(fragment.start_tick)
            # The limit keeps a burst from raising its own threshold.
            sample = min(rate, threshold / 2)
        observed_s = min(observed_s + duration_s, BASELINE_WINDOW_S)
        baseline += (sample - baseline) * duration_s / observed_s
    averages[:] = round(rate), round(baseline), round(observed_s, 3)
    return hit_ticks


def send_alert(client, burst_tick):
    """Retry until the alert is accepted. Another replica may place the same burst in a neighbouring second."""
    second = burst_tick // TICKS_PER_SECOND
    equivalent_ids = [f"burst-{second - 1}", f"burst-{second + 1}"]
    while True:
        try:
            result = client.send_alert(f"burst-{second}", trigger_tick=burst_tick, equivalent_ids=equivalent_ids)
        except OutcomeUnknownError as error:
            print(f"retrying the alert for tick {burst_tick}: {error}")
        else:
            print(f"burst at tick {burst_tick}: alert {result.disposition}, dump {result.number}")
            return


def main():
    # The rings hold enough data to learn the baselines again, so a restart need not wait for etcd.
    client, follower = Client.from_file(), follow_slots(live=True, require_checkpoint=False)
    # Everything that must survive a restart is in `state`.
    state = follower.state
    if not state:
        state.update(fragment_count=0, payload_bytes=0, averages={}, hit_ticks={}, burst_tick=0)
    print(f"following {len(follower.slots)} slots after {state['fragment_count']} fragments")
    for batch in follower:
        hits = []
        for slot, records in batch.items():
            fragments = [record for record in records if not isinstance(record, Gap)]
            state["fragment_count"] += len(fragments)
            state["payload_bytes"] += sum(len(fragment.payload) for fragment in fragments)
            averages = state["averages"].setdefault(slot, [0, 0, 0])
            hits += [(tick, slot) for tick in find_hit_ticks(averages, fragments)]
        slot_count = len(follower.slots)
        required_count = min(slot_count, max(MIN_COINCIDENCE_COUNT, COINCIDENCE_FRACTION * slot_count))
        for tick, slot in sorted(hits):
            state["hit_ticks"][slot] = tick
            coincident = [other for other in state["hit_ticks"].values() if abs(other - tick) <= COINCIDENCE_TICKS]
            if len(coincident) >= required_count and abs(tick - state["burst_tick"]) > TICKS_PER_SECOND:
                # An average takes up to its window to cross the threshold, and the look-back counts from the onset.
                state["burst_tick"] = min(coincident) - to_ticks(RATE_WINDOW_S)
                send_alert(client, state["burst_tick"])


if __name__ == "__main__":
    main()
