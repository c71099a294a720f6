"""The order, the time budget and the fault isolation of the controller's work queue."""

import asyncio

import pytest

from runctl.reconciliation.work_queue import FAILURE_RETRY_DELAY_S, MAX_POSTPONEMENT_S, WorkPriority, WorkQueue
from tests.simulation.virtual_loop import VirtualLoop

ITEM_COST_S = 0.0011


class Worker:
    """Records the keys that it handles. Each takes ITEM_COST_S of the queue's budget."""

    def __init__(self):
        self.keys = []
        self.queue = WorkQueue(lambda: ITEM_COST_S * len(self.keys))

    def handle_key(self, key):
        self.keys.append(key)


def run_with_worker(play_script):
    async def run_queue():
        worker = Worker()
        task = asyncio.create_task(worker.queue.run())
        await play_script(worker, worker.queue)
        task.cancel()
        await asyncio.wait([task])

    VirtualLoop().run_until_complete(run_queue())


def test_each_key_runs_once_at_its_most_urgent_priority():
    async def play_script(worker, queue):
        for key, priority in [("a", "REPAIR"), ("b", "REPAIR"), ("c", "FENCES"), ("b", "REPORTS"), ("c", "ARCHIVE")]:
            queue.add_item(worker.handle_key, key, WorkPriority[priority])
        await asyncio.sleep(1)
        assert worker.keys == ["b", "c", "a"]

    run_with_worker(play_script)


def test_postponement_holds_back_only_background_items():
    async def play_script(worker, queue):
        queue.set_postponement(True)
        for priority in WorkPriority:
            queue.add_item(worker.handle_key, priority.name, priority)
        await asyncio.sleep(0.1)
        assert sorted(worker.keys) == ["LEASES", "QUERIES", "REPORTS"]
        queue.set_postponement(False)
        await asyncio.sleep(0.001)
        assert len(worker.keys) == len(WorkPriority)

    run_with_worker(play_script)


def test_repeated_postponements_leave_background_items_a_third_of_the_time():
    async def play_script(worker, queue):
        step_count, prompt_count = 300, 0
        for step in range(step_count):
            queue.set_postponement(True)
            queue.add_item(worker.handle_key, step, WorkPriority.ARCHIVE)
            await asyncio.sleep(MAX_POSTPONEMENT_S / 50)
            prompt_count += step in worker.keys
        assert 0.3 < prompt_count / step_count < 0.4

    run_with_worker(play_script)


def test_other_tasks_run_when_the_budget_is_spent():
    async def play_script(worker, queue):
        for key in range(100):
            queue.add_item(worker.handle_key, key, WorkPriority.REPORTS)
        while (previous_count := len(worker.keys)) < 100:
            await asyncio.sleep(0)
            assert len(worker.keys) - previous_count == 5

    run_with_worker(play_script)


def test_continuous_urgent_work_starves_no_priority():
    async def play_script(worker, queue):
        def handle_report(index):
            worker.handle_key(index)
            if index < 1000:
                queue.add_item(handle_report, index + 1, WorkPriority.REPORTS)

        queue.add_item(handle_report, 0, WorkPriority.REPORTS)
        for priority in WorkPriority:
            queue.add_item(worker.handle_key, priority.name, priority)
        await asyncio.sleep(1)
        assert {priority.name for priority in WorkPriority} <= set(worker.keys[: 5 * len(WorkPriority)])

    run_with_worker(play_script)


def test_earliest_delay_applies():
    async def play_script(worker, queue):
        for delay_s in (5, 2, 7):
            queue.add_delayed_item(worker.handle_key, "a", WorkPriority.REPAIR, delay_s)
        for sleep_s, expected_keys in [(1.9, []), (0.2, ["a"]), (10, ["a"])]:
            await asyncio.sleep(sleep_s)
            assert worker.keys == expected_keys

    run_with_worker(play_script)


def test_failing_item_is_reported_and_retried_while_other_keys_run():
    async def play_script(worker, queue):
        errors, divisors = [], {7: 0, 8: 1}
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context["exception"]))

        def divide_key(key):
            worker.handle_key(key // divisors[key])

        for key in divisors:
            queue.add_item(divide_key, key, WorkPriority.FENCES)
        await asyncio.sleep(1)
        [condition] = queue.list_conditions()
        assert "divide_key(7) with ZeroDivisionError" in condition.cause
        assert (worker.keys, len(errors)) == ([8], 1)
        divisors[7] = 1
        await asyncio.sleep(FAILURE_RETRY_DELAY_S)
        assert (worker.keys, list(queue.list_conditions())) == ([8, 7], [])

    run_with_worker(play_script)


def test_query_waits_for_a_lasting_backlog_once_and_not_once_per_key():
    backlog_size, key_count = 100, 50

    async def play_script(worker, queue):
        def repeat_key(key):
            worker.handle_key(key)
            queue.add_item(repeat_key, key, WorkPriority.LEASES)

        for key in range(backlog_size):
            queue.add_item(repeat_key, key, WorkPriority.LEASES)
        await queue.map_keys(worker.handle_key, range(key_count), WorkPriority.QUERIES)
        # An iteration runs four items by priority, and then the oldest one.
        assert len(worker.keys) <= backlog_size + 5 * (key_count + 1)

    run_with_worker(play_script)


def test_query_waits_neither_for_lasting_lease_work_nor_for_older_repairs():
    key_count = 50

    async def play_script(worker, queue):
        def repeat_key(key):
            worker.handle_key(key)
            if len(worker.keys) < 10_000:
                queue.add_item(repeat_key, key, WorkPriority.LEASES)

        queue.add_item(repeat_key, 0, WorkPriority.LEASES)
        for key in range(1000):
            queue.add_item(worker.handle_key, key, WorkPriority.REPAIR)
        await queue.map_keys(worker.handle_key, range(key_count), WorkPriority.QUERIES)
        assert len(worker.keys) <= 5 * key_count

    run_with_worker(play_script)


def test_query_gets_its_share_beside_lasting_reports_and_a_short_one_overtakes_it():
    async def play_script(worker, queue):
        def repeat_key(key):
            worker.handle_key(key)
            queue.add_item(repeat_key, key, WorkPriority.REPORTS if key else WorkPriority.LEASES)

        for key in range(2):
            queue.add_item(repeat_key, key, WorkPriority.REPORTS)
        for key in range(5000):
            queue.add_item(worker.handle_key, key, WorkPriority.REPAIR)
        long_query = asyncio.create_task(queue.map_keys(worker.handle_key, range(600), WorkPriority.QUERIES))
        await asyncio.sleep(0)
        await queue.map_keys(worker.handle_key, [0], WorkPriority.QUERIES)
        assert len(worker.keys) <= 300
        await long_query
        assert 4 * 600 <= len(worker.keys) <= 7 * 600

    run_with_worker(play_script)


def test_repair_pass_does_not_wait_for_a_lasting_backlog_once_per_key():
    backlog_size, key_count = 100, 300

    async def play_script(worker, queue):
        def repeat_key(key):
            worker.handle_key(key)
            if len(worker.keys) < 10_000:
                queue.add_item(repeat_key, key, WorkPriority.SETTLEMENT)

        for key in range(backlog_size):
            queue.add_item(repeat_key, key, WorkPriority.SETTLEMENT)
        await queue.run_for_keys(worker.handle_key, range(key_count), WorkPriority.REPAIR)
        assert len(worker.keys) <= 10 * key_count

    run_with_worker(play_script)


@pytest.mark.parametrize("repair_cost", [1, 10])
def test_repair_gets_a_tenth_of_the_time_beside_a_backlog_of_thousands(repair_cost):
    """`repair_cost` is in multiples of ITEM_COST_S."""
    backlog_size, key_count, time_shares = 20_000, 100, []

    async def play_script(worker, queue):
        def repeat_key(key):
            worker.handle_key(key)
            queue.add_item(repeat_key, key, WorkPriority.LEASES)

        def repair_key(key):
            worker.keys += [key] * repair_cost

        for key in range(backlog_size):
            queue.add_item(repeat_key, key, WorkPriority.LEASES)
        await queue.run_for_keys(repair_key, range(key_count), WorkPriority.REPAIR)
        time_shares.append(key_count * repair_cost / len(worker.keys))

    run_with_worker(play_script)
    assert time_shares[0] == pytest.approx(1 / 11, rel=0.05)
