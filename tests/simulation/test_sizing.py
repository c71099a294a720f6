"""Hardware with the proportions that `runctl config check` asks of the real detector saves a dump after a rack loss."""

from runctl.capacity.sizing import DISK_BYTES_PER_S, UTILIZATION
from runctl.sim.bench.slow_server import Resource
from tests.simulation.loaded_dump import Load, simulate_dump
from tests.simulation.slowdowns import Slowdown

RACK_COUNT = 10
SLOT_BYTES_PER_S = 17e6
# The real detector's slots are a hundred times as fast. A disk cannot take two of them.
SCALED_DISK_BYTES_PER_S = DISK_BYTES_PER_S / 100


def build_load(disk_factors, seed=0):
    """Each rack has two disks. Their rates are the mean rate times `disk_factors`, in turn."""
    servers = [f"r{rack}-s{index}" for rack in range(RACK_COUNT) for index in range(2)]
    slot_count = int(UTILIZATION * (len(servers) - 2) * SCALED_DISK_BYTES_PER_S / (2 * SLOT_BYTES_PER_S))
    slowdowns = [
        Slowdown(Resource.DISK, tuple(servers[index :: len(disk_factors)]), factor * SCALED_DISK_BYTES_PER_S)
        for index, factor in enumerate(disk_factors)
    ]
    return Load(
        offered_bytes_per_s=slot_count * SLOT_BYTES_PER_S,
        duration_s=20,
        rack_count=RACK_COUNT,
        slot_count=slot_count,
        slot_capacity=1,
        busy_slot_count=0,
        lost_rack="r0",
        slowdowns=tuple(slowdowns),
        seed=seed,
    )


def test_disks_that_cannot_take_two_slots_lose_nothing_to_a_rack_loss():
    metrics = simulate_dump(build_load([1]))
    assert (metrics.lost_s, metrics.healthy_move_count) == ({}, 0)
    assert metrics.min_ring_headroom_s > 1
