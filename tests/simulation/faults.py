"""Seeded faults. Each is a generator that applies the fault, yields while it lasts, and then repairs it."""

import itertools
import logging

from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.sim.bench.chaos.schedule import FRONTEND_CLOCK_OPTIONS
from runctl.sim.faults import FaultKind
from tests.simulation import control_faults
from tests.simulation.commands import OPERATOR_HOST, update_directives
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import FRONTEND

logger = logging.getLogger(__name__)


def list_slot_nodes(cluster, slot=1):
    """Return the owner of `slot` and the storage nodes that it prefers."""
    lease = cluster.read_slot_record(slot).find_lease(WriterRole.OWNER)
    return [lease.writer.node, *(replica.node for replica in lease.nodeset[: lease.replica_count])] if lease else []


def choose_node(cluster, *kinds):
    """Prefer the nodes that serve slot 1, so that successive faults hit the same log."""
    kind = cluster.random.choice(kinds or [NodeKind.READOUT, NodeKind.READOUT, NodeKind.STORAGE, NodeKind.CONTROLLER])
    involved = [*list_slot_nodes(cluster), *cluster.list_active_controllers()]
    names = cluster.list_names(kind)
    name = cluster.random.choices(names, [6 if name in involved else 1 for name in names])[0]
    logger.info("the fault's target is %s", name)
    return name


def get_host(cluster, name):
    return cluster.nodes[name].address.host


def list_hosts(cluster):
    return [server.host for server in cluster.spec.servers] + [STORE_HOST, FRONTEND.host, OPERATOR_HOST]


def cut_links(cluster, hosts, other_hosts, is_one_way=False):
    links = list(itertools.product(hosts, other_hosts))
    reverse_links = [(target, source) for source, target in links]
    links = cluster.random.choice([links, reverse_links]) if is_one_way else links + reverse_links
    cluster.fabric.cut_counts.update(links)
    yield
    cluster.fabric.cut_counts.subtract(links)


def cut_power(cluster, names):
    names = cluster.list_server_daemons(names)
    cut = cut_links(cluster, [get_host(cluster, name) for name in names], list_hosts(cluster))
    next(cut)
    for name in names:
        cluster.kill_server(name)
        if disk := cluster.disks.get(name) or cluster.archive_disks.get(name):
            disk.lose_power(cluster.random)
    yield
    next(cut, None)
    for name in names:
        cluster.start_node(name)


def kill_nodes(cluster, names):
    """An agent usually reports the exit, but it may be restarting too."""
    for name in names:
        cluster.kill_node(name)
        if cluster.random.random() < 0.7:
            cluster.report_exit(name)
    yield
    for name in names:
        cluster.start_node(name)


def restart_nodes(cluster, names):
    for name in names:
        cluster.kill_node(name)
        cluster.start_node(name)


def pause_nodes(cluster, names):
    processes = [cluster.processes[name] for name in names]
    for process in processes:
        process.is_paused = True
    yield
    for process in processes:
        process.resume()


def kill_process(cluster, *kinds):
    return kill_nodes(cluster, [choose_node(cluster, *kinds)])


def kill_owner(cluster):
    return kill_process(cluster, NodeKind.READOUT)


def pause_process(cluster, *kinds):
    return pause_nodes(cluster, [choose_node(cluster, *kinds)])


def list_writers(cluster, *roles):
    return [writer.node for writer in map(cluster.read_slot_record(1).find_writer, roles) if writer]


def fail_standby(cluster):
    return cluster.random.choice([kill_nodes, pause_nodes, cut_power])(
        cluster, list_writers(cluster, WriterRole.STANDBY)
    )


def fail_both_writers(cluster):
    names = list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)
    return cluster.random.choice([kill_nodes, pause_nodes, cut_power])(cluster, names)


def cut_owner_from_standby(cluster):
    sides = (
        [get_host(cluster, name) for name in list_writers(cluster, role)]
        for role in (WriterRole.OWNER, WriterRole.STANDBY)
    )
    return cut_links(cluster, *sides, cluster.random.random() < 0.5)


def pause_control_plane(cluster):
    pause = pause_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER))
    yield from zip(pause, cut_links(cluster, [STORE_HOST], list_hosts(cluster)), strict=True)


def fail_controller_group(cluster):
    """All run controllers fail, or all controllers of one cell, while the others and etcd work."""
    names = cluster.list_controllers(cluster.random.choice([None, *cluster.spec.cell_ids]))
    logger.info("the fault's targets are %s", names)
    return cluster.random.choice([kill_nodes, pause_nodes])(cluster, names)


def open_window_before_controller_group_fails(cluster):
    return control_faults.open_window_before(cluster, fail_controller_group(cluster))


def fail_rack_without_control_plane(cluster):
    fault = cluster.random.choice([lose_rack_power, lose_rack_power, isolate_server, kill_owner, fail_syncs])
    return zip(fault(cluster), pause_control_plane(cluster), strict=True)


def slow_down_cpu(cluster):
    return control_faults.throttle_nodes(cluster, [choose_node(cluster)], cluster.random.choice([0.002, 0.01, 0.03]))


def restart_repeatedly(cluster, names):
    """Each of `names` restarts at once, and up to three more times within two seconds."""
    delays_s = [0.0, *(cluster.random.uniform(0.4, 2.0) for _ in range(cluster.random.randint(0, 3)))]
    timers = [cluster.loop.call_later(delay_s, restart_nodes, cluster, names) for delay_s in delays_s]
    yield
    for timer in timers:
        timer.cancel()


def restart_writers_without_control_plane(cluster):
    names = list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)
    for _ in cluster.random.choice([pause_control_plane, lose_store_quorum])(cluster):
        yield from restart_repeatedly(cluster, names)


def restart_storage_repeatedly(cluster):
    return restart_repeatedly(cluster, [choose_node(cluster, NodeKind.STORAGE)])


def cut_node_from_controllers(cluster):
    """An owner then goes on under a retired lease, and a storage node misses its fence."""
    host = get_host(cluster, choose_node(cluster, NodeKind.READOUT, NodeKind.STORAGE))
    return cut_links(cluster, [host], [get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER)])


def open_window_before_control_outage(cluster):
    return control_faults.open_window_before(cluster, pause_control_plane(cluster))


def overload_controllers(cluster):
    faults = [
        control_faults.starve_active_controller,
        control_faults.starve_all_controllers,
        control_faults.saturate_all_controllers,
    ]
    return cluster.random.choice(faults)(cluster)


def open_window_before_controller_overload(cluster):
    return control_faults.open_window_before(cluster, overload_controllers(cluster))


def hold_frontend_fault(cluster, kind, **options):
    logger.info("the fault's options are %s", options)
    period = cluster.inject_frontend_fault(kind, **options)
    yield
    cluster.end_frontend_fault(period)


def disturb_frontend_clock(cluster):
    return hold_frontend_fault(cluster, FaultKind.FRONTEND_CLOCK, **cluster.random.choice(FRONTEND_CLOCK_OPTIONS))


def cut_frontend_links(cluster):
    address = cluster.random.choice(cluster.spec.slots).frontend
    slots = [slot.slot for slot in cluster.spec.slots if slot.frontend == address]
    cut_slots = cluster.random.sample(slots, cluster.random.randint(1, 2))
    return hold_frontend_fault(cluster, FaultKind.FRONTEND_LINK_DOWN, address=address, slots=cut_slots)


def pause_controller_and_kill_owner(cluster):
    """The woken controller gives orders until it learns of its successor."""
    names = cluster.list_server_daemons([choose_node(cluster, NodeKind.CONTROLLER)])
    return zip(pause_nodes(cluster, names), kill_owner(cluster), strict=True)


def reset_connections(cluster):
    process = cluster.processes[choose_node(cluster)]
    for connection in cluster.fabric.connections:
        if connection.process is process:
            cluster.loop.call_soon(connection.close, "injected reset", context=process.context)
    yield


def lose_server_power(cluster):
    return cut_power(cluster, [choose_node(cluster)])


def lose_rack_power(cluster):
    rack = cluster.nodes[choose_node(cluster)].server.rack
    return cut_power(cluster, [name for name, node in cluster.nodes.items() if node.server.rack == rack])


def lose_owner_and_replicas(cluster):
    return cut_power(cluster, list_slot_nodes(cluster))


def isolate_owner_with_replicas(cluster):
    """The owner keeps saving, while its standby lacks a copyset and no controller can fence either."""
    hosts = [get_host(cluster, name) for name in list_slot_nodes(cluster)]
    return cut_links(cluster, hosts, [host for host in list_hosts(cluster) if host not in [*hosts, FRONTEND.host]])


def lose_all_power(cluster):
    return cut_power(cluster, list(cluster.nodes))


def isolate_server(cluster):
    return cut_links(
        cluster, [get_host(cluster, choose_node(cluster))], list_hosts(cluster), cluster.random.random() < 0.5
    )


def cut_owner_from_one_role(cluster):
    roles = [
        [get_host(cluster, name) for name in cluster.list_names(kind)]
        for kind in (NodeKind.STORAGE, NodeKind.CONTROLLER)
    ]
    hosts = cluster.random.choice([*roles, [FRONTEND.host]])
    return cut_links(
        cluster, [get_host(cluster, choose_node(cluster, NodeKind.READOUT))], hosts, cluster.random.random() < 0.5
    )


def cut_one_link(cluster):
    other_host = cluster.random.choice(list_hosts(cluster))
    logger.info("the link's other host is %s", other_host)
    return cut_links(cluster, [get_host(cluster, choose_node(cluster))], [other_host], cluster.random.random() < 0.5)


def lose_store_quorum(cluster):
    return cut_links(cluster, [STORE_HOST], list_hosts(cluster), cluster.random.random() < 0.5)


def cut_controller_from_store(cluster):
    host = get_host(cluster, choose_node(cluster, NodeKind.CONTROLLER))
    return cut_links(cluster, [host], [STORE_HOST], cluster.random.random() < 0.5)


def delay_packets(cluster):
    host = cluster.random.choice([STORE_HOST, get_host(cluster, choose_node(cluster))])
    links = [link for other in list_hosts(cluster) for link in ((host, other), (other, host))]
    cluster.fabric.extra_delays_s.update({link: cluster.random.choice([0.05, 0.3, 1.0]) for link in links})
    yield
    for link in links:
        cluster.fabric.extra_delays_s.pop(link, None)


def drop_packets(cluster):
    cluster.fabric.loss_rate = cluster.random.choice([0.01, 0.1, 0.4])
    yield
    cluster.fabric.loss_rate = 0.0


def drop_store_replies(cluster):
    cluster.store.lost_reply_count = cluster.random.randint(1, 10)
    yield
    cluster.store.lost_reply_count = 0


def slow_down_disk(cluster):
    name = choose_node(cluster, NodeKind.STORAGE)
    cluster.disk_latencies_s[name] = cluster.random.choice([0.1, 0.3, 1.0])
    yield
    cluster.disk_latencies_s[name] = 0.004


def slow_down_all_disks(cluster):
    cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, cluster.random.choice([0.1, 0.5])))
    yield
    cluster.disk_latencies_s.update(dict.fromkeys(cluster.disks, 0.004))


def fail_syncs(cluster):
    name = choose_node(cluster, NodeKind.STORAGE)
    cluster.disks[name].is_sync_failing = True
    yield
    cluster.kill_node(name)
    cluster.disks[name].is_sync_failing = False
    cluster.disks[name].lose_power(cluster.random)
    cluster.start_node(name)


def fill_disks(cluster, count=None):
    disks = cluster.random.sample(list(cluster.disks.values()), count or cluster.random.randint(2, len(cluster.disks)))
    for disk in disks:
        disk.total_bytes = disk.used_bytes
    yield
    for disk in disks:
        disk.total_bytes = 2**30


def fill_one_disk(cluster):
    return fill_disks(cluster, 1)


def drain_server(cluster, *kinds):
    update_directives(cluster, draining_servers=(cluster.nodes[choose_node(cluster, *kinds)].server.name,))
    yield
    update_directives(cluster, draining_servers=())


def drain_storage_server(cluster):
    return drain_server(cluster, NodeKind.STORAGE)


def choose_damaged_node(cluster):
    name = choose_node(cluster, NodeKind.STORAGE)
    if name not in cluster.damaged_nodes and len(cluster.damaged_nodes) < cluster.spec.replica_count - 1:
        cluster.damaged_nodes.append(name)
    return name if name in cluster.damaged_nodes else cluster.damaged_nodes[0]


def roll_back_disk(cluster):
    """The node restarts with an empty or older disk, perhaps just as the owner dies."""
    name = choose_damaged_node(cluster)
    snapshot = cluster.random.choice([{}, cluster.disks[name].take_snapshot()])
    yield
    restarted = [name, *[choose_node(cluster, NodeKind.READOUT)] * cluster.random.randint(0, 1)]
    for node in restarted:
        cluster.kill_node(node)
    cluster.disks[name].restore_snapshot(snapshot)
    for node in restarted:
        cluster.start_node(node)


def corrupt_tail_and_kill_owner(cluster):
    disk = cluster.disks[choose_damaged_node(cluster)]
    for file_name, data in disk.files.items():
        if (offset := data.rfind(b"data")) >= 0:
            disk.flip_byte(file_name, cluster.random.choice([offset, offset, cluster.random.randrange(len(data))]))
    return kill_owner(cluster)


def truncate_log_and_kill_storage(cluster):
    """Repair may find only a part of an extent until the killed node returns."""
    name = choose_damaged_node(cluster)
    cluster.kill_node(name)
    disk, fraction = cluster.disks[name], cluster.random.random()
    disk.restore_snapshot({key: data[: int(fraction * len(data))] for key, data in disk.take_snapshot().items()})
    cluster.start_node(name)
    return cluster.random.choice([fail_syncs(cluster), kill_process(cluster, NodeKind.STORAGE)])


def wipe_disk_and_declare_lost(cluster):
    """The declaration must not turn data into a gap while another replica is merely down."""
    name = choose_damaged_node(cluster)
    cluster.kill_node(name)
    cluster.disks[name].restore_snapshot({})
    update_directives(cluster, lost_nodes=(name,))
    yield
    cluster.start_node(name)


# One of these at a time must cost no data.
WINDOW_OPENING_FAULTS = [
    open_window_before_control_outage,
    open_window_before_controller_overload,
    open_window_before_controller_group_fails,
]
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
    open_window_before_control_outage,
    overload_controllers,
    open_window_before_controller_overload,
    fail_rack_without_control_plane,
    fail_controller_group,
    open_window_before_controller_group_fails,
]
ALL_FAULTS = [
    *TOLERATED_FAULTS,
    fail_both_writers,
    restart_writers_without_control_plane,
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
        fail_controller_group,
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
        fail_controller_group,
        overload_controllers,
        open_window_before_control_outage,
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
    "succession": [
        restart_writers_without_control_plane,
        restart_writers_without_control_plane,
        fail_both_writers,
        lose_owner_and_replicas,
        isolate_owner_with_replicas,
        roll_back_disk,
        lose_store_quorum,
        cut_one_link,
        delay_packets,
    ],
    "rejoin": [
        restart_storage_repeatedly,
        restart_storage_repeatedly,
        restart_writers_without_control_plane,
        cut_node_from_controllers,
        cut_node_from_controllers,
        isolate_owner_with_replicas,
        roll_back_disk,
        wipe_disk_and_declare_lost,
        lose_rack_power,
        pause_control_plane,
        cut_one_link,
        delay_packets,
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
