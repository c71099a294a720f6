from hypothesis import given
from hypothesis import strategies as st

from runctl.archive_control.planning import FilePlanner, LogBacklog, Span
from runctl.model.archive import FileRange, iterate_log_ranges
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, TICKS_PER_SECOND, clip_ranges, subtract_ranges

SLOTS = frozenset(range(4))
ALL_SLOTS = ((0, 3),)
FILE_TICKS = 100
FIRST_DUMP_FILE_TICKS = 15


def build_span(start_tick, stop_tick=MAX_TICK, number=1, is_dump=False):
    return Span(start_tick, stop_tick, Stream.RAW, SLOTS, is_dump, number)


def run_planner(spans, unassigned, settled_tick, file_bytes=1e9, skipped=()):
    """Each log has one byte per tick. `unassigned` is a list of ranges, or a dict of them by slot."""
    spans = sorted(spans, key=lambda span: span.stop_tick)
    planner = FilePlanner(spans, settled_tick, FILE_TICKS, FIRST_DUMP_FILE_TICKS, file_bytes)
    for slot, ranges in (unassigned if isinstance(unassigned, dict) else dict.fromkeys(SLOTS, unassigned)).items():
        if ranges:
            planner.add_log(LogBacklog(slot, Stream.RAW, TICKS_PER_SECOND, ranges, ranges, list(skipped)))
    return planner


def list_ranges(*arguments, **options):
    return [file.ranges for file in run_planner(*arguments, **options).list_due_files()]


def test_open_run_gets_one_file_for_all_slots_per_file_duration():
    assert list_ranges([build_span(1000)], [(0, 1095)], 1090) == []
    assert list_ranges([build_span(1000)], [(0, 1115)], 1110) == [(FileRange(0, 1100, ALL_SLOTS),)]


def test_file_is_due_early_at_its_size_and_is_split_by_slot():
    assert list_ranges([build_span(1000)], [(0, 1055)], 1050, file_bytes=100) == [
        (FileRange(0, 1050, ((0, 1),)),),
        (FileRange(0, 1050, ((2, 3),)),),
    ]


def test_last_file_of_a_run_takes_what_was_stored_past_its_end():
    ranges = list_ranges([build_span(1000, 1030)], {0: [(0, 1030)], 1: [(0, 1035)]}, 1040)
    assert ranges == [(FileRange(0, 1030, ((0, 0),)), FileRange(0, 1035, ((1, 1),)))]


def test_consecutive_runs_never_share_a_file():
    [file] = run_planner([build_span(1000, 1030), build_span(1030, number=2)], [(0, 1060)], 1050).list_due_files()
    assert (file.key.run_numbers, file.ranges) == ((1,), (FileRange(0, 1030, ALL_SLOTS),))


def test_dump_overtakes_the_backlog_of_its_own_log():
    planner = run_planner([build_span(1000), build_span(1700, 1750, is_dump=True)], [(0, 2000)], 2000)
    assert [file.ranges for file in planner.list_due_files()] == [
        (FileRange(1700, 1700 + FIRST_DUMP_FILE_TICKS, ALL_SLOTS),),
        (FileRange(0, 1100, ALL_SLOTS),),
    ]
    assert (planner.backlog_bytes, planner.oldest_backlog_tick) == (4 * 1000, 1000)


def list_file_ends(spans, start_tick, end_tick):
    """Archive [start_tick, end_tick) one file at a time, in the planner's order."""
    end_ticks = [start_tick]
    while end_ticks[-1] < end_tick:
        [file_range] = list_ranges(spans, [(end_ticks[-1], end_tick)], end_tick)[0]
        assert (file_range.start_tick, file_range.slot_ranges) == (end_ticks[-1], ALL_SLOTS)
        end_ticks.append(file_range.end_tick)
    return end_ticks[1:]


def test_file_boundaries_of_a_dump_double_until_the_file_duration():
    assert list_file_ends([build_span(1000, 1350, is_dump=True)], 0, 1350) == [1015, 1030, 1060, 1100, 1200, 1300, 1350]
    assert list_file_ends([build_span(1000, 1350)], 0, 1350) == [1100, 1200, 1300, 1350]


def test_short_remainder_of_a_dump_joins_the_previous_file():
    assert list_file_ends([build_span(1000, 1025, is_dump=True)], 0, 1025) == [1025]
    assert list_file_ends([build_span(1000, 1040, is_dump=True)], 0, 1040) == [1015, 1040]


def test_first_file_of_an_open_dump_is_due_at_its_boundary():
    spans = [build_span(1000, 1350, is_dump=True)]
    assert list_ranges(spans, [(0, 1015)], 1010) == []
    assert list_ranges(spans, [(0, 1025)], 1020) == [(FileRange(0, 1015, ALL_SLOTS),)]


def test_lagging_slot_does_not_hold_up_the_others():
    ranges = list_ranges([build_span(1000)], {0: [(1000, 1010)], 1: [(1500, 1620)]}, 1610)
    assert ranges == [(FileRange(1000, 1010, ((0, 0),)),), (FileRange(1500, 1600, ((1, 1),)),)]


def test_new_slot_gets_no_file_for_the_runs_before_it():
    spans = [build_span(100, 200), build_span(1000, 1050, number=2)]
    [file] = run_planner(spans, [(0, 1050)], 1060, skipped=[(0, 1000)]).list_due_files()
    assert (file.key.run_numbers, file.ranges) == ((2,), (FileRange(0, 1050, ALL_SLOTS),))


@given(
    st.lists(st.tuples(st.integers(0, 900), st.integers(1, 400), st.booleans()), max_size=6),
    st.lists(st.integers(1, 1000), min_size=4, max_size=4),
    st.integers(10, 2000),
    st.randoms(),
)
def test_every_saved_tick_is_planned_exactly_once(windows, saved_ticks, file_bytes, generator):
    spans = [
        build_span(start, start + length, number, is_dump) for number, (start, length, is_dump) in enumerate(windows)
    ]
    unassigned = {slot: [(0, saved_tick)] for slot, saved_tick in enumerate(saved_ticks)}
    while any(unassigned.values()):
        files = run_planner(spans, unassigned, 2000, file_bytes).list_due_files()
        for file in generator.sample(files, generator.randint(1, len(files))):
            for slot, _, start_tick, end_tick in iterate_log_ranges(Stream.RAW, file.ranges):
                assert clip_ranges(unassigned[slot], start_tick, end_tick) == [(start_tick, end_tick)]
                unassigned[slot] = subtract_ranges(unassigned[slot], [(start_tick, end_tick)])


def test_large_dump_is_divided_among_the_archivers():
    def count_files(is_dump, tick_count):
        planner = FilePlanner([build_span(0, tick_count, is_dump=is_dump)], tick_count, tick_count, tick_count, 2e9)
        for slot in SLOTS:
            planner.add_log(LogBacklog(slot, Stream.RAW, TICKS_PER_SECOND, [(0, tick_count)], [(0, tick_count)], []))
        return len(planner.list_due_files(archiver_count=4))

    assert [count_files(True, 10**8), count_files(True, 10**6), count_files(False, 10**8)] == [4, 1, 1]


@given(
    st.lists(st.tuples(st.integers(0, 300), st.integers(1, 300), st.booleans()), max_size=3),
    st.integers(0, 400),
    st.integers(0, 400),
    st.integers(1, 500),
)
def test_due_files_of_growing_logs_stay_the_same_until_the_expiry_tick(windows, first_tick, settled_tick, file_bytes):
    spans = [
        build_span(start_tick, start_tick + tick_count, number, is_dump)
        for number, (start_tick, tick_count, is_dump) in enumerate(windows)
    ]

    def plan_files(tick):
        return run_planner(spans, [(min(first_tick, settled_tick), tick + 5)], tick, file_bytes)

    planner = plan_files(settled_tick)
    for tick in range(settled_tick, min(planner.find_expiry_tick(), 700)):
        assert plan_files(tick).list_due_files() == planner.list_due_files()


def test_plan_of_an_open_run_expires_at_the_end_or_the_size_of_its_file():
    assert run_planner([build_span(1000)], [(0, 1015)], 1010).find_expiry_tick() == 1100
    assert run_planner([build_span(1000)], [(0, 1015)], 1010, file_bytes=200).find_expiry_tick() == 1050
