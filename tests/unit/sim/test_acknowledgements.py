from msgspec.structs import replace

from runctl.model.schedule import Exclusion
from runctl.model.ticks import to_ticks
from runctl.sim.acknowledgements import check_acknowledged_alerts
from tests.support.run_control import SPEC, ControlScenario

DUMP = ControlScenario().send_alert(1000)


def check_dump(**fields):
    return " ".join(check_acknowledged_alerts(DUMP.alerts, [replace(DUMP, **fields)], SPEC.grid_ticks))


def test_dump_that_is_shorter_than_the_acknowledged_window_is_a_violation():
    assert check_dump() == ""
    assert "no dump covers" in check_dump(stop_tick=to_ticks(1099))


def test_only_an_exclusion_that_began_after_the_acceptance_is_a_violation():
    earlier, later = (Exclusion(slots=frozenset({1}), start_tick=to_ticks(time_s)) for time_s in (999, 1002))
    assert check_dump(exclusions=(earlier,)) == ""
    assert "slots 1 were excluded" in check_dump(exclusions=(later,))
