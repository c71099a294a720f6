"""The scheduler of a controller's bookkeeping.

Heartbeats, commands and etcd's replies share one event loop with the work on thousands of slots. An etcd request takes
about ten iterations of that loop, and times out if each of them applies every writer's report. So all such work is
queued here in small items, and each iteration runs only as many as fit its time budget.

An item is a handler and a key, such as a slot. It is queued at most once, so the handler must read the current state
and not depend on the event that queued it. Handlers do not await: one that needs I/O calls `start_task`, and the task
queues an item when the result arrives.
"""

import asyncio
import heapq
import itertools
from collections import OrderedDict, deque
from collections.abc import Callable, Coroutine, Hashable, Iterable, Iterator, Sequence
from enum import IntEnum
from functools import wraps
from typing import Any, NamedTuple, TypeVar

from runctl.model.health import Condition, Health
from runctl.model.timing import MIN_TIMER_DELAY_S
from runctl.node.signals import Signal

KeyT = TypeVar("KeyT", bound=Hashable)
ResultT = TypeVar("ResultT")

# Each iteration of the event loop applies reports for this long, and then runs other items in order of priority for as
# long again. Reports never end: with one budget for both, a busy controller would promote no standby for many seconds.
PRIORITY_BUDGET_S = 0.004
# Queries get this much more, unless data waits for the controller. After a rack's loss, leases use all of that budget
# for seconds, and thousands of older repairs all of the next one, so a query would time out when operators need it.
QUERY_BUDGET_S = 0.002
# It then runs the items that have waited longest, at least one, so that no priority starves.
OLDEST_FIRST_BUDGET_S = 0.001
# With one key at a time, a pass over a cell's logs would wait for a lasting backlog once for each log.
MAX_QUEUED_KEY_COUNT = 32
FAILURE_RETRY_DELAY_S = 5.0


class WorkPriority(IntEnum):
    """A lower value runs first."""

    # With the leases and assignments of the few slots whose data waits for them.
    REPORTS = 0
    # Grants, promotions and the assignments that announce them.
    LEASES = 1
    FENCES = 2
    SETTLEMENT = 3
    QUERIES = 4
    PERIODIC_COMMITS = 5
    NODESETS = 6
    REPAIR = 7
    ARCHIVE = 8


class WorkItem(NamedTuple):
    handler: Callable[[Any], None]
    key: Hashable

    def __str__(self) -> str:
        return f"{self.handler.__qualname__}({self.key})"


class WorkQueue:
    """Call `run` in a task."""

    def __init__(self, read_clock: Callable[[], float]) -> None:
        """`read_clock` measures the budget. The event loop's own clock stands still during an iteration."""
        self._read_clock = read_clock
        self._loop = asyncio.get_running_loop()
        self._changed = Signal()
        self._tasks = asyncio.TaskGroup()
        self._sequences = itertools.count()
        # For each priority, its items in order of arrival, each with a sequence number that orders all priorities.
        self._ready: list[OrderedDict[WorkItem, int]] = [OrderedDict() for _ in WorkPriority]
        self._priorities: dict[WorkItem, WorkPriority] = {}
        self._due_times: dict[tuple[WorkItem, WorkPriority], float] = {}
        # A heap. An entry whose time differs from `_due_times` has been replaced by an earlier one.
        self._timers: list[tuple[float, int, WorkItem, WorkPriority]] = []
        # By the name of each item whose latest call has failed.
        self._failures: dict[str, str] = {}
        # The lease reconciler keeps this current.
        self.has_endangered_slots = False

    def add_item(self, handler: Callable[[KeyT], None], key: KeyT, priority: WorkPriority) -> None:
        """Call `handler(key)` soon. An item that is already queued keeps the more urgent of its two priorities."""
        self._make_ready(WorkItem(handler, key), priority)
        self._changed.notify()

    def add_delayed_item(
        self, handler: Callable[[KeyT], None], key: KeyT, priority: WorkPriority, delay_s: float
    ) -> None:
        """Call `add_item` after `delay_s`. An item has one timer for each priority, and the earliest time applies."""
        item, due_time = WorkItem(handler, key), self._loop.time() + max(delay_s, MIN_TIMER_DELAY_S)
        if due_time < self._due_times.get((item, priority), float("inf")):
            if not self._timers or due_time < self._timers[0][0]:
                self._changed.notify()
            self._due_times[item, priority] = due_time
            heapq.heappush(self._timers, (due_time, next(self._sequences), item, priority))

    async def run_for_keys(
        self,
        handler: Callable[[KeyT], None],
        keys: Iterable[KeyT],
        priority: WorkPriority,
        max_queued_count: int = MAX_QUEUED_KEY_COUNT,
    ) -> None:
        """Call `handler` for each of `keys` in order, and return when all have run. A key that fails is not retried.

        Under a backlog of more urgent items, each `max_queued_count` keys wait for one pass over that backlog.
        """
        remaining, finished = deque(keys), asyncio.Event()

        def handle_next_key(index: int) -> None:
            self._call_handler(WorkItem(handler, remaining.popleft()))
            if len(remaining) >= max_queued_count:
                self.add_item(handle_next_key, index, priority)
            elif not remaining:
                finished.set()

        for index in range(min(len(remaining), max_queued_count)):
            self.add_item(handle_next_key, index, priority)
        if remaining:
            await finished.wait()

    async def map_keys(
        self, function: Callable[[KeyT], ResultT], keys: Sequence[KeyT], priority: WorkPriority
    ) -> list[ResultT]:
        """Return the result of `function` for each of `keys`. Raise RuntimeError rather than leave one out."""
        results: list[ResultT] = []

        @wraps(function)
        def collect_result(key: KeyT) -> None:
            results.append(function(key))

        await self.run_for_keys(collect_result, keys, priority, max_queued_count=len(keys))
        if len(results) < len(keys):
            raise RuntimeError(f"{len(keys) - len(results)} of {len(keys)} work items failed; see the controller's log")
        return results

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run a handler's I/O. The task is cancelled with `run`."""
        self._tasks.create_task(coroutine)

    async def run(self) -> None:
        async with self._tasks:
            await self._run_forever()

    async def _run_forever(self) -> None:
        while True:
            self._expire_timers()
            if self._priorities:
                self._run_items(lambda: self._ready[WorkPriority.REPORTS], PRIORITY_BUDGET_S)
                # A report that is still queued may show that a slot is endangered.
                may_data_wait = self.has_endangered_slots or self._ready[WorkPriority.REPORTS]
                if self._ready[WorkPriority.QUERIES] and not may_data_wait:
                    self._run_items(lambda: self._ready[WorkPriority.QUERIES], QUERY_BUDGET_S)
                self._run_items(self._select_most_urgent, PRIORITY_BUDGET_S)
                self._run_items(self._select_oldest, OLDEST_FIRST_BUDGET_S)
            if self._priorities:
                await asyncio.sleep(0)
            elif self._timers:
                await self._changed.wait(max(self._timers[0][0] - self._loop.time(), MIN_TIMER_DELAY_S))
            else:
                await self._changed.wait()

    def list_conditions(self) -> Iterator[Condition]:
        if self._failures:
            item, error = next(iter(self._failures.items()))
            yield Condition(
                key="controller_error",
                health=Health.AT_RISK,
                cause=f"{len(self._failures)} of the controller's work items fail, first {item} with {error}",
                remedy="this is a defect in runctl: report it, with the traceback from the active controller's log",
            )

    def _make_ready(self, item: WorkItem, priority: WorkPriority) -> None:
        old_priority = self._priorities.get(item)
        if old_priority is not None:
            if old_priority <= priority:
                return
            del self._ready[old_priority][item]
        self._priorities[item] = priority
        self._ready[priority][item] = next(self._sequences)

    def _expire_timers(self) -> None:
        now = self._loop.time()
        while self._timers and self._timers[0][0] <= now:
            due_time, _, item, priority = heapq.heappop(self._timers)
            if self._due_times.get((item, priority)) == due_time:
                del self._due_times[item, priority]
                self._make_ready(item, priority)

    def _select_most_urgent(self) -> OrderedDict[WorkItem, int]:
        return next(filter(None, self._ready[WorkPriority.LEASES :]), self._ready[WorkPriority.LEASES])

    def _select_oldest(self) -> OrderedDict[WorkItem, int]:
        return min(filter(None, self._ready), key=lambda items: next(iter(items.values())))

    def _run_items(self, select_items: Callable[[], OrderedDict[WorkItem, int]], budget_s: float) -> None:
        deadline = self._read_clock() + budget_s
        while self._priorities and (items := select_items()):
            item, _ = items.popitem(last=False)
            priority = self._priorities.pop(item)
            if not self._call_handler(item):
                self.add_delayed_item(item.handler, item.key, priority, FAILURE_RETRY_DELAY_S)
            if self._read_clock() >= deadline:
                return

    def _call_handler(self, item: WorkItem) -> bool:
        """Return whether it succeeded."""
        try:
            item.handler(item.key)
        except Exception as error:
            # If one slot's data ended this process, it would end each successor too, and no slot would be served.
            self._loop.call_exception_handler({"message": f"work item {item} failed", "exception": error})
            self._failures[str(item)] = repr(error)
            return False
        if self._failures:
            self._failures.pop(str(item), None)
        return True
