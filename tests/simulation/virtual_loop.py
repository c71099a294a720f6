"""An event loop on virtual time, whose callbacks belong to simulated processes that can be paused or killed."""

import asyncio
import contextlib
import contextvars
import heapq
import itertools

CURRENT_PROCESS = contextvars.ContextVar("process", default=None)
MAX_CALLBACKS_PER_INSTANT = 200_000


class Process:
    def __init__(self, name, host):
        self.name, self.host, self.pid = name, host, None
        self.is_killed = self.is_paused = False
        # The virtual time until which it is computing, or None.
        self.busy_end_time = None
        # The fraction of a core that it gets, the CPU time that each of its callbacks takes, and its total so far.
        self.cpu_share, self.callback_cost_s, self.cpu_time_s = 1.0, 0.0, 0.0
        # What its time service has added to its monotonic clock.
        self.read_clock_slew = lambda: 0.0
        self.deferred_handles = []
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)

    def kill(self):
        """None of its code runs again, not even `finally` blocks."""
        self.is_killed = self.is_paused = True

    def resume(self):
        if not self.is_killed:
            self.is_paused = False
            self._release_handles()

    def charge_cpu_time(self, duration_s):
        """Its next callback runs `duration_s` / `cpu_share` later than it otherwise could."""
        loop = asyncio.get_running_loop()
        self.busy_end_time = (self.busy_end_time or loop.time()) + duration_s / self.cpu_share
        self.cpu_time_s += duration_s
        loop.call_at(self.busy_end_time, self._end_computation, self.busy_end_time, context=contextvars.Context())

    def _end_computation(self, end_time):
        if self.busy_end_time == end_time:
            self.busy_end_time = None
            self._release_handles()

    def _release_handles(self):
        asyncio.get_running_loop()._ready.extend(self.deferred_handles)
        self.deferred_handles = []


class OrderedTask(asyncio.Task):
    """asyncio iterates over sets of tasks, so their hashes must not depend on memory addresses."""

    def __init__(self, index, coroutine, **options):
        self.index = index
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self.index


class Handle:
    """It is cheaper than asyncio's, and an exception in its callback ends the loop."""

    __slots__ = ("args", "callback", "context")

    def __init__(self, callback, args, context):
        self.callback, self.args = callback, args
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.args = None


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self):
        super().__init__()
        self.now = 1.0
        self._timers = []
        self._timer_indexes = itertools.count()
        # The references keep a killed process's coroutines from being finalized.
        self._all_tasks = []

    def time(self):
        return self.now

    def create_task(self, coro, **options):
        self._all_tasks.append(OrderedTask(len(self._all_tasks), coro, loop=self, **options))
        return self._all_tasks[-1]

    def create_future(self):
        return asyncio.Future(loop=self)

    def call_soon(self, callback, *args, context=None):
        self._ready.append(handle := Handle(callback, args, context))
        return handle

    # asyncio finalizes asynchronous generators with it.
    call_soon_threadsafe = call_soon

    def call_later(self, delay, callback, *args, context=None):
        heapq.heappush(
            self._timers, (self.now + delay, next(self._timer_indexes), handle := Handle(callback, args, context))
        )
        return handle

    def call_at(self, when, callback, *args, context=None):
        heapq.heappush(self._timers, (when, next(self._timer_indexes), handle := Handle(callback, args, context)))
        return handle

    def _run_once(self):
        ready = self._ready
        while not ready:
            when, _, handle = heapq.heappop(self._timers)
            if handle.callback:
                self.now = max(self.now, when)
                ready.append(handle)
        for _ in range(MAX_CALLBACKS_PER_INSTANT):
            if not ready:
                return
            handle = ready.popleft()
            process = handle.context.get(CURRENT_PROCESS)
            if process and (process.is_paused or process.busy_end_time):
                process.deferred_handles.append(handle)
            elif handle.callback:
                handle.context.run(handle.callback, *handle.args)
                if process and process.callback_cost_s:
                    process.charge_cpu_time(process.callback_cost_s)
        raise AssertionError(
            f"livelock: {MAX_CALLBACKS_PER_INSTANT} callbacks ran at one instant, lastly {handle.callback}"
        )


def run_on_virtual_time(coroutine):
    with contextlib.closing(VirtualLoop()) as loop:
        return loop.run_until_complete(coroutine)
