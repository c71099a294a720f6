import pytest

from runctl.log.decisions import DecisionRecord
from runctl.protocol.history import DecisionKind
from runctl.readout.core.episodes import MAX_EPISODE_COUNT, QUIET_PERIOD_S, EpisodeRecorder

NORMAL_AGE_S = 0.1


@pytest.fixture
def decisions():
    return DecisionRecord()


@pytest.fixture
def recorder(decisions):
    return EpisodeRecorder(decisions, 0.0)


def record_save(recorder, slot, age_s, now):
    if recorder.is_recording(age_s):
        recorder.record_save(slot, age_s, NORMAL_AGE_S, 10 - age_s, now)


def test_steady_saves_and_a_short_stall_leave_no_episode(recorder):
    record_save(recorder, 1, 0.15, 100.0)
    recorder.record_stall(0.05, 100.1)
    recorder.finish_interval(None, 100.2 + QUIET_PERIOD_S)
    assert recorder.list_episodes(0.0) == []


def test_takeover_is_timed_by_the_slots_that_were_taken_over(decisions, recorder):
    for slot in (2, 3):
        decisions.add_decision(DecisionKind.TOOK_OVER, slot, "owner", 100.15)
    record_save(recorder, 1, 0.1, 100.16)
    record_save(recorder, 2, 0.2, 100.2)
    record_save(recorder, 3, 0.7, 100.6)
    record_save(recorder, 3, 0.6, 100.9)
    record_save(recorder, 3, 0.1, 101.0)
    recorder.finish_interval(None, 104.0)

    (episode,) = recorder.list_episodes(0.0)
    times = episode.start_time, episode.detection_time, episode.first_save_time, episode.late_time
    assert times == pytest.approx((99.9, 100.15, 100.6, 100.9))
    assert (episode.worst_slot, episode.peak_age_s, episode.min_headroom_s, episode.is_open) == (3, 0.7, 9.3, False)
    assert [decision.subject for decision in episode.decisions] == [2, 3]


def test_takeover_that_ends_before_its_first_save_is_forgotten(decisions, recorder):
    decisions.add_decision(DecisionKind.TOOK_OVER, 1, "owner", 100.0)
    recorder.finish_interval(None, 100.1)
    assert len(recorder.list_episodes(0.0)) == 1
    decisions.add_decision(DecisionKind.YIELDED, 1, "owner", 100.2)
    recorder.finish_interval(None, 100.3)
    assert recorder.list_episodes(0.0) == []


def test_new_process_ignores_the_wait_of_ticks_before_its_start(recorder):
    recorder.record_wait(1, 46.0, NORMAL_AGE_S, 0.0, 1.0)
    assert recorder.list_episodes(0.0) == []
    recorder.record_wait(1, 2.0, NORMAL_AGE_S, 8.0, 3.0)
    assert [episode.start_time for episode in recorder.list_episodes(0.0)] == [1.0]


def test_history_keeps_the_latest_episodes(recorder):
    for index in range(1, 2 * MAX_EPISODE_COUNT + 1):
        recorder.record_stall(1.0, 10.0 * index)
        recorder.finish_interval(None, 10.0 * index + 5)
    episodes = recorder.list_episodes(0.0)
    assert (len(episodes), episodes[-1].end_time) == (MAX_EPISODE_COUNT, 20.0 * MAX_EPISODE_COUNT)
    assert recorder.list_episodes(episodes[-1].end_time) == episodes[-1:]
