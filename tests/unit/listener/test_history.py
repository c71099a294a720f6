"""Which records of a partition are new, when a consumer reads it again."""

import pytest

from runctl.listener.history import REPLAYED_MESSAGE_COUNT, PartitionHistory, RecordIdentity

END_OFFSET = 5000


def build_record(offset):
    return RecordIdentity(offset, timestamp_ms=offset, content_hash=offset)


def replay_records(history):
    offsets = range(END_OFFSET - REPLAYED_MESSAGE_COUNT, END_OFFSET)
    return {history.add_record(build_record(offset)) for offset in offsets}


@pytest.fixture
def history():
    history = PartitionHistory()
    assert replay_records(history) == {True}
    history.record_end(END_OFFSET)
    return history


def test_every_record_of_a_repeated_replay_is_recognized(history):
    assert replay_records(history) == {False}
    assert replay_records(history) == {False}


def test_records_that_precede_the_first_replay_are_not_after_the_end(history):
    assert history.add_record(build_record(0))
    assert not history.is_after_end(build_record(0))


def test_an_appended_record_is_after_the_end_whatever_its_timestamp(history):
    assert history.is_after_end(RecordIdentity(END_OFFSET, timestamp_ms=0, content_hash=0))


def test_the_records_of_a_recreated_topic_are_new(history):
    first_record = RecordIdentity(0, timestamp_ms=END_OFFSET + 1, content_hash=0)
    assert history.add_record(first_record) and history.is_after_end(first_record)
    history.record_end(1)
    assert history.is_after_end(RecordIdentity(1, timestamp_ms=0, content_hash=0))


def test_other_content_with_the_same_offset_and_timestamp_is_not_a_repeat(history):
    assert history.add_record(build_record(END_OFFSET - 1)._replace(content_hash=0))
