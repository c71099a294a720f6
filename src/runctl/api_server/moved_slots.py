"""A slot can move to another partition, so a follower of the old one keeps it until it has read the earlier data."""

from collections.abc import Sequence

from runctl.api_server.context import ApiContext
from runctl.api_server.removed_slots import fetch_saved_ticks
from runctl.api_server.run_registry import RunRegistry
from runctl.model.control import RunRecord
from runctl.model.followers import UnreadRanges
from runctl.model.identifiers import SlotId, Stream
from runctl.model.processes import find_process_modules
from runctl.model.spec import ProcessSpec
from runctl.model.ticks import MAX_TICK, Tick
from runctl.runs.coverage import list_record_slots


async def find_unread_moved_slots(
    context: ApiContext, version: ProcessSpec, unread: UnreadRanges, stream: Stream
) -> set[SlotId]:
    """Return the slots of `unread` that have left the partition of `version`, and have unread data from before."""
    if (modules := find_process_modules(context.spec, [version])) is None:
        return set()
    other_slots = {slot.slot for slot in context.spec.slots if unread.get(slot.slot) and slot.module not in modules}
    if not other_slots:
        return set()
    runs = await context.get_service(RunRegistry).list_runs()
    last_runs, end_ticks = _find_last_runs(runs, version.partition, other_slots)
    start_ticks = {slot: unread[slot][0][0] for slot in last_runs if unread[slot][0][0] < end_ticks[slot]}
    saved_ticks = await fetch_saved_ticks(context, start_ticks, stream)
    return {
        slot
        for slot, start_tick in start_ticks.items()
        if start_tick < saved_ticks.get(slot, start_tick)
        or (not last_runs[slot].is_saved and start_tick < last_runs[slot].stop_tick)
    }


def _find_last_runs(
    runs: Sequence[RunRecord], partition: str | None, slots: set[SlotId]
) -> tuple[dict[SlotId, RunRecord], dict[SlotId, Tick]]:
    """Return each slot's last run in `partition`, if it has one, and the start of its next run or else MAX_TICK."""
    last_runs: dict[SlotId, RunRecord] = {}
    end_ticks = dict.fromkeys(slots, MAX_TICK)
    for run in reversed(runs):
        if not (remaining_slots := slots - last_runs.keys()):
            break
        run_slots = remaining_slots.intersection(list_record_slots(run))
        if run.partition == partition:
            last_runs |= dict.fromkeys(run_slots, run)
        else:
            end_ticks |= dict.fromkeys(run_slots, run.start_tick)
    return last_runs, end_ticks
