from runctl.etcd.keys import LOSSES
from runctl.model.health import Health
from runctl.model.ticks import to_seconds
from tests.simulation.commands import Operator
from tests.simulation.health_checks import sample_health
from tests.simulation.loaded_dump import Load
from tests.simulation.shared_dump import record_dump


async def measure_warning_time(world):
    """Return how long health was `degraded` before the first lost tick left the ring."""
    oldest_tick = world.get_oldest_tick()
    samples = await sample_health(world, Operator(world), 20)
    loss_time_s = to_seconds(min(gap.start_tick for gap in world.read_table(LOSSES).values()) - oldest_tick)
    return loss_time_s - next(sample.elapsed_s for sample in samples if sample.health is Health.DEGRADED)


def test_overload_is_degraded_before_its_first_loss():
    load = Load(offered_bytes_per_s=90e6, disk_bytes_per_s=2 * 60e6, pretrigger_s=7.5, duration_s=4)
    assert record_dump(load, measure_warning_time).script_result > 0
