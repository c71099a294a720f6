from runctl.archive_control.cell.finality import FinalityGate
from runctl.archive_control.planning import FileKey, PlannedFile
from runctl.model.archive import FileRange
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK

FILE = PlannedFile(FileKey(Stream.RAW, 100, (1,), ()), (FileRange(0, 100, ((0, 1),)),), 0.0)
TIMEOUT_TICKS = 15


def create_gate(final_ticks):
    gate = FinalityGate(lambda slot, _: final_ticks[slot])
    assert gate.start_pass(100, TIMEOUT_TICKS) == 100
    return gate


def test_file_keeps_its_end_until_all_its_logs_are_final():
    final_ticks = {0: 100, 1: 40}
    gate = create_gate(final_ticks)
    assert gate.select_final_files([FILE]) == ([], [(1, Stream.RAW, 0, 100)])
    final_ticks[1] = 100
    assert gate.start_pass(110, TIMEOUT_TICKS) == 100
    assert gate.select_final_files([FILE]) == ([FILE], [])
    assert gate.start_pass(111, TIMEOUT_TICKS) == 111


def test_log_is_stalled_from_the_timeout_until_its_final_tick_moves():
    final_ticks = {0: 100, 1: 40}
    gate = create_gate(final_ticks)
    gate.select_final_files([FILE])
    assert gate.list_stalled_ranges((1, Stream.RAW)) == []
    assert gate.start_pass(116, TIMEOUT_TICKS) == 116
    assert [gate.list_stalled_ranges((slot, Stream.RAW)) for slot in final_ticks] == [[], [(40, MAX_TICK)]]
    final_ticks[1] = 41
    assert gate.list_stalled_ranges((1, Stream.RAW)) == []
