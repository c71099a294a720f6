"""A front-end of protocol version 1 never gets a read of a trigger stream."""

from runctl.frontend.trigger_reads import TriggerReadFilter
from runctl.model.identifiers import Stream
from runctl.protocol.frontend import ReadRings, RingData, RingRead
from tests.support.frontends import GRID_TICKS, list_records

READS = [RingRead(0, stream, 0, 9 * GRID_TICKS, 2**20) for stream in (Stream.TRIGGERED, Stream.RAW, Stream.DECISIONS)]


def exchange_reads(read_filter, can_cut):
    sent_reads = read_filter.select_reads(READS)
    reply = RingData(3 * GRID_TICKS, GRID_TICKS, 3 * GRID_TICKS, [None] * len(sent_reads), can_cut=can_cut)
    return sent_reads, read_filter.complete_reply(READS, sent_reads, reply, GRID_TICKS).results


def test_trigger_streams_of_a_frontend_that_cannot_cut_are_empty():
    read_filter = TriggerReadFilter()
    for _ in range(2):
        sent_reads, (triggered, raw, decisions) = exchange_reads(read_filter, can_cut=False)
        assert (sent_reads, raw) == ([READS[1]], None)
        expected = [(GRID_TICKS, 2 * GRID_TICKS, b""), (2 * GRID_TICKS, 3 * GRID_TICKS, b"")]
        assert list_records(triggered) == list_records(decisions) == expected


def test_frontend_that_can_cut_is_asked_after_each_first_reply_and_nothing_is_invented():
    read_filter = TriggerReadFilter()
    for _ in range(2):
        assert exchange_reads(read_filter, can_cut=True) == ([READS[1]], [[], None, []])
        assert exchange_reads(read_filter, can_cut=True) == (READS, [None] * 3)
        read_filter.record_failure()


def test_invalid_reply_is_passed_on_to_the_checker():
    for reply in (ReadRings(), RingData(0, 0, 0, [])):
        assert TriggerReadFilter().complete_reply(READS, [READS[1]], reply, GRID_TICKS) is reply
