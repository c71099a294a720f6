"""A term that begins while all controllers are equally starved lasts."""

import asyncio

import pytest

from runctl.controller.process import Controller
from tests.simulation.control_faults import limit_all_controllers
from tests.simulation.health_checks import run_health_script

CPU_SHARE = 0.005
# The simulation charges only per callback, so the work between winning a term and claiming it takes almost no time.
ACTIVATION_DELAY_S = 6.0


@pytest.mark.xfail(
    reason="a winner gets no grace before it claims its term; see journal/bugs/starved-start-depends-on-the-machine.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the starved controllers have begun [0-9]+ terms"),
)
def test_failover_among_equally_starved_controllers_takes_few_terms(monkeypatch):
    catch_up_with_term = Controller._catch_up_with_term

    async def catch_up_slowly(controller):
        await asyncio.sleep(ACTIVATION_DELAY_S)
        await catch_up_with_term(controller)

    async def play_script(cluster, operator):
        monkeypatch.setattr(Controller, "_catch_up_with_term", catch_up_slowly)
        await operator.start_run()
        for _ in limit_all_controllers(cluster, CPU_SHARE):
            await asyncio.sleep(10)
            old_terms = cluster.read_terms()
            for record in old_terms:
                cluster.kill_node(record.node)
            await asyncio.sleep(40)
            term_counts = [new.term - old.term for old, new in zip(old_terms, cluster.read_terms(), strict=True)]
            assert min(term_counts) > 0
            assert max(term_counts) <= 2, f"the starved controllers have begun {max(term_counts)} terms"

    run_health_script(play_script)
