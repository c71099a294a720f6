"""Seeded faults. Each is a generator that applies the fault, yields while it lasts, and then repairs it."""

import asyncio
import itertools
import logging

from runctl.etcd.keys import TERM
from runctl.model.identifiers import NodeKind
from runctl.model.leases import Role
from runctl.sim.bench.chaos.schedule import FRONTEND_CLOCK_OPTIONS
from runctl.sim.faults import FaultKind
from tests.simulation.commands import OPERATOR_HOST, update_directives
from tests.simulation.store import STORE_HOST
from tests.simulation.world import FRONTEND

logger = logging.getLogger(__name__)


def list_slot_nodes(world, slot=1):
    """Return the owner of `slot` and the storage nodes that it prefers."""
    lease = world.read_slot_record(slot).find_lease(Role.OWNER)
    return [lease.writer.node, *(replica.node for replica in lease.nodeset[: lease.replica_count])] if lease else []


def choose_node(world, *kinds):
    """Prefer the nodes that serve slot 1, so that successive faults hit the same log."""
    kind = world.random.choice(kinds or [NodeKind.READOUT, NodeKind.READOUT, NodeKind.STORAGE, NodeKind.CONTROLLER])
    involved = [*list_slot_nodes(world), world.read_table(TERM)[TERM.prefix].node]
    names = world.list_names(kind)
    name = world.random.choices(names, [6 if name in involved else 1 for name in names])[0]
    logger.info("the fault's target is %s", name)
    return name


def get_host(world, name):
    return world.nodes[name].address.host


def list_hosts(world):
    return [server.host for server in world.spec.servers] + [STORE_HOST, FRONTEND.host, OPERATOR_HOST]


def cut_links(world, hosts, other_hosts, is_one_way=False):
    links = list(itertools.product(hosts, other_hosts))
    reverse_links = [(target, source) for source, target in links]
    links = world.random.choice([links, reverse_links]) if is_one_way else links + reverse_links
    world.fabric.cut_counts.update(links)
    yield
    world.fabric.cut_counts.subtract(links)


def cut_power(world, names):
    cut = cut_links(world, [get_host(world, name) for name in names], list_hosts(world))
    next(cut)
    for name in names:
        world.kill_server(name)
        if name in world.disks:
            world.disks[name].lose_power(world.random)
    yield
    next(cut, None)
    for name in names:
        world.start_node(name)


def kill_nodes(world, names):
    """An agent usually reports the exit, but it may be restarting too."""
    for name in names:
        world.kill_node(name)
        if world.random.random() < 0.7:
            world.report_exit(name)
    yield
    for name in names:
        world.start_node(name)


def pause_nodes(world, names):
    processes = [world.processes[name] for name in names]
    for process in processes:
        process.is_paused = True
    yield
    for process in processes:
        process.resume()


def kill_process(world, *kinds):
    return kill_nodes(world, [choose_node(world, *kinds)])


def kill_owner(world):
    return kill_process(world, NodeKind.READOUT)


def pause_process(world, *kinds):
    return pause_nodes(world, [choose_node(world, *kinds)])


def list_writers(world, *roles):
    return [writer.node for writer in map(world.read_slot_record(1).find_writer, roles) if writer]


def fail_standby(world):
    return world.random.choice([kill_nodes, pause_nodes, cut_power])(world, list_writers(world, Role.STANDBY))


def fail_both_writers(world):
    names = list_writers(world, Role.OWNER, Role.STANDBY)
    return world.random.choice([kill_nodes, pause_nodes, cut_power])(world, names)


def cut_owner_from_standby(world):
    sides = ([get_host(world, name) for name in list_writers(world, role)] for role in (Role.OWNER, Role.STANDBY))
    return cut_links(world, *sides, world.random.random() < 0.5)


def pause_control_plane(world):
    start_tick, pause = world.get_present_tick(), pause_nodes(world, world.list_names(NodeKind.CONTROLLER))
    yield from zip(pause, cut_links(world, [STORE_HOST], list_hosts(world)), strict=True)
    world.control_outages.append((start_tick, world.get_present_tick()))


def fail_rack_without_control_plane(world):
    fault = world.random.choice([lose_rack_power, lose_rack_power, isolate_server, kill_owner, fail_syncs])
    return zip(fault(world), pause_control_plane(world), strict=True)


def slow_down_cpu(world):
    """As with `sim fault slow-cpu`, the process runs for only a share of every 100 ms."""
    process, running_s = world.processes[choose_node(world)], world.random.choice([0.002, 0.01, 0.03])

    async def throttle_process():
        while True:
            process.is_paused = True
            await asyncio.sleep(0.1 - running_s)
            process.resume()
            await asyncio.sleep(running_s)

    throttle = world.loop.create_task(throttle_process())
    yield
    throttle.cancel()
    process.resume()


def hold_frontend_fault(world, kind, **options):
    logger.info("the fault's options are %s", options)
    period = world.inject_frontend_fault(kind, **options)
    yield
    world.end_frontend_fault(period)


def disturb_frontend_clock(world):
    return hold_frontend_fault(world, FaultKind.FRONTEND_CLOCK, **world.random.choice(FRONTEND_CLOCK_OPTIONS))


def cut_frontend_links(world):
    slots = world.random.sample(list(world.spec.slots_by_id), world.random.randint(1, 2))
    return hold_frontend_fault(world, FaultKind.FRONTEND_LINK_DOWN, slots=slots)


def pause_controller_and_kill_owner(world):
    """The woken controller gives orders until it learns of its successor."""
    return zip(pause_process(world, NodeKind.CONTROLLER), kill_owner(world), strict=True)


def reset_connections(world):
    process = world.processes[choose_node(world)]
    for connection in world.fabric.connections:
        if connection.process is process:
            world.loop.call_soon(connection.close, "injected reset", context=process.context)
    yield


def lose_server_power(world):
    return cut_power(world, [choose_node(world)])


def lose_rack_power(world):
    rack = world.nodes[choose_node(world)].server.rack
    return cut_power(world, [name for name, node in world.nodes.items() if node.server.rack == rack])


def lose_owner_and_replicas(world):
    return cut_power(world, list_slot_nodes(world))


def isolate_owner_with_replicas(world):
    """The owner keeps saving, while its standby lacks a copyset and no controller can fence either."""
    hosts = [get_host(world, name) for name in list_slot_nodes(world)]
    return cut_links(world, hosts, [host for host in list_hosts(world) if host not in [*hosts, FRONTEND.host]])


def lose_all_power(world):
    return cut_power(world, list(world.nodes))


def isolate_server(world):
    return cut_links(world, [get_host(world, choose_node(world))], list_hosts(world), world.random.random() < 0.5)


def cut_owner_from_one_role(world):
    roles = [
        [get_host(world, name) for name in world.list_names(kind)] for kind in (NodeKind.STORAGE, NodeKind.CONTROLLER)
    ]
    hosts = world.random.choice([*roles, [FRONTEND.host]])
    return cut_links(world, [get_host(world, choose_node(world, NodeKind.READOUT))], hosts, world.random.random() < 0.5)


def cut_one_link(world):
    other_host = world.random.choice(list_hosts(world))
    logger.info("the link's other host is %s", other_host)
    return cut_links(world, [get_host(world, choose_node(world))], [other_host], world.random.random() < 0.5)


def lose_store_quorum(world):
    return cut_links(world, [STORE_HOST], list_hosts(world), world.random.random() < 0.5)


def cut_controller_from_store(world):
    host = get_host(world, choose_node(world, NodeKind.CONTROLLER))
    return cut_links(world, [host], [STORE_HOST], world.random.random() < 0.5)


def delay_packets(world):
    host = world.random.choice([STORE_HOST, get_host(world, choose_node(world))])
    links = [link for other in list_hosts(world) for link in ((host, other), (other, host))]
    world.fabric.extra_delays_s.update({link: world.random.choice([0.05, 0.3, 1.0]) for link in links})
    yield
    for link in links:
        world.fabric.extra_delays_s.pop(link, None)


def drop_packets(world):
    world.fabric.loss_rate = world.random.choice([0.01, 0.1, 0.4])
    yield
    world.fabric.loss_rate = 0.0


def drop_store_replies(world):
    world.store.lost_reply_count = world.random.randint(1, 10)
    yield
    world.store.lost_reply_count = 0


def slow_down_disk(world):
    name = choose_node(world, NodeKind.STORAGE)
    world.disk_latencies_s[name] = world.random.choice([0.1, 0.3, 1.0])
    yield
    world.disk_latencies_s[name] = 0.004


def slow_down_all_disks(world):
    world.disk_latencies_s.update(dict.fromkeys(world.disks, world.random.choice([0.1, 0.5])))
    yield
    world.disk_latencies_s.update(dict.fromkeys(world.disks, 0.004))


def fail_syncs(world):
    name = choose_node(world, NodeKind.STORAGE)
    world.disks[name].is_sync_failing = True
    yield
    world.kill_node(name)
    world.disks[name].is_sync_failing = False
    world.disks[name].lose_power(world.random)
    world.start_node(name)


def fill_disks(world, count=None):
    disks = world.random.sample(list(world.disks.values()), count or world.random.randint(2, len(world.disks)))
    for disk in disks:
        disk.total_bytes = disk.used_bytes
    yield
    for disk in disks:
        disk.total_bytes = 2**30


def fill_one_disk(world):
    return fill_disks(world, 1)


def drain_server(world, *kinds):
    update_directives(world, draining_servers=(world.nodes[choose_node(world, *kinds)].server.name,))
    yield
    update_directives(world, draining_servers=())


def drain_storage_server(world):
    return drain_server(world, NodeKind.STORAGE)


def choose_damaged_node(world):
    name = choose_node(world, NodeKind.STORAGE)
    if name not in world.damaged_nodes and len(world.damaged_nodes) < world.spec.replica_count - 1:
        world.damaged_nodes.append(name)
    return name if name in world.damaged_nodes else world.damaged_nodes[0]


def roll_back_disk(world):
    """The node restarts with an empty or older disk, perhaps just as the owner dies."""
    name = choose_damaged_node(world)
    snapshot = world.random.choice([{}, world.disks[name].take_snapshot()])
    yield
    restarted = [name, *[choose_node(world, NodeKind.READOUT)] * world.random.randint(0, 1)]
    for node in restarted:
        world.kill_node(node)
    world.disks[name].restore_snapshot(snapshot)
    for node in restarted:
        world.start_node(node)


def corrupt_tail_and_kill_owner(world):
    disk = world.disks[choose_damaged_node(world)]
    for file_name, data in disk.files.items():
        if (offset := data.rfind(b"data")) >= 0:
            disk.flip_byte(file_name, world.random.choice([offset, offset, world.random.randrange(len(data))]))
    return kill_owner(world)


def truncate_log_and_kill_storage(world):
    """Repair may find only a part of an extent until the killed node returns."""
    name = choose_damaged_node(world)
    world.kill_node(name)
    disk, fraction = world.disks[name], world.random.random()
    disk.restore_snapshot({key: data[: int(fraction * len(data))] for key, data in disk.take_snapshot().items()})
    world.start_node(name)
    return world.random.choice([fail_syncs(world), kill_process(world, NodeKind.STORAGE)])


def wipe_disk_and_declare_lost(world):
    """The declaration must not turn data into a gap while another replica is merely down."""
    name = choose_damaged_node(world)
    world.kill_node(name)
    world.disks[name].restore_snapshot({})
    update_directives(world, lost_nodes=(name,))
    yield
    world.start_node(name)


# One of these at a time must cost no data.
TOLERATED_FAULTS = [
    kill_process,
    kill_owner,
    pause_process,
    slow_down_cpu,
    lose_server_power,
    lose_rack_power,
    isolate_server,
    cut_owner_from_one_role,
    cut_one_link,
    drop_store_replies,
    slow_down_disk,
    fail_syncs,
    fill_one_disk,
    drain_server,
    roll_back_disk,
    corrupt_tail_and_kill_owner,
    reset_connections,
    cut_controller_from_store,
    fail_standby,
    cut_owner_from_standby,
    pause_control_plane,
    fail_rack_without_control_plane,
]
ALL_FAULTS = [
    *TOLERATED_FAULTS,
    fail_both_writers,
    lose_owner_and_replicas,
    isolate_owner_with_replicas,
    lose_all_power,
    lose_store_quorum,
    delay_packets,
    drop_packets,
    fill_disks,
    slow_down_all_disks,
    pause_controller_and_kill_owner,
    truncate_log_and_kill_storage,
    wipe_disk_and_declare_lost,
    disturb_frontend_clock,
    cut_frontend_links,
]
# Each concentrates overlapping faults on one mechanism.
MIXTURES = {
    "alerts": [lose_store_quorum, isolate_server, cut_one_link, drop_store_replies, delay_packets, kill_owner],
    "health": [
        disturb_frontend_clock,
        cut_frontend_links,
        slow_down_cpu,
        slow_down_all_disks,
        lose_owner_and_replicas,
        pause_controller_and_kill_owner,
        lose_store_quorum,
        delay_packets,
    ],
    "leadership": [
        pause_controller_and_kill_owner,
        cut_controller_from_store,
        lose_store_quorum,
        drop_store_replies,
        reset_connections,
        delay_packets,
        kill_owner,
        drain_server,
    ],
    "repair": [
        truncate_log_and_kill_storage,
        roll_back_disk,
        corrupt_tail_and_kill_owner,
        wipe_disk_and_declare_lost,
        drain_storage_server,
        fail_syncs,
        fill_disks,
        cut_controller_from_store,
    ],
    "standby": [
        fail_standby,
        fail_both_writers,
        cut_owner_from_standby,
        cut_owner_from_one_role,
        fail_rack_without_control_plane,
        drain_server,
        delay_packets,
        kill_owner,
    ],
    "fencing": [
        lose_owner_and_replicas,
        isolate_owner_with_replicas,
        wipe_disk_and_declare_lost,
        truncate_log_and_kill_storage,
        lose_store_quorum,
        slow_down_all_disks,
        fill_disks,
        reset_connections,
        kill_owner,
    ],
}
