"""Listing and exporting trigger records through a real API server, from a scripted archive."""

import h5py
import pytest
from msgspec.structs import replace

from runctl.analysis import open_files
from runctl.api.errors import CommandRefusedError, NotFoundError, UnavailableError
from runctl.api.schemas.trigger_records import RecordFilter
from runctl.api_server.trigger_index import SUMMARY_PAGES
from runctl.client import trigger_records
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.control import ControlRecord
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.runs.tables import CONTROL
from tests.support.cli import run_cli, run_cli_json
from tests.support.trigger_logs import (
    RECORDER_SLOTS,
    START_TICK,
    ScriptedTriggerArchive,
    TriggerLogs,
    build_decision,
    build_file_name,
    build_run,
    list_raw_fragments,
)
from tests.support.waiting import wait_until

# The last follows the stop at 200 s, which its API server had not seen.
TIMES_S = [0, 20, 59.99, 60.5, 60.5, 100, 190, 200.01]
INCOMPLETE_NUMBER = 6
ALL_LOGS = [*((slot, Stream.DECISIONS) for slot in RECORDER_SLOTS), *((slot, Stream.TRIGGERED) for slot in (3, 4, 5))]


@pytest.fixture
def logs():
    logs = TriggerLogs()
    logs.decisions = [build_decision(time_s, "3-5", f"id-{number}") for number, time_s in enumerate(TIMES_S, 1)]
    for number, decision in enumerate(logs.decisions, 1):
        cut_slots = [3] if number == INCOMPLETE_NUMBER else None
        logs.append_trigger(decision, delay_s=8 if number == 3 else 0.05, cut_slots=cut_slots)
    return logs


@pytest.fixture
def archive(api, logs, tmp_path):
    return ScriptedTriggerArchive(api, logs.write_files(tmp_path / "archive", range(4)), build_run(200))


def list_states(client, **filters):
    return [(row.number, row.id, row.state) for row in client.list_triggers(1, RecordFilter(**filters))]


def build_expected_states(numbers):
    return [(number, f"id-{number}", "incomplete" if number == INCOMPLETE_NUMBER else "complete") for number in numbers]


def start_new_server(api):
    return api.create_client(endpoints=[api.start_server("second")])


def test_command_lists_each_record_once_with_what_it_lacks(api, archive, logs):
    rows = run_cli_json(api, "get", "triggers", "--run", 1)
    assert [(row["number"], row["id"], row["state"]) for row in rows] == build_expected_states(range(1, 9))
    decision = logs.decisions[INCOMPLETE_NUMBER - 1]
    ticks = {"start_tick": str(decision.start_tick), "end_tick": str(decision.end_tick)}
    assert rows[INCOMPLETE_NUMBER - 1].items() >= {"type": "beam", "slots": "3-5", **ticks}.items()
    assert rows[INCOMPLETE_NUMBER - 1]["missing"] == [{"slots": "4-5", "reason": "frontend_down", **ticks}]
    assert "slots 4-5: frontend_down" in run_cli(api, "get", "triggers", "--run", 1, "--state", "incomplete").stdout
    for numbers in ("0", "3-2", "first"):
        run_cli(api, "get", "triggers", "--run", 1, "--triggers", numbers, expected_code=2)


def test_pages_and_filters(api, archive, logs):
    for page_size in (1, 2, 3):
        assert [row.number for row in api.client.iterate_triggers(1, page_size=page_size)] == list(range(1, 9))
    assert list_states(api.client, first_number=3, last_number=6) == build_expected_states(range(3, 7))
    assert list_states(
        api.client, start_tick=logs.decisions[1].tick, end_tick=logs.decisions[3].tick
    ) == build_expected_states([2, 3])
    assert list_states(api.client, id="id-5") == build_expected_states([5])
    assert list_states(api.client, state="incomplete") == build_expected_states([INCOMPLETE_NUMBER])
    assert list_states(api.client, type="laser") == list_states(api.client, first_number=9) == []


def test_another_server_finds_a_number_from_the_stored_summaries(api, archive):
    api.client.get_trigger_totals(1)
    entries, _ = api.run_coroutine(api.store.get_range(SUMMARY_PAGES.prefix, SUMMARY_PAGES.prefix_end))
    assert len(entries) == 1
    archive.read_counts.clear()
    assert list_states(start_new_server(api), first_number=7, last_number=7) == build_expected_states([7])
    assert set(archive.read_counts) <= {build_file_name(Stream.DECISIONS, index) for index in (2, 3)}


def test_id_is_found_through_the_indexes_of_the_archive_or_else_by_reading(api, archive):
    api.client.get_trigger_totals(1)
    archive.read_counts.clear()
    assert list_states(api.client, id="unknown") == [] and not archive.read_counts
    # Its entries are in the second minute's file, and its tick is in the first minute.
    assert list_states(api.client, id="id-3") == build_expected_states([3])
    assert set(archive.read_counts) == {build_file_name(Stream.DECISIONS, index) for index in (0, 1)}
    archive.unsearched_names = {build_file_name(Stream.DECISIONS, 1)}
    assert list_states(api.client, id="id-3") == build_expected_states([3])


def test_numbers_and_states_wait_for_the_logs(api, archive):
    archive.put_run(replace(build_run(200), is_settled=False))
    archive.saved_tick = START_TICK + to_ticks(65)
    assert list_states(api.client) == [
        *build_expected_states([1, 2]),
        (None, "id-4", "complete"),
        (None, "id-5", "complete"),
    ]
    archive.saved_tick = START_TICK + to_ticks(105)
    assert list_states(api.client) == [*build_expected_states(range(1, 6)), (None, "id-6", "pending")]
    archive.saved_tick, archive.saved_ticks[5] = START_TICK + to_ticks(300), START_TICK + to_ticks(195)
    assert list_states(api.client)[5:] == [*build_expected_states([6, 7]), (8, "id-8", "pending")]
    assert not api.client.get_trigger_totals(1).is_final
    del archive.saved_ticks[5]
    assert list_states(api.client) == build_expected_states(range(1, 9))
    assert api.client.get_trigger_totals(1).is_final


def test_controller_that_lacks_the_saved_ticks_of_a_settled_run_gives_no_list(api, archive):
    client = api.create_client(failover_timeout_s=0)
    for _ in range(2):
        archive.saved_tick = START_TICK
        with pytest.raises(UnavailableError, match="has not learned the saved tick"):
            client.list_triggers(1)
        archive.saved_tick = START_TICK + to_ticks(300)
        assert len(client.list_triggers(1)) == len(TIMES_S)


def lose_ticks(api, archive, logs, log_ids, start_s, end_s, reason=GapReason.STORAGE_LOST):
    gap = Gap(START_TICK + to_ticks(start_s), START_TICK + to_ticks(end_s), reason)
    for log_id in log_ids:
        logs.gaps[log_id].append(gap)
        put = {LOSSES.build_key(*log_id, gap.start_tick): LOSSES.encode(gap)}
        api.run_coroutine(api.store.commit(Transaction({}, put)))
    logs.write_files(archive.directory, range(4))


def test_later_loss_changes_a_state_and_no_number_of_another_segment(api, archive, logs):
    assert api.client.get_trigger_totals(1).incomplete_count == 1
    lose_ticks(api, archive, logs, [(4, Stream.TRIGGERED)], 67, 69)
    [row] = api.client.list_triggers(1, RecordFilter(id="id-3"))
    assert (row.number, row.state, row.missing[0].reason) == (3, "incomplete", "storage_lost")
    lose_ticks(api, archive, logs, ALL_LOGS, 19, 21)
    for client in (api.client, start_new_server(api)):
        assert list_states(client) == [
            (None, "id-1", "complete"),
            (None, "id-3", "incomplete"),
            *build_expected_states(range(4, 9)),
        ]
        assert client.get_trigger_totals(1).incomplete_count == 3


def test_counted_records_whose_decisions_are_pending_again_are_not_left_out(api, archive, logs):
    api.client.get_trigger_totals(1)
    lose_ticks(api, archive, logs, ALL_LOGS, 10, 30, GapReason.PENDING)
    with pytest.raises(UnavailableError, match="cannot be located now"):
        api.create_client(failover_timeout_s=0).list_triggers(1)
    assert list_states(api.client, first_number=4) == build_expected_states(range(4, 9))


def test_summary_of_a_stopped_run_is_stored_without_a_request(api, archive):
    run = replace(build_run(200), is_settled=False)
    api.run_coroutine(api.store.commit(Transaction({}, {CONTROL.prefix: CONTROL.encode(ControlRecord(runs={1: run}))})))

    def list_stored_counts():
        entries, _ = api.run_coroutine(api.store.get_range(SUMMARY_PAGES.prefix, SUMMARY_PAGES.prefix_end))
        return [summary.record_count for entry in entries for summary in SUMMARY_PAGES.decode(entry.value).values()]

    wait_until(lambda: list_stored_counts() == [3, 3, 0, 2])


@pytest.mark.parametrize("was_indexed", [True, False])
def test_released_records_are_refused_and_later_ones_get_no_wrong_number(api, archive, was_indexed):
    if was_indexed:
        api.client.get_trigger_totals(1)
    for stream in (Stream.DECISIONS, Stream.TRIGGERED):
        (archive.directory / build_file_name(stream, 0)).unlink()
    with pytest.raises(CommandRefusedError, match="have been released"):
        api.client.list_triggers(1)
    expected_numbers = [7, 8] if was_indexed else [None, None]
    assert [number for number, *_ in list_states(api.client, start_tick=START_TICK + to_ticks(130))] == expected_numbers


@pytest.mark.parametrize("is_listed_first", [False, True], ids=["no page", "partial page"])
def test_restore_brings_back_the_counts_of_released_records(api, archive, tmp_path, is_listed_first):
    api.client.get_trigger_totals(1)
    api.client.back_up_store(tmp_path / "backup")
    for stream in (Stream.DECISIONS, Stream.TRIGGERED):
        (archive.directory / build_file_name(stream, 0)).unlink()
    keys = [key for key in api.store.entries if key.startswith(SUMMARY_PAGES.prefix)]
    api.run_coroutine(api.store.commit(Transaction({}, deletes=keys)))
    client, start_tick = start_new_server(api), START_TICK + to_ticks(130)
    if is_listed_first:
        assert [number for number, *_ in list_states(client, start_tick=start_tick)] == [None, None]
    api.client.restore_store(tmp_path / "backup")
    assert list_states(client, start_tick=start_tick) == build_expected_states([7, 8])
    totals = client.get_trigger_totals(1)
    assert (totals.record_count, totals.incomplete_count) == (8, 1)
    assert api.client.restore_store(tmp_path / "backup").restored_key_count == 0


def test_run_that_a_restore_has_renumbered_keeps_its_records(api, archive):
    archive.put_run(replace(build_run(200), number=7, original_number=1))
    assert len(api.client.list_triggers(7)) == len(TIMES_S)
    assert api.client.export_triggers(7, api.directory / "export").incomplete_count == 1


def summarize_fragments(record):
    return {
        slot: [(part.start_tick, part.end_tick, bytes(part.payload)) for part in parts]
        for slot, parts in record.fragments.items()
    }


def test_exports_and_archive_files_give_the_same_records(api, archive, logs, tmp_path):
    result = run_cli(api, "export", "--run", 1, "--triggers", "all", "--output", tmp_path / "all")
    assert result.stdout.strip().endswith("run000001_triggers.hdf5") and "1 of 8 records lack data" in result.stderr
    for module, numbers in (("m1", "1-8"), ("m2", "1-6"), ("m2", "5-100")):
        run_cli(api, "export", "--run", 1, "--triggers", numbers, "--module", module, "--output", tmp_path / "parts")
    for paths in (
        [tmp_path / "all"],
        [tmp_path / "parts"],
        [archive.directory],
        [archive.directory, tmp_path / "parts"],
    ):
        with open_files(paths) as files:
            records = list(files.iterate_records())
            assert summarize_fragments(files.find_record("id-5")) == summarize_fragments(records[4])
        for number, (record, decision) in enumerate(zip(records, logs.decisions, strict=True), 1):
            missing_slots = [4, 5] if number == INCOMPLETE_NUMBER else []
            window = decision.start_tick, decision.end_tick
            assert (record.id, record.start_tick, record.end_tick, record.run_number) == (decision.id, *window, 1)
            assert record.number == (None if paths == [archive.directory] else number)
            assert record.state == ("incomplete" if missing_slots else "complete")
            assert record.gaps == {slot: [(*window, "frontend_down")] for slot in missing_slots}
            assert summarize_fragments(record) == {
                slot: []
                if slot in missing_slots
                else [(*part[:2], part.payload) for part in list_raw_fragments(decision, slot)]
                for slot in (3, 4, 5)
            }


def test_exported_file_needs_only_h5py(api, archive, logs, tmp_path):
    [path] = api.client.export_triggers(1, tmp_path, RecordFilter(first_number=2, last_number=3)).files
    with h5py.File(path) as file:
        group = file["triggers"]
        assert group["records"]["id"].tolist() == [b"id-2", b"id-3"]
        fragment = group["fragments"][group["records"][1]["first_fragment"]]
        payload = group["payload"][fragment["offset"] : fragment["offset"] + fragment["size"]]
    assert payload.tobytes() == list_raw_fragments(logs.decisions[2], 3)[0].payload


def test_export_refuses_what_it_cannot_write(api, archive, tmp_path):
    arguments = "export", "--output", tmp_path / "output", "--triggers"
    assert "it has 8" in run_cli(api, *arguments, "9-10", "--run", 1, expected_code=None).stderr
    assert "needs --run" in run_cli(api, *arguments, "all", "--dump", 1, expected_code=2).stderr
    api.client.export_triggers(1, tmp_path / "output")
    with pytest.raises(CommandRefusedError, match="already exists"):
        api.client.export_triggers(1, tmp_path / "output")
    (archive.directory / build_file_name(Stream.TRIGGERED, 3)).unlink()
    with pytest.raises(CommandRefusedError, match="have been released"):
        api.client.export_triggers(1, tmp_path / "released")
    assert not list((tmp_path / "released").iterdir())
    archive.put_run(replace(build_run(200), number=2, trigger_tail_ticks=0))
    assert api.client.list_triggers(2) == []
    with pytest.raises(NotFoundError, match="took no triggers"):
        api.client.export_triggers(2, tmp_path)


def test_export_of_undecided_records_says_so(api, archive, tmp_path, monkeypatch):
    monkeypatch.setattr(trigger_records, "FINALITY_MARGIN_S", -10)
    archive.put_run(replace(build_run(200), is_settled=False))
    archive.saved_ticks[5] = START_TICK + to_ticks(195)
    report = api.client.export_triggers(1, tmp_path)
    assert (report.is_final, report.pending_count) == (False, 1) and report.files[0].endswith("_pending.hdf5")
    with open_files(report.files) as files:
        assert [gap.reason for gap in files.find_record(number=8).gaps[5]] == ["pending"]
