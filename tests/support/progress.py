"""Capture progress, read from the generators' clock and the save traces. It is available while the API is not."""

import time

from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.sim.bench.saves import TraceReader
from runctl.sim.frontend.clock import open_clock
from tests.support.promises import RESUME_BOUND_S
from tests.support.waiting import wait_until

# A slot that no writer saves for this long loses data.
LONGER_THAN_RING_S = 11


def get_present_tick(cluster):
    return open_clock(cluster.frontends_directory).get_present_tick()


def sleep_until_tick(cluster, tick):
    time.sleep(max(0.0, open_clock(cluster.frontends_directory).to_monotonic_time(tick) - time.monotonic()))


def read_acknowledged_ticks(cluster, stream=Stream.REDUCED):
    """Return, for each slot, the end of the last range that storage has acknowledged."""
    records = sorted(TraceReader(cluster.layout.logs_directory).read_new_records(), key=lambda record: record.end_tick)
    return {record.slot: record.end_tick for record in records if record.stream_code == stream.code}


def wait_for_capture(cluster, duration_s=0.5, slots=None, stream=Stream.REDUCED):
    """Wait until `slots`, by default all, have saved the next `duration_s` of data. Fail after the 10 s of P5."""
    end_tick = get_present_tick(cluster) + to_ticks(duration_s)
    lagging_slots = set(cluster.spec.slots_by_id if slots is None else slots)
    reader = TraceReader(cluster.layout.logs_directory)

    def are_all_slots_saved():
        records = (record for record in reader.read_new_records() if record.stream_code == stream.code)
        lagging_slots.difference_update(record.slot for record in records if record.end_tick >= end_tick)
        return not lagging_slots

    # The set is formatted only on a timeout, when it holds the slots that still lag.
    wait_until(are_all_slots_saved, duration_s + RESUME_BOUND_S, description=("saves of slots", lagging_slots))


def start_capturing(cluster):
    """Start a run, wait until every slot has saved some of it, and return `list_slots()`."""
    cluster.client.start_run()
    wait_for_capture(cluster)
    return cluster.client.list_slots()


def start_dumping(cluster):
    """Like `start_capturing`, followed by an alert."""
    slots = start_capturing(cluster)
    cluster.client.send_alert()
    return slots


def wait_until_saved(cluster, tick, timeout_s=30):
    wait_until(lambda: all(slot.saved_tick >= tick for slot in cluster.client.list_slots()), timeout_s)
