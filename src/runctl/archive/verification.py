"""Reads every byte of a log's requested ranges, and checks P1 and P4 on it."""

from dataclasses import dataclass, field

import numpy as np

from runctl.archive.source import LostRangeError, ReadAhead, ReleasedRangeError, SavedLog
from runctl.archive.tables import get_fragment_table, list_entries
from runctl.log.reader import UnreadableRangeError
from runctl.model.blocks import FRAGMENT_ROW, Block, find_corrupt_fragment, mark_requested
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Fragment
from runctl.model.decisions import Cut, Decision, decode_cut, decode_decision
from runctl.model.gaps import Gap, GapReason, clip_gaps
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.model.ticks import Tick, TickRange, find_overlap, subtract_ranges

_MAX_VIOLATIONS_PER_LOG = 10


@dataclass
class LogVerification:
    violations: list[str] = field(default_factory=list)
    fragment_count: int = 0
    payload_bytes: int = 0
    lost_ticks: int = 0
    released_ticks: int = 0
    # The `violations` that are archived fragments with a loss in the index. The run controller cancels such a loss.
    outdated_loss_count: int = 0


async def verify_log(
    log: SavedLog, saved_ranges: list[TickRange], grid_ticks: int, read_ahead: ReadAhead
) -> LogVerification:
    result = LogVerification()
    indexed_losses = log.layout.losses
    for position, end_tick in saved_ranges:
        while position < end_tick and len(result.violations) < _MAX_VIOLATIONS_PER_LOG:
            try:
                blocks = await log.read_blocks(position, end_tick, read_ahead)
            except ReleasedRangeError as error:
                result.released_ticks += error.end_tick - position
                position = error.end_tick
                continue
            except LostRangeError as error:
                if not error.is_released and not result.violations:
                    result.violations.append(str(error))
                result.lost_ticks += error.block.end_tick - position
                position = error.block.end_tick
                continue
            except UnreadableRangeError as error:
                result.violations.append(str(error))
                return result
            for block in blocks:
                for problem in check_block(block, position, grid_ticks, indexed_losses):
                    result.violations.append(f"slot={block.slot} stream={block.stream}: {problem}")
                if block.start_tick < log.layout.trimmed_tick:
                    result.outdated_loss_count += len(list_disproved_losses(block, indexed_losses))
                reason = mark_requested(block).gap_reason
                if reason is not None and reason.is_loss:
                    result.lost_ticks += block.end_tick - block.start_tick
                result.fragment_count += len(block.table) // FRAGMENT_ROW.size
                result.payload_bytes += len(block.payload)
                position = block.end_tick
    return result


def list_disproved_losses(block: Block, indexed_losses: list[Gap]) -> list[Gap]:
    """The archive can hold data whose underground replicas were declared lost afterwards, so that is no conflict."""
    losses = _clip_losses(indexed_losses, block) if block.gap_reason is None else []
    return [loss for loss in losses if loss.reason is not GapReason.STORAGE_LOST]


def _clip_losses(losses: list[Gap], block: Block) -> list[Gap]:
    bounds = block.start_tick, block.end_tick
    return clip_gaps(losses[find_overlap(losses, *bounds)], *bounds)


def check_block(block: Block, expected_start_tick: Tick, grid_ticks: int, indexed_losses: list[Gap]) -> list[str]:
    problems = []
    if block.start_tick != expected_start_tick:
        problems.append(f"the record after tick={expected_start_tick} starts at tick={block.start_tick}")
    if block.gap_reason is None:
        for loss in list_disproved_losses(block, indexed_losses):
            problems.append(f"tick={loss.start_tick} is both stored and listed as {loss.reason}")
        problems += _check_fragments(block, grid_ticks)
    elif block.gap_reason.is_loss and block.gap_reason is not GapReason.PACKET_LOSS:
        indexed_ranges = [(loss.start_tick, loss.end_tick) for loss in _clip_losses(indexed_losses, block)]
        for start_tick, _ in subtract_ranges([(block.start_tick, block.end_tick)], indexed_ranges):
            problems.append(f"the {block.gap_reason} record at tick={start_tick} is missing from the loss index")
    return problems


def _check_fragments(block: Block, grid_ticks: int) -> list[str]:
    table = get_fragment_table(block)
    start_ticks, end_ticks = table["start_tick"], table["end_tick"]
    failed_rows = {
        "does not end after its start": end_ticks <= start_ticks,
        "does not end where the next one starts": end_ticks[:-1] != start_ticks[1:],
        f"crosses a multiple of grid_ticks={grid_ticks}": start_ticks // grid_ticks < (end_ticks - 1) // grid_ticks,
        "has a higher epoch than the next one": table["epoch"][:-1] > table["epoch"][1:],
        "extends past the stored payload": table["offset"] + table["size"] > len(block.payload),
    }
    problems = [
        f"the fragment at tick={start_ticks[np.argmax(rows)]} {description}"
        for description, rows in failed_rows.items()
        if rows.any()
    ]
    if (tick := find_corrupt_fragment(block)) is not None:
        problems.append(f"the payload of the fragment at tick={tick} does not match its CRC-32C")
    if block.stream in TRIGGER_STREAMS and not problems:
        problems += _check_trigger_entries(block)
    return problems


def _check_trigger_entries(block: Block) -> list[str]:
    """Check what the record assembler relies on."""
    problems = []
    for tick, payload in list_entries(block):
        try:
            entry = decode_cut(payload) if block.stream is Stream.TRIGGERED else decode_decision(payload)
        except ValueError as error:
            problems.append(f"the entry at tick={tick} is a {error}")
            continue
        decision, parts = entry if isinstance(entry, Cut) else (entry, ())
        if isinstance(decision, Decision) and not decision.tick <= tick < decision.deadline_tick:
            problems.append(f"the entry at tick={tick} is outside the lifetime of trigger {decision.id!r}")
        if any(isinstance(part, Fragment) and compute_crc32c(part.payload) != part.crc32c for part in parts):
            problems.append(f"a fragment of trigger {decision.id!r} at tick={tick} does not match its CRC-32C")
    return problems
