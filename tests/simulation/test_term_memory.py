"""A controller's memory does not grow with the number of terms that it has served."""

import asyncio
import gc
import weakref
from collections import defaultdict

import pytest

from tests.simulation.scenario import run_script
from tests.simulation.virtual_cluster import CONTROLLER_KINDS


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_end_of_a_term_frees_it(cell):
    async def play_script(cluster, _operator):
        def collect_garbage():
            # Unlike a real loop, the virtual one keeps finished tasks. It numbers new ones by the length of this list.
            tasks = cluster.loop._all_tasks
            tasks[:] = [asyncio.current_task() if task.done() else task for task in tasks]
            gc.collect()

        # The slot table and every reconciler refer to the BatchCommitter of their term.
        committers = defaultdict(list)
        for _ in range(6):
            node = cluster.read_term(cell).node
            cluster.daemons[node].on_term_end = collect_garbage
            committers[node].append(weakref.ref(cluster.daemons[node].active.store.batches))
            cluster.processes[node].is_paused = True
            await asyncio.sleep(2)
            cluster.processes[node].resume()
            await asyncio.sleep(6)
        survivors = [reference() for references in committers.values() for reference in references]
        assert len(survivors) == 6 and not any(survivors)

    run_script(play_script)
