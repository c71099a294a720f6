"""Packet loss, stalls and short partitions, as in `runctl bench noise`, must not make the writers save much twice."""

import asyncio
from collections import Counter, defaultdict
from statistics import mean
from unittest.mock import patch

from msgspec.structs import replace

from runctl.log.writer import LogWriter
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ServerSpec
from runctl.model.ticks import count_ticks, merge_ranges, to_ticks
from runctl.sim.bench.noise import MAX_DUPLICATE_FRACTION, PACKET_LOSS_PERCENT
from runctl.sim.bench.stalls import RACK_PARTITION_FRACTION, STALL_DURATIONS_S, STALL_GAP_RANGE_S
from tests.simulation import faults, scenario
from tests.simulation.commands import Operator
from tests.simulation.virtual_cluster import use_two_replicas

RACK_COUNT, SERVER_COUNT, SLOT_COUNT = 4, 12, 24
DURATION_S = 60


def use_small_proportions(spec):
    spec = use_two_replicas(spec)
    servers = [server for server in spec.servers if NodeKind.CONTROLLER in server.roles]
    for index in range(SERVER_COUNT):
        roles = (NodeKind.STORAGE,) if index < 2 * RACK_COUNT else ()
        name, rack = f"r{index}", f"rack{index % RACK_COUNT}"
        servers.append(ServerSpec(name=name, host=name, site="site", rack=rack, roles=roles, slot_capacity=3))
    slots = [replace(spec.slots[1], slot=slot) for slot in range(SLOT_COUNT)]
    return replace(spec, servers=tuple(servers), slots=tuple(slots))


def stall_random_server(cluster):
    server = cluster.random.choice([server for server in cluster.spec.servers if server.slot_capacity])
    if cluster.random.random() < RACK_PARTITION_FRACTION:
        hosts = [other.host for other in cluster.spec.servers if other.rack == server.rack]
        return faults.cut_links(cluster, hosts, [host for host in faults.list_hosts(cluster) if host not in hosts])
    nodes = [node for kind in (NodeKind.READOUT, NodeKind.STORAGE) for node in cluster.spec.list_nodes(kind)]
    return faults.pause_nodes(cluster, [node.name for node in nodes if node.server.name == server.name])


def measure_duplicate_fractions(seed):
    """Return it without and with the ticks that are saved again because their whole copyset is down."""

    async def play_noise(cluster, oracle, *_):
        operator, record_save, saved_ranges = Operator(cluster), LogWriter.record_save, defaultdict(list)

        def observe_save(writer, batch, part, copyset):
            oracle.counts["saved"] += 0 if part.is_duplicate else count_ticks([batch.tick_range])
            oracle.counts["saved_again"] += count_ticks([batch.tick_range]) if part.is_duplicate else 0
            saved_ranges[writer.slot] = merge_ranges([*saved_ranges[writer.slot], batch.tick_range])
            return record_save(writer, batch, part, copyset)

        LogWriter.record_save = observe_save
        await cluster.boot()
        await scenario.wait_until_capturing(cluster, operator)
        await operator.start_run()
        cluster.fabric.loss_rate, end_time = PACKET_LOSS_PERCENT / 100, cluster.loop.time() + DURATION_S
        while cluster.loop.time() < end_time:
            await asyncio.sleep(cluster.random.uniform(*STALL_GAP_RANGE_S))
            for _ in stall_random_server(cluster):
                await asyncio.sleep(cluster.random.choice(STALL_DURATIONS_S))
        oracle.counts["unique"] = sum(map(count_ticks, saved_ranges.values()))

    class CountsOnly:
        def __init__(self, _cluster):
            self.counts = Counter()

    mutate = patch.multiple(scenario, play_and_check_properties=play_noise, Oracle=CountsOnly).start
    result = scenario.run_seed(seed, is_tolerated=True, mutate=mutate, edit_spec=use_small_proportions)
    assert not result.failure, result.failure
    assert result.counts["unique"] > 0.98 * SLOT_COUNT * to_ticks(DURATION_S)
    fraction = result.counts["saved"] / result.counts["unique"] - 1
    return fraction, fraction + result.counts["saved_again"] / result.counts["unique"]


def test_noise_causes_few_duplicates():
    """One seed's result varies by a quarter with the order of messages."""
    fraction, total_fraction = map(mean, zip(*map(measure_duplicate_fractions, (1, 2, 3)), strict=True))
    assert fraction < 0.8 * MAX_DUPLICATE_FRACTION and total_fraction < MAX_DUPLICATE_FRACTION
