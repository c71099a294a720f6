"""Request IDs and the registry, on API servers whose controller finishes nothing."""

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError, OutcomeUnknownError, TooLargeError
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import Entry, Transaction
from runctl.frontend.clock import DetectorClock
from runctl.model.control import ControlRecord, PartitionRecord, PartitionState, RunState
from runctl.model.health import Condition, Health
from runctl.model.leases import LogState, SlotRecord
from runctl.model.ticks import to_ticks
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from runctl.runs.tables import CONTROL, DUMPS, REBUILD, RUNS


def store_configured_partition(api, last_run_number=0):
    partitions = {"main": PartitionRecord(state=PartitionState.CONFIGURED)}
    value = CONTROL.encode(ControlRecord(partitions=partitions, last_run_number=last_run_number))
    revision = api.store.get_entry(CONTROL.prefix).revision
    api.run_coroutine(api.store.commit(Transaction({CONTROL.prefix: revision}, {CONTROL.prefix: value})))


def test_rollover_whose_commit_reply_is_lost_applies_once(api):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    api.store.lost_reply_count = 1
    assert api.client.next_run(wait=False).number == 2
    assert [run.state for run in api.client.list_runs()] == ["stopping", "running"]


def test_refused_request_is_never_applied_by_a_later_attempt(api):
    store_configured_partition(api)
    api.conditions = [Condition(key="k", health=Health.DEGRADED, cause="slot 0 has no owner", remedy="r")]
    for _ in range(2):
        with pytest.raises(CommandRefusedError, match="slot 0 has no owner"):
            api.client.start_run(request_id="start", wait=False)
        api.conditions = []
    assert api.client.start_run(wait=False).number == 1


def test_control_lock_refuses_run_commands_but_not_alerts(api):
    store_configured_partition(api)
    api.create_user("day-shift", "operator").acquire_lock()
    with pytest.raises(CommandRefusedError, match="day-shift has held the control lock"):
        api.client.start_run(wait=False)
    assert api.client.send_alert().number == 1


def test_settled_dump_is_pending_while_its_logs_are_rebuilt(api):
    dump = replace(api.client.get_dump_record(api.client.send_alert().number), is_closed=True, is_settled=True)
    api.store.apply_transaction(Transaction({}, {DUMPS.build_key(1): DUMPS.encode(dump)}))
    assert api.client.get_dump(1).state == "complete"
    api.run_coroutine(api.store.commit(Transaction({REBUILD.prefix: 0}, {REBUILD.prefix: REBUILD.encode(0)})))
    logs = [LogProgress(slot.slot, stream, 0, []) for slot in api.spec.slots for stream in slot.streams]
    api.router.add(GetLogProgress, lambda *_: LogProgressList(None, logs))
    info = api.client.get_dump(1)
    assert info.state == "capturing" and info.pending_ticks > 0


def test_without_a_controller_committed_ticks_stay_saved_and_the_rest_is_unknown(api):
    dump = api.client.get_dump_record(api.client.send_alert().number)
    final_tick = dump.start_tick + to_ticks(0.5)
    for slot in api.spec.slots:
        record = SlotRecord(slot.slot, logs=dict.fromkeys(slot.streams, LogState(final_tick)))
        api.store.apply_transaction(Transaction({}, {SLOTS.build_key(slot.slot): SLOTS.encode(record)}))
    api.stop_controller()
    assert {(gap.start_tick, gap.reason) for gap in api.client.list_gaps(dump_number=1)} == {(final_tick, "unknown")}
    info = api.client.get_dump(1)
    assert (info.state, info.lost_ticks) == ("capturing", 0)
    assert (info.pending_ticks, info.saved_ticks, info.progress) == (None, None, None)


def test_registry_of_10_000_runs_is_listed_and_gap_queries_are_bounded(api):
    store_configured_partition(api)
    template = api.client.get_run_record(api.client.start_run(wait=False).number)
    for number in range(1, 10_001):
        start_tick = template.start_tick - to_ticks(100 * (10_001 - number))
        ticks = {"start_tick": start_tick, "stop_tick": start_tick + to_ticks(90)}
        run = replace(template, number=number, state=RunState.STOPPED, is_settled=True, **ticks)
        api.store.entries[RUNS.build_key(number)] = Entry(RUNS.build_key(number), RUNS.encode(run), 1)
    store_configured_partition(api, 10_000)
    assert [run.number for run in api.client.list_runs()] == list(range(1, 10_001))
    assert api.client.report_uptime(end_tick=template.start_tick).detector.live_fraction == 0.9
    assert sum(gap.stream == "reduced" for gap in api.client.list_gaps()) == 20_000
    assert len(api.client.list_gaps(slots=[0], start_tick=0)) == 10_002
    with pytest.raises(TooLargeError, match="narrow the query"):
        api.client.list_gaps(slots=range(100), start_tick=0)


def test_resume_does_not_ask_a_controller(api):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    api.client.pause_run(wait=False)
    api.stop_controller()
    # That also ends the scripted agent, so no writer confirms the window.
    with pytest.raises(OutcomeUnknownError, match="the command is recorded"):
        api.create_client(failover_timeout_s=0).resume_run(wait=False)
    assert api.client.list_partitions()[0].state == "running"


def test_repeated_start_needs_no_writer_once_its_window_was_confirmed(api):
    store_configured_partition(api)
    client = api.create_client(failover_timeout_s=0)
    api.held_slots.remove(3)
    with pytest.raises(OutcomeUnknownError, match="no writer of slots 3 "):
        client.start_run(request_id="start", wait=False)
    api.held_slots.append(3)
    first = client.start_run(request_id="start", wait=False)
    api.held_slots.remove(3)
    assert client.start_run(request_id="start", wait=False) == first


def test_repeated_start_needs_no_writer_once_its_run_is_settled(api):
    store_configured_partition(api)
    first = api.client.start_run(request_id="start", wait=False)
    control = CONTROL.decode(api.store.get_entry(CONTROL.prefix).value)
    settled = replace(control, runs={}, schedule_version=control.schedule_version + 1)
    api.run_coroutine(api.store.commit(Transaction({}, {CONTROL.prefix: CONTROL.encode(settled)})))
    api.held_slots.remove(3)
    assert api.client.start_run(request_id="start", wait=False) == first


def test_stopped_run_is_pending_after_a_rollback_without_the_detector_time(api, monkeypatch):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    api.client.next_run(wait=False)
    logs = [LogProgress(slot.slot, stream, 1, []) for slot in api.spec.slots for stream in slot.streams]
    api.router.add(GetLogProgress, lambda *_: LogProgressList(None, logs))
    monkeypatch.setattr(DetectorClock, "get_present_tick", lambda _: None)
    assert api.client.get_run(1).pending_ticks > 0
