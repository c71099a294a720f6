"""A stream can stop while its front-end's newest tick advances, for example with trigger entries."""

import pytest

from runctl.model.frontend_faults import FrontendFault
from tests.unit.frontend.test_replies import NOW, SLOT, check_read, create_checker


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the stall is not noticed"),
    reason="only an unchanged newest tick counts as a stall",
)
def test_stream_without_results_below_the_newest_tick_has_stopped():
    checker = create_checker()
    for now in range(NOW + 1, NOW + 6):
        check_read(checker, NOW, [], now=now)
    assert checker.get_slot_fault(SLOT, now) is FrontendFault.CLOCK_STOPPED, "the stall is not noticed"
