"""Searching and paging lists, and condensing gaps."""

from contextlib import closing

import pytest

from runctl.api.errors import TooLargeError
from runctl.api.schemas.runs import GapInfo
from runctl.api_server import history
from runctl.api_server.gap_groups import group_gaps
from runctl.api_server.routes import runs
from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.store import ABSENT_REVISION, Transaction
from runctl.model.events import Event
from runctl.model.ticks import to_seconds, to_ticks
from tests.support.scripted_cluster import ScriptedCluster


def test_paging_returns_each_event_once_although_their_times_are_equal(api):
    events = [Event(time=1.7e9 + 9e-7, kind="test", actor="a", message=str(index)) for index in range(7)]
    puts = {build_event_key(event): EVENTS.encode(event) for event in events}
    api.run_coroutine(api.store.commit(Transaction(dict.fromkeys(puts, ABSENT_REVISION), puts)))
    messages, before = [], None
    while page := api.client.list_events(kind="test", limit=2, before=before):
        messages += [event.message for event in page]
        before = page[0].id
    assert sorted(messages) == [event.message for event in events]


def test_search_needs_every_word_and_ignores_case(api, run_command):
    notes = [api.client.add_note(text) for text in ("HV trip in Größe", "HV ramp", "cooling trip")]
    day = f"{notes[0].time:%Y-%m-%d}"
    found = run_command("logbook", "--limit", 1, "--search", f"TRIP hv GRÖSSE {day}", "--json").parse_json()
    assert [note["text"] for note in found] == ["HV trip in Größe"]
    assert run_command("get", "events", "--search", "absent", "--json").parse_json() == []


def test_dumps_are_searched_and_paged(api, run_command):
    api.client.send_alert("first")
    api.client.send_alert("second", is_drill=True)
    for options, expected_numbers in [(["--search", "drill"], [2]), (["--before", 2], [1]), (["--limit", 1], [2])]:
        dumps = run_command("get", "dumps", *options, "--json").parse_json()
        assert [dump["number"] for dump in dumps] == expected_numbers


def test_gap_groups_keep_faults_apart_and_show_which_continue():
    def build_gap(slot, start_s, end_s, reason):
        ticks = {"start_tick": to_ticks(start_s), "end_tick": to_ticks(end_s)}
        return GapInfo(slot=slot, stream="reduced", reason=reason, is_open=end_s == 30, **ticks)

    gaps = [
        *(build_gap(0, 10.25, 20, "frontend_down"), build_gap(0, 29.75, 30, "pending")),
        *(build_gap(1, 10.5, 20.5, "frontend_down"), build_gap(1, 29.75, 30, "pending")),
        *(build_gap(2, 16, 29.5, "frontend_down"), build_gap(2, 29.5, 30, "pending")),
    ]
    assert [
        (group.slots, to_seconds(group.start_tick), to_seconds(group.end_tick), group.reason, group.is_open)
        for group in group_gaps(gaps)
    ] == [
        ("0-1", 10.25, 20.5, "frontend_down", False),
        ("2", 16, 29.5, "frontend_down", True),
        ("0-2", 29.5, 30, "pending", True),
    ]


@pytest.fixture
def cluster(tmp_path):
    with closing(ScriptedCluster(tmp_path)) as scripted_cluster:
        yield scripted_cluster


def test_oversized_response_is_refused_and_the_client_pages_instead(cluster, monkeypatch):
    monkeypatch.setattr(runs, "MAX_ROW_LIMIT", 1000)
    monkeypatch.setattr(history, "MAX_RESPONSE_BYTES", 600_000)
    messages = [f"{index:0300}" for index in range(2100)]
    cluster.put_past_runs(2100)
    cluster.put_events(Event(time=1e9 + int(text), kind="test", actor="controller", message=text) for text in messages)
    for path in ("/runs", "/events?since=0"):
        with pytest.raises(TooLargeError, match="page with"):
            cluster.client.get_bytes(path)
    assert [run.number for run in cluster.client.list_runs()] == list(range(1, 2101))
    assert [run.number for run in cluster.client.list_runs(limit=1500, before=2000)] == list(range(500, 2000))
    assert [event.message for event in cluster.client.list_events(kind="test", limit=5000)] == messages
