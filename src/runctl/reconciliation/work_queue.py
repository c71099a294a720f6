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
from runctl.protocol.membership import NOT_ACTIVE
from runctl.transport.errors import RefusedError

KeyT = TypeVar("KeyT", bound=Hashable)
ResultT = TypeVar("ResultT")

# Each iteration of the event loop applies reports for this long, and then runs other items in order of priority for as
# long again. Reports never end: with one budget for both, a busy controller would promote no standby for many seconds.
PRIORITY_BUDGET_S = 0.004
# Queries get this much more on average, whatever else waits. After a rack's loss, reports and leases use their budgets
# for seconds, which is when operators and followers need answers. An item that takes longer is charged to the next
# iterations, so no number of clients delays a failover by more than this share.
QUERY_BUDGET_S = 0.002
# It then runs the items that have waited longest, at least one, so that no priority starves.
OLDEST_FIRST_BUDGET_S = 0.001
# Repair then gets this fraction of the time that those items took. The oldest-first budget alone gives it one turn per
# round of the whole backlog, and a pass needs dozens of turns (journal/bugs/repair-starves-behind-backlog.md).
REPAIR_TIME_FRACTION = 0.1
# With one key at a time, a pass over a cell's logs would wait for a lasting backlog once for each log.
MAX_QUEUED_KEY_COUNT = 32
FAILURE_RETRY_DELAY_S = 5.0
MAX_POSTPONEMENT_S = 0.5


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


# No data and no client waits for the others directly, so they can be postponed.
FOREGROUND_PRIORITIES = (WorkPriority.REPORTS, WorkPriority.LEASES, WorkPriority.QUERIES)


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
        # The part of `_ready` that is not postponed.
        self._runnable = self._ready
        self._priorities: dict[WorkItem, WorkPriority] = {}
        self._due_times: dict[tuple[WorkItem, WorkPriority], float] = {}
        # A heap. An entry whose time differs from `_due_times` has been replaced by an earlier one.
        self._timers: list[tuple[float, int, WorkItem, WorkPriority]] = []
        # By the name of each item whose latest call has failed.
        self._failures: dict[str, str] = {}
        # One for each call of `run_for_keys` that is waiting.
        self._finish_events: list[asyncio.Event] = []
        self._is_closed = False
        self._query_credit_s = self._repair_credit_s = 0.0
        # The latest interval in which only FOREGROUND_PRIORITIES run.
        self._postponement = (self._loop.time(), self._loop.time())

    @property
    def is_postponing(self) -> bool:
        return self._loop.time() < self._postponement[1]

    def set_postponement(self, is_postponed: bool) -> None:
        """Run only FOREGROUND_PRIORITIES, for up to MAX_POSTPONEMENT_S. The others get at least a third of the time."""
        now, (start_time, end_time) = self._loop.time(), self._postponement
        if not is_postponed and now < end_time:
            self._postponement = start_time, now
            self._changed.notify()
        elif is_postponed and 2 * (now - end_time) >= end_time - start_time:
            self._postponement = now, now + MAX_POSTPONEMENT_S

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

    async def run_for_keys(self, handler: Callable[[KeyT], None], keys: Iterable[KeyT], priority: WorkPriority) -> None:
        """Call `handler` for each of `keys` in order, and return when all have run. A key that fails is not retried.

        Only MAX_QUEUED_KEY_COUNT keys are queued at once, so concurrent calls take turns. After `close`, it raises
        RefusedError.
        """
        remaining, finished = deque(keys), asyncio.Event()

        def handle_next_key(index: int) -> None:
            self._call_handler(WorkItem(handler, remaining.popleft()))
            if len(remaining) >= MAX_QUEUED_KEY_COUNT:
                self.add_item(handle_next_key, index, priority)
            elif not remaining:
                finished.set()

        for index in range(min(len(remaining), MAX_QUEUED_KEY_COUNT)):
            self.add_item(handle_next_key, index, priority)
        if remaining and not self._is_closed:
            self._finish_events.append(finished)
            try:
                await finished.wait()
            finally:
                self._finish_events.remove(finished)
        if remaining:
            raise RefusedError("the term has ended", NOT_ACTIVE)

    async def map_keys(
        self, function: Callable[[KeyT], ResultT], keys: Sequence[KeyT], priority: WorkPriority
    ) -> list[ResultT]:
        """Return the result of `function` for each of `keys`. Raise RuntimeError rather than leave one out."""
        results: list[ResultT] = []

        @wraps(function)
        def collect_result(key: KeyT) -> None:
            results.append(function(key))

        await self.run_for_keys(collect_result, keys, priority)
        if len(results) < len(keys):
            raise RuntimeError(f"{len(keys) - len(results)} of {len(keys)} work items failed; see the controller's log")
        return results

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run a handler's I/O. The task is cancelled with `run`."""
        self._tasks.create_task(coroutine)

    async def run(self) -> None:
        async with self._tasks:
            await self._run_forever()

    def close(self) -> None:
        """Refuse the queries that wait for items. Call it when `run` and the term's other tasks have ended."""
        self._is_closed = True
        for finished in self._finish_events:
            finished.set()

    async def _run_forever(self) -> None:
        while True:
            self._expire_timers()
            postponed_s = self._postponement[1] - self._loop.time()
            priorities = FOREGROUND_PRIORITIES if postponed_s > 0 else WorkPriority
            self._runnable = [self._ready[priority] for priority in priorities]
            if any(self._runnable):
                elapsed_s = self._run_items(lambda: self._ready[WorkPriority.REPORTS], PRIORITY_BUDGET_S)
                self._query_credit_s = min(self._query_credit_s + QUERY_BUDGET_S, QUERY_BUDGET_S)
                if self._ready[WorkPriority.QUERIES] and self._query_credit_s > 0:
                    self._query_credit_s -= self._run_items(
                        lambda: self._ready[WorkPriority.QUERIES], self._query_credit_s
                    )
                elapsed_s += self._run_items(self._select_most_urgent, PRIORITY_BUDGET_S)
                elapsed_s += self._run_items(self._select_oldest, OLDEST_FIRST_BUDGET_S)
                if postponed_s <= 0 and self._ready[WorkPriority.REPAIR]:
                    self._run_repair_items(REPAIR_TIME_FRACTION * elapsed_s)
            if any(self._runnable):
                await asyncio.sleep(0)
                continue
            delays_s = [self._timers[0][0] - self._loop.time()] if self._timers else []
            if self._priorities:
                delays_s.append(postponed_s)
            await self._changed.wait(max(min(delays_s), MIN_TIMER_DELAY_S) if delays_s else None)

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
        return next(filter(None, self._runnable[1:]), self._ready[WorkPriority.LEASES])

    def _select_oldest(self) -> OrderedDict[WorkItem, int]:
        return min(filter(None, self._runnable), key=lambda items: next(iter(items.values())))

    def _run_repair_items(self, budget_s: float) -> None:
        """Time beyond `budget_s` is charged to the next iterations. An unused budget expires."""
        self._repair_credit_s = min(self._repair_credit_s, 0.0) + budget_s
        self._repair_credit_s -= self._run_items(lambda: self._ready[WorkPriority.REPAIR], self._repair_credit_s)

    def _run_items(self, select_items: Callable[[], OrderedDict[WorkItem, int]], budget_s: float) -> float:
        """Return the time that the items took."""
        start_time = now = self._read_clock()
        while now < start_time + budget_s and any(self._runnable) and (items := select_items()):
            item, _ = items.popitem(last=False)
            priority = self._priorities.pop(item)
            if not self._call_handler(item):
                self.add_delayed_item(item.handler, item.key, priority, FAILURE_RETRY_DELAY_S)
            now = self._read_clock()
        return now - start_time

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
