"""Client methods that read one page of saved data."""

from collections.abc import Callable, Sequence

from runctl.api.errors import UnavailableError
from runctl.client.base import ClientBase
from runctl.model.blocks import Block, LogRange, decode_blocks
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import Tick

# The signature of `read_logs`.
LogReader = Callable[[Sequence[LogRange]], list[Block]]

_TAKEOVER_WAIT_S = 10.0


class LogReadMethods(ClientBase):
    def read_log(self, log_range: LogRange, wait_s: float = 0.0, include_pending: bool = False) -> list[Block]:
        """Return a saved prefix of `log_range`. It is empty if nothing is saved within `wait_s`.

        With `include_pending`, the prefix is one `pending` block if its start is pending and a later tick is saved.
        """
        slot, stream, start_tick, end_tick = log_range
        parameters = {"stream": stream.value, "start_tick": str(start_tick), "end_tick": str(end_tick)}
        options = {"wait_s": wait_s, "include_pending": include_pending, "min_epoch": 0}
        return list(decode_blocks(self.get_bytes(f"/slots/{slot}/log", {**parameters, **options})))

    def read_cuts(self, run: int, slots: Sequence[SlotId], start_tick: Tick, end_tick: Tick) -> list[Block]:
        """Return blocks that tile the range on the `triggered` log of each of the sorted `slots`."""
        blocks: list[Block] = []
        resume_tick = start_tick
        while slots:
            ticks = {"start_tick": start_tick, "resume_tick": resume_tick, "end_tick": end_tick}
            blocks += decode_blocks(self.get_bytes(f"/runs/{run}/cuts", {"slots": format_slots(slots), **ticks}))
            is_finished = blocks[-1].end_tick == end_tick
            slots = slots[slots.index(blocks[-1].slot) + is_finished :]
            resume_tick = start_tick if is_finished else blocks[-1].end_tick
        return blocks

    def read_logs(self, ranges: Sequence[LogRange]) -> list[Block]:
        """Return a non-empty prefix of the concatenation of the saved `ranges`.

        One request reads as many of them as have ascending slots and the same stream and ticks. The first may
        have another start_tick.
        """
        first, *others = ranges
        slots, start_tick = [first.slot], (others[0] if others else first).start_tick
        for slot, *fields in others:
            if slot <= slots[-1] or fields != [first.stream, start_tick, first.end_tick]:
                break
            slots.append(slot)
        ticks = {"start_tick": start_tick, "resume_tick": first.start_tick, "end_tick": first.end_tick}
        body = self.get_bytes("/data", {"slots": format_slots(slots), "stream": first.stream.value, **ticks})
        # A controller that has just taken over reports a lower saved_tick until the owners report to it.
        if blocks := list(decode_blocks(body)) or self.read_log(first, _TAKEOVER_WAIT_S):
            return blocks
        raise UnavailableError(f"the controller no longer reports {first} as saved; try again")
