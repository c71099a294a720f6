"""Collects the writers' confirmations of one delivery of windows.

Invariant: a slot is confirmed once one of its writers has held the windows, has sent them to the slot's other writers,
and has had its epoch admitted by storage. A later timeout undoes none of that, so confirmations only accumulate.

Each writer first confirms only the slots that it owns. Later requests name the slots that are still unconfirmed, which
any of their writers may confirm. They wait while confirmations keep arriving, because the owners are then only slow. So
an overloaded cluster gets less work with each round.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Set

from msgspec.structs import replace

from runctl.model.identifiers import Address, SlotId
from runctl.model.timing import MIN_TIMER_DELAY_S
from runctl.node.signals import Broadcast
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt

# An agent with a writer of an unconfirmed slot is asked again after the time elapsed so far, within these bounds.
MIN_RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 0.25


class Confirmation:
    def __init__(self, required_slots: Set[SlotId]) -> None:
        self.required_slots = required_slots
        self.unconfirmed_slots = set(required_slots)
        # The latest reply of each agent.
        self.replies: dict[Address, DeliveryReceipt] = {}
        self.is_synced = False

    def add_reply(self, address: Address, reply: DeliveryReceipt) -> None:
        self.replies[address] = reply
        self.unconfirmed_slots.difference_update(reply.slots)
        self.is_synced |= reply.is_synced

    @property
    def is_complete(self) -> bool:
        return not self.unconfirmed_slots

    @property
    def is_capturing(self) -> bool:
        return self.is_complete or len(self.unconfirmed_slots) < len(self.required_slots)

    def list_unconfirmed_slots(self) -> list[SlotId]:
        return sorted(self.unconfirmed_slots)


async def collect_confirmations(
    send_request: Callable[[Address, DeliverWindows], Awaitable[DeliveryReceipt | None]],
    addresses: Collection[Address],
    request: DeliverWindows,
    required_slots: Set[SlotId],
    timeout_s: float,
    poll_interval_s: float,
) -> Confirmation:
    """Return when `required_slots` are confirmed, or after `timeout_s`.

    Agents without a writer of an unconfirmed slot are asked every `poll_interval_s`, because a failover can add one.
    """
    get_time = asyncio.get_running_loop().time
    confirmation, replied, start_time = Confirmation(required_slots), Broadcast(), get_time()
    progress_time = start_time

    async def wait_for_stall() -> None:
        while (delay_s := min(progress_time + MIN_RETRY_DELAY_S, start_time + timeout_s / 2) - get_time()) > 0:
            await asyncio.sleep(max(delay_s, MIN_TIMER_DELAY_S))

    def is_finished() -> bool:
        return confirmation.is_complete and (confirmation.is_synced or not request.needs_sync)

    async def poll_agent(address: Address) -> None:
        nonlocal progress_time
        slots: list[SlotId] | None = None
        while True:
            if reply := await send_request(address, replace(request, slots=slots)):
                if not confirmation.unconfirmed_slots.isdisjoint(reply.slots):
                    progress_time = get_time()
                confirmation.add_reply(address, reply)
                replied.notify()
            delay_s = min(MAX_RETRY_DELAY_S, max(MIN_RETRY_DELAY_S, get_time() - start_time))
            await asyncio.sleep(delay_s)
            await wait_for_stall()
            slots = sorted(confirmation.unconfirmed_slots.intersection(reply.leased_slots)) if reply else []
            if not slots:
                await asyncio.sleep(max(0.0, poll_interval_s - delay_s))
                slots = confirmation.list_unconfirmed_slots()

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(poll_agent(address)) for address in addresses]
        await replied.wait_until(is_finished, timeout_s)
        for task in tasks:
            task.cancel()
    return confirmation
