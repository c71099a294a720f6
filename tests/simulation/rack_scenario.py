"""One seeded scenario in which racks fail while the control plane is down. At most two of six are down at once.

Run many seeds with `python -m tests.simulation.rack_scenario FIRST_SEED COUNT MIXTURE`, where MIXTURE is a key of
MIXTURES. A count of 1 prints the daemons' logs.
"""

import asyncio
import logging
import multiprocessing
import os
import sys
from functools import partial

from runctl.model.leases import WriterRole
from runctl.model.spec import FIRST_CELL
from tests.simulation import faults
from tests.simulation.restarts import restart_racks
from tests.simulation.scenario import add_virtual_origin, run_script, wait_until
from tests.simulation.test_leases import use_six_racks
from tests.simulation.test_rack_detection import list_hosts, list_rack_nodes
from tests.simulation.virtual_cluster import scale_spec

MAX_AGE_S = 3.0
SLOT_COUNT = 12


def use_six_roomy_racks(spec):
    """Any four racks have room for all slots."""
    return scale_spec(use_six_racks(spec), SLOT_COUNT, 5)


def count_tolerated_racks(cluster):
    return cluster.get_active_term(FIRST_CELL).summaries.count_tolerated_racks()


def list_writer_racks(cluster, slot=1):
    writers = map(cluster.read_slot_record(slot).find_writer, (WriterRole.OWNER, WriterRole.STANDBY))
    return [cluster.nodes[writer.node].server.rack for writer in writers]


def isolate_nodes(cluster, names):
    hosts = list_hosts(cluster, names)
    return faults.cut_links(cluster, hosts, [host for host in faults.list_hosts(cluster) if host not in hosts])


async def hold_rack_fault(cluster, fault, rack, delay_s, duration_s):
    await asyncio.sleep(delay_s)
    logging.info("fault %s of %s begins, for %.2f s", fault.__name__, rack, duration_s)
    for _ in fault(cluster, list_rack_nodes(cluster, rack)):
        await asyncio.sleep(duration_s)


async def send_alert_after(operator, delay_s):
    await asyncio.sleep(delay_s)
    await operator.deliver_alert(operator.build_alert(0))


async def lose_two_racks(cluster, operator):
    """The racks of one slot's owner and standby fail in either order, and stay down for longer than the ring."""
    random = cluster.random
    interval_s = random.choice([0.0, random.uniform(0, 0.3), random.uniform(0, 1.5), random.uniform(0, 6)])
    end_s = interval_s + cluster.spec.ring_depth_s + 2
    racks = random.sample(list_writer_racks(cluster, random.randrange(SLOT_COUNT)), 2)
    kinds = faults.cut_power, faults.cut_power, faults.pause_nodes, isolate_nodes
    await asyncio.gather(
        send_alert_after(operator, max(0.0, interval_s + random.uniform(-2, 2))),
        *(
            hold_rack_fault(cluster, random.choice(kinds), rack, delay_s, end_s - delay_s)
            for rack, delay_s in zip(racks, (0.0, interval_s), strict=True)
        ),
    )


MIXTURES = {"two-racks": lose_two_racks, "restarts": restart_racks}


def run_rack_seed(seed, mixture):
    async def play_script(cluster, operator):
        await wait_until(lambda: count_tolerated_racks(cluster) == 2)
        await asyncio.sleep(1 + cluster.random.random())
        for _ in cluster.random.choice([faults.pause_control_plane, faults.lose_store_quorum])(cluster):
            await MIXTURES[mixture](cluster, operator)

    run_script(play_script, seed, max_age_s=MAX_AGE_S, edit_spec=use_six_roomy_racks)


def describe_failure(seed, mixture):
    try:
        run_rack_seed(seed, mixture)
    except AssertionError as error:
        return f"seed {seed}: {str(error).strip(' +-' + os.linesep).splitlines()[-1][:300]}"
    return None


def main(first_seed, count, mixture):
    logging.basicConfig(level=logging.INFO if count == 1 else logging.CRITICAL, format="%(origin)s %(message)s")
    logging.root.handlers[0].addFilter(add_virtual_origin)
    failure_count, seeds = 0, range(first_seed, first_seed + count)
    with multiprocessing.get_context("fork").Pool(min(count, len(os.sched_getaffinity(0)))) as pool:
        for failure in filter(None, pool.imap_unordered(partial(describe_failure, mixture=mixture), seeds)):
            failure_count += 1
            print(failure, flush=True)
    print(f"{failure_count} of {count} seeds failed")
    return bool(failure_count)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]))
