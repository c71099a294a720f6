"""One check of all the promises, for the end of any test on a cluster from the fixtures."""

from collections import defaultdict

from runctl.api.schemas.data import DataSelection
from runctl.model.schedule import Window
from runctl.model.ticks import to_ticks
from runctl.runs.coverage import compute_coverage, list_record_slots
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.saves import SaveMeter, TraceReader
from runctl.sim.frontend.clock import open_clock
from tests.support.waiting import wait_until

RESUME_BOUND_S = 10.0


def check_promises(cluster, initial_slots=None, *, movable_slots=(), loss_reasons=()):
    """Let the dumps end, stop the runs, assert P1 to P6, and return the audit's report.

    `initial_slots` is an earlier result of `list_slots`: since then, only `movable_slots` may have changed owner.
    Ticks may be lost only for one of `loss_reasons`.
    """
    client = cluster.client
    finish_captures(cluster)
    if initial_slots is not None:
        assert list_moved_slots(cluster, initial_slots) <= set(movable_slots), "a healthy slot changed owner"
    runs, dumps = client.list_runs(), client.list_dumps()
    assert runs or dumps, "nothing was captured"
    run_numbers = [run.number for run in sorted(runs, key=lambda run: (run.start_tick, run.number))]
    assert run_numbers == sorted(set(run_numbers))
    losses = [gap for gap in client.list_gaps() if gap.reason.is_loss]
    assert [gap for gap in losses if gap.reason not in loss_reasons] == []
    captures = [(DataSelection(run=run.number), run) for run in runs]
    captures += [(DataSelection(dump=dump.number), dump) for dump in dumps]
    for selection, capture in captures:
        verification = client.verify_data(selection)
        assert verification.violations == []
        assert (verification.lost_ticks, verification.pending_ticks) == (capture.lost_ticks, 0)
    for dump in dumps:
        assert dump.state == ("incomplete" if dump.lost_ticks else "complete")
        earliest_stop_tick = max(alert.accepted_tick for alert in dump.alerts) + to_ticks(cluster.spec.dump.duration_s)
        assert dump.cancelled_by or dump.stop_tick >= earliest_stop_tick
    audit = audit_cluster(cluster)
    assert audit.ok, "\n".join(map(str, audit.violations))
    assert audit.verified_ticks > 0
    assert audit.pending_ticks == 0
    assert {reason for reason, tick_count in audit.lost_ticks_by_reason.items() if tick_count} <= set(loss_reasons)
    # A slot that was allowed to lose data had no capacity to resume on, so the bound does not apply to it.
    saves = iterate_saves(cluster, runs, dumps, {gap.slot for gap in losses if gap.reason != "alert_late"})
    assert [save for save in saves if save.unsaved_age_s >= RESUME_BOUND_S] == []
    return audit


def finish_captures(cluster):
    client = cluster.client
    dump_timeout_s = cluster.spec.dump.duration_s + 30
    wait_until(lambda: all(dump.state != "capturing" for dump in client.list_dumps()), dump_timeout_s)
    for run in client.list_runs():
        if run.state in ("running", "paused"):
            client.stop_run(run.partition, run_number=run.number)
    wait_until(lambda: all(run.state == "stopped" and not run.pending_ticks for run in client.list_runs()))


def list_moved_slots(cluster, initial_slots):
    epochs = {slot.slot: slot.epoch for slot in cluster.client.list_slots()}
    return {slot.slot for slot in initial_slots if epochs.get(slot.slot, slot.epoch) != slot.epoch}


def list_owned_slots(slots, servers):
    return {slot.slot for slot in slots if slot.server in servers}


def iterate_saves(cluster, runs, dumps, skipped_slots):
    """Yield the first acknowledgement of every requested range, timed by the generators' clock."""
    records_by_slot = defaultdict(list)
    for record in TraceReader(cluster.layout.logs_directory).read_new_records():
        records_by_slot[record.slot].append(record)
    assert records_by_slot, "the readout processes traced no acknowledgement"
    captures = [(cluster.client.get_run_record(run.number), run.start_tick) for run in runs]
    captures += [(cluster.client.get_dump_record(dump.number), dump.alerts[0].accepted_tick) for dump in dumps]
    clock = open_clock(cluster.frontends_directory)
    for capture, accepted_tick in captures:
        for slot in set(list_record_slots(capture)) - skipped_slots:
            windows = [
                Window(stream=stream, start_tick=start_tick, stop_tick=stop_tick, accepted_tick=accepted_tick)
                for stream, coverage in compute_coverage(capture, slot).items()
                for start_tick, stop_tick in coverage.requested
            ]
            yield from SaveMeter(cluster.spec, clock).measure_saves(records_by_slot[slot], windows)
