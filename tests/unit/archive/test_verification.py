import pytest
from msgspec.structs import replace

from runctl.archive.tables import get_fragment_table
from runctl.archive.verification import check_block
from runctl.model.blocks import apply_indexed_reasons, build_gap_block
from runctl.model.chunks import Blob
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.archive import build_block

GRID_TICKS = 10
BLOCK = build_block(100, 150)
LOSS = Gap(100, 120, GapReason.RING_OVERRUN)


def test_intact_data_and_indexed_losses_pass():
    assert check_block(BLOCK, 100, GRID_TICKS, []) == []
    assert check_block(build_gap_block(0, Stream.RAW, LOSS), 100, GRID_TICKS, [LOSS]) == []


@pytest.mark.parametrize(
    ("column", "value", "expected"),
    [
        ("end_tick", 105, "does not end after its start"),
        ("end_tick", 108, "does not end where the next one starts"),
        ("end_tick", 112, "crosses a multiple of grid_ticks=10"),
        ("epoch", 2, "has a higher epoch than the next one"),
        ("size", 10_000, "extends past the stored payload"),
        ("crc32c", 1, "does not match its CRC-32C"),
    ],
)
def test_altered_fragment_is_a_violation(column, value, expected):
    table = get_fragment_table(BLOCK).copy()
    table[column][1] = value
    problems = check_block(replace(BLOCK, table=Blob(table.tobytes())), 100, GRID_TICKS, [])
    assert any(f"tick=105 {expected}" in problem for problem in problems)


def test_hole_between_blocks_is_a_violation():
    assert check_block(BLOCK, 90, GRID_TICKS, []) == ["the record after tick=90 starts at tick=100"]


def test_disagreement_with_the_loss_index_is_a_violation():
    assert check_block(BLOCK, 100, GRID_TICKS, [LOSS]) == ["tick=100 is both stored and listed as ring_overrun"]
    [problem] = check_block(build_gap_block(0, Stream.RAW, LOSS), 100, GRID_TICKS, [replace(LOSS, end_tick=110)])
    assert "tick=110 is missing from the loss index" in problem


@pytest.mark.parametrize("stored_reason", [GapReason.NOT_REQUESTED, GapReason.CAUSE_UNKNOWN])
def test_provisional_gap_gets_the_reasons_of_the_loss_index(stored_reason):
    block = build_gap_block(0, Stream.RAW, Gap(50, 150, stored_reason))
    losses = [Gap(80, 100, GapReason.ALERT_LATE), LOSS, Gap(120, 130, GapReason.STORAGE_LOST)]
    assert [(part.start_tick, part.end_tick, part.gap_reason) for part in apply_indexed_reasons(block, losses)] == [
        (50, 80, stored_reason),
        (80, 100, "alert_late"),
        (100, 120, "ring_overrun"),
        (120, 150, stored_reason),
    ]
