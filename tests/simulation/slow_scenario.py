"""One seeded dump in which links, disks and CPUs of up to two racks become slow.

Run many seeds with `python -m tests.simulation.slow_scenario FIRST_SEED COUNT`. A count of 1 prints the scenario and
the daemons' logs.
"""

import logging
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from random import Random

from runctl.sim.bench.slow_server import Resource
from tests.simulation.loaded_dump import Load, simulate_dump
from tests.simulation.scenario import add_virtual_origin
from tests.simulation.slowdowns import Slowdown

SERVERS_PER_RACK = 2
SLOTS_PER_SERVER = 2
# The payload that each server reads, on average.
SERVER_BYTES_PER_S = 40e6
# A server's link carries what it reads, the two copies that it sends, and the two copies that it stores.
DEMAND_FACTORS = {Resource.LINK: 5, Resource.DISK: 2, Resource.CPU: 1}


def draw_slowdown(random, rack):
    resource = random.choice([Resource.LINK, *Resource])
    servers = [f"r{rack}-s{index}" for index in range(SERVERS_PER_RACK)]
    start_s = random.choice([0.0, random.uniform(0, 1), random.uniform(2, 4)])
    return Slowdown(
        resource,
        tuple(random.sample(servers, random.randint(1, SERVERS_PER_RACK))),
        bytes_per_s=random.choice([0.03, 0.1, 0.25, 0.5]) * DEMAND_FACTORS[resource] * SERVER_BYTES_PER_S,
        start_s=start_s,
        end_s=random.choice([math.inf, math.inf, start_s + random.uniform(2, 10)]),
    )


def draw_load(seed):
    random = Random(seed)
    rack_count = random.choice([4, 5, 6])
    server_count = rack_count * SERVERS_PER_RACK
    slow_racks = random.sample(range(rack_count), random.choice([1, 2, 2]))
    return Load(
        offered_bytes_per_s=server_count * SERVER_BYTES_PER_S,
        duration_s=16,
        rack_count=rack_count,
        servers_per_rack=SERVERS_PER_RACK,
        slot_count=server_count * SLOTS_PER_SERVER,
        busy_slot_count=2,
        link_bytes_per_s=random.choice([3, 5, 10]) * DEMAND_FACTORS[Resource.LINK] * SERVER_BYTES_PER_S,
        slowdowns=tuple(draw_slowdown(random, rack) for rack in slow_racks),
        control_outage_start_s=random.choice([None, None, random.uniform(0.1, 2)]),
        seed=seed,
    )


def list_violations(metrics):
    violations = [*metrics.avoidable_overruns, *map(str, metrics.audit_violations)]
    if metrics.healthy_move_count:
        violations.append(f"healthy_move_count={metrics.healthy_move_count}")
    violations += [f"a loss has the reason {reason}" for reason in metrics.lost_s if reason != "ring_overrun"]
    return violations


def main(first_seed, count):
    logging.basicConfig(level=logging.INFO if count == 1 else logging.CRITICAL, format="%(origin)s %(message)s")
    logging.root.handlers[0].addFilter(add_virtual_origin)
    loads = [draw_load(seed) for seed in range(first_seed, first_seed + count)]
    failure_count = 0
    with ProcessPoolExecutor(min(count, len(os.sched_getaffinity(0)))) as pool:
        for load, metrics in zip(loads, pool.map(simulate_dump, loads), strict=True):
            violations = list_violations(metrics)
            failure_count += bool(violations)
            print(
                f"seed {load.seed}: peak unsaved age {max(metrics.peak_unsaved_ages_s.values()):.1f} s, "
                f"{metrics.lost_s.total():.1f} slot-seconds lost, {len(violations)} violations",
                *([load, *violations] if count == 1 else violations[:1]),
                sep="\n  ",
                flush=True,
            )
    print(f"{failure_count} of {count} seeds failed")
    return bool(failure_count)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), int(sys.argv[2])))
