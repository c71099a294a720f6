"""The checks that relate one part of a configuration file to another."""

import json
import math
from collections import Counter
from collections.abc import Iterable, Iterator

from runctl.config.errors import KeyPath, Problem
from runctl.config.schema import ConfigFile, PlacementSection, RackSection, ServerSection
from runctl.model.addresses import MAX_PORT
from runctl.model.control import MAX_PARAMETER_BYTES
from runctl.model.health import format_slots
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.names import MAX_SLOT_COUNT, describe_unknown_name, parse_slots
from runctl.model.processes import format_port_variable
from runctl.model.spec import (
    ETCD_PEER_PORT_OFFSET,
    ETCD_SUPERVISOR_PORT_OFFSET,
    ClusterSpec,
    build_disk_name,
    compute_quorum,
)
from runctl.model.ticks import to_seconds, to_ticks
from runctl.model.timing import derive_timing
from runctl.model.trigger_types import MAX_WINDOW_RING_FRACTION

MAX_SERVER_COUNT = 5000
MAX_REPLICA_TOTAL = 50_000


def _iterate_racks(config: ConfigFile) -> Iterator[tuple[KeyPath, RackSection]]:
    for site_index, site in enumerate(config.sites):
        for index, rack in enumerate(site.racks):
            yield ("sites", site_index, "racks", index), rack


def _iterate_servers(config: ConfigFile) -> Iterator[tuple[KeyPath, ServerSection]]:
    for path, rack in _iterate_racks(config):
        for index, server in enumerate(rack.servers):
            yield (*path, "servers", index), server


def check_structure(config: ConfigFile) -> Iterator[Problem]:
    """Check what must hold before the file can be resolved."""
    yield from _check_unique("rack", ((path, rack.name) for path, rack in _iterate_racks(config)))
    yield from _check_unique("server", ((path, server.name) for path, server in _iterate_servers(config)))
    for noun, key in {"site": "sites", "module": "modules", "partition": "partitions", "process": "processes"}.items():
        yield from _check_unique(noun, (((key, index), item.name) for index, item in enumerate(getattr(config, key))))
    if sum(len(rack.servers) for _, rack in _iterate_racks(config)) > MAX_SERVER_COUNT:
        yield Problem(("sites",), f"the file exceeds the limit of {MAX_SERVER_COUNT} servers")
    if sum(process.replicas for process in config.processes) > MAX_REPLICA_TOTAL:
        yield Problem(("processes",), f"the file exceeds the limit of {MAX_REPLICA_TOTAL} replicas")
    yield from _check_disks(config)
    yield from _check_slots(config)
    yield from _check_partitions(config)
    yield from _check_run_types(config)
    yield from _check_trigger_types(config)
    yield from _check_webhooks(config)


def _check_trigger_types(config: ConfigFile) -> Iterator[Problem]:
    trigger_types = {("trigger_types", index): section for index, section in enumerate(config.trigger_types)}
    yield from _check_unique("trigger type", ((path, section.name) for path, section in trigger_types.items()))
    for path, section in trigger_types.items():
        window_s, max_window_s = section.before_s + section.after_s, config.ring_depth_s * MAX_WINDOW_RING_FRACTION
        if to_ticks(section.before_s) + to_ticks(section.after_s) == 0:
            yield Problem((*path, "after_s"), "the window is empty: before_s + after_s must be at least one tick")
        elif window_s > max_window_s:
            yield Problem(
                (*path, "after_s"),
                f"before_s + after_s is {window_s:g} s, but ring_depth_s={config.ring_depth_s:g} allows at most "
                f"{max_window_s:g} s; a dump captures longer ranges",
            )


def _check_webhooks(config: ConfigFile) -> Iterator[Problem]:
    urls = {config.alarm_webhook_url}
    for index, webhook in enumerate(config.notifications):
        if webhook.url in urls:
            yield Problem(("notifications", index, "url"), "another webhook has the same URL")
        urls.add(webhook.url)


def _check_run_types(config: ConfigFile) -> Iterator[Problem]:
    run_types = {("run_types", index): run_type for index, run_type in enumerate(config.run_types)}
    yield from _check_unique("run type", ((path, run_type.name) for path, run_type in run_types.items()))
    for path, run_type in run_types.items():
        yield from _check_numbers((*path, "parameters"), run_type.parameters)
        if len(json.dumps(run_type.parameters, ensure_ascii=False).encode()) > MAX_PARAMETER_BYTES:
            yield Problem((*path, "parameters"), f"as JSON, they exceed the limit of {MAX_PARAMETER_BYTES} bytes")


def _check_numbers(path: KeyPath, value: object) -> Iterator[Problem]:
    if isinstance(value, dict | list):
        for key, child in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _check_numbers((*path, key), child)
    elif (isinstance(value, float) and math.isinf(value)) or (isinstance(value, int) and abs(value) >= 2**63):
        yield Problem(path, "the number does not fit in 64 bits; quote it")


def _check_unique(noun: str, names: Iterable[tuple[KeyPath, str]]) -> Iterator[Problem]:
    seen: set[str] = set()
    for path, name in names:
        if name in seen:
            yield Problem((*path, "name"), f"{noun} {name!r} is listed twice")
        seen.add(name)


def _check_disks(config: ConfigFile) -> Iterator[Problem]:
    for path, server in _iterate_servers(config):
        if server.disks and NodeKind.STORAGE.value not in server.roles:
            yield Problem((*path, "disks"), f"only storage uses disks; add the role storage to server {server.name!r}")
        paths_by_name: dict[str, str] = {}
        for index, disk in enumerate(server.disks):
            name = build_disk_name(server.name, disk.path)
            if other := paths_by_name.get(name):
                cause = "is listed twice" if other == disk.path else f"and disk {other!r} would both be named {name!r}"
                yield Problem((*path, "disks", index, "path"), f"disk {disk.path!r} {cause}")
            paths_by_name[name] = disk.path


def _check_slots(config: ConfigFile) -> Iterator[Problem]:
    modules_by_slot: dict[SlotId, str] = {}
    listed_count = 0
    for module_index, module in enumerate(config.modules):
        for index, frontend in enumerate(module.frontends):
            path = ("modules", module_index, "frontends", index, "slots")
            repeated = []
            for slot in parse_slots(frontend.slots):
                listed_count += 1
                if slot in modules_by_slot:
                    repeated.append(slot)
                modules_by_slot.setdefault(slot, module.name)
            if repeated:
                first_module = modules_by_slot[repeated[0]]
                yield Problem(path, f"slot {format_slots(repeated)} is listed twice, first in module {first_module!r}")
            if listed_count > MAX_SLOT_COUNT:
                yield Problem(path, f"the file exceeds the limit of {MAX_SLOT_COUNT} slots")
                return


def _check_partitions(config: ConfigFile) -> Iterator[Problem]:
    module_names = dict.fromkeys(module.name for module in config.modules)
    partitions_by_module: dict[str, str] = {}
    for partition_index, partition in enumerate(config.partitions):
        for index, module in enumerate(partition.modules):
            path = ("partitions", partition_index, "modules", index)
            if module not in module_names:
                yield Problem(path, describe_unknown_name("module", module, module_names))
            elif module in partitions_by_module:
                yield Problem(path, f"module {module!r} is already in partition {partitions_by_module[module]!r}")
            partitions_by_module.setdefault(module, partition.name)
    if not config.partitions:
        return
    for module in module_names:
        if module not in partitions_by_module:
            yield Problem(("partitions",), f"module {module!r} is in no partition")


def check_cluster(config: ConfigFile, spec: ClusterSpec) -> Iterator[Problem]:
    """Check that `spec`, the resolved form of `config`, can run."""
    server_paths = {server.name: path for path, server in _iterate_servers(config)}
    yield from _check_ports(spec, server_paths)
    yield from _check_roles(spec, server_paths)
    yield from _check_processes(spec)
    yield from _check_placements(config, spec)
    for index, slots in enumerate(spec.slots_by_trigger_type.values()):
        if unknown_slots := [slot for slot in slots if slot not in spec.slots_by_id]:
            yield Problem(("trigger_types", index, "slots"), f"slot {format_slots(unknown_slots)} is in no module")
    try:
        derive_timing(spec)
    except ValueError as error:
        yield Problem(("ring_depth_s",), str(error))
    if 4 * to_seconds(spec.grid_ticks) > spec.ring_depth_s:
        yield Problem(("grid_ticks",), f"{spec.grid_ticks} exceeds a quarter of ring_depth_s={spec.ring_depth_s}")


def _check_ports(spec: ClusterSpec, server_paths: dict[str, KeyPath]) -> Iterator[Problem]:
    users = {slot.frontend: f"a front-end of module {slot.module!r}" for slot in spec.slots}
    for server in spec.servers:
        addresses = [node.address for node in spec.list_daemons(server)]
        if NodeKind.ETCD in server.roles:
            offsets = (ETCD_PEER_PORT_OFFSET, ETCD_SUPERVISOR_PORT_OFFSET)
            addresses += (Address(server.host, server.base_port + offset) for offset in offsets)
        path = (*server_paths[server.name], "base_port")
        if max(addresses).port > MAX_PORT:
            yield Problem(path, f"server {server.name!r} needs port {max(addresses).port}, above {MAX_PORT}")
        if taken := next((address for address in addresses if address in users), None):
            yield Problem(path, f"{taken} is already used by {users[taken]}; change host or base_port")
        for address in [address for address, count in Counter(addresses).items() if count > 1]:
            names = [node.name for node in spec.list_daemons(server) if node.address == address]
            cause = f"port {address.port} is used twice ({', '.join(names)}); give the newer disk another `port`"
            yield Problem((*server_paths[server.name], "disks"), cause)
        users.update(dict.fromkeys(addresses, f"server {server.name!r}"))


def _check_roles(spec: ClusterSpec, server_paths: dict[str, KeyPath]) -> Iterator[Problem]:
    """Capture and healing must survive the loss of any rack, and of the link to the other sites."""
    control_kinds = (NodeKind.ETCD, NodeKind.CONTROLLER, NodeKind.API)
    servers = {kind: [server for server in spec.servers if kind in server.roles] for kind in control_kinds}
    servers[NodeKind.STORAGE] = [node.server for node in spec.list_nodes(NodeKind.STORAGE)]
    if missing_kinds := [kind for kind in servers if not servers[kind]]:
        yield Problem(("sites",), f"no server has the role {' or '.join(missing_kinds)}")
        return
    for kind in control_kinds:
        names_by_rack: dict[str, str] = {}
        for server in servers[kind]:
            if (other := names_by_rack.setdefault(server.rack, server.name)) != server.name:
                cause = f"rack {server.rack!r} already has the role {kind} on {other!r}; move one to another rack"
                yield Problem((*server_paths[server.name], "roles"), cause)
    storage_servers = servers[NodeKind.STORAGE]
    readout_servers = [server for server in spec.servers if server.slot_capacity]
    ((site, _),) = Counter(server.site for server in readout_servers or storage_servers).most_common(1)
    required_counts = {kind: len(holders) for kind, holders in servers.items()}
    required_counts[NodeKind.ETCD] = compute_quorum(len(servers[NodeKind.ETCD]))
    required_counts[NodeKind.API] = min(2, len(servers[NodeKind.API]))
    for kind, required_count in required_counts.items():
        remote_servers = [server for server in servers[kind] if server.site != site]
        if len(servers[kind]) - len(remote_servers) < required_count:
            yield Problem(
                (*server_paths[remote_servers[-1].name], "roles"),
                f"{required_count} of the {len(servers[kind])} {kind} servers must be at site {site!r} with the "
                "readout servers, so that capture survives a cut link between sites",
            )
    domains = {("row", server.row) if server.row else ("rack", server.rack) for server in storage_servers}
    if len(domains) < spec.replica_count:
        yield Problem(
            ("replica_count",),
            f"{spec.replica_count} replicas need storage in {spec.replica_count} racks, in distinct rows where rows "
            f"are declared, but the file has {len(domains)}",
        )


def _check_processes(spec: ClusterSpec) -> Iterator[Problem]:
    partition_names = {partition.name for partition in spec.partitions}
    # A replica is named PROCESS-INDEX.
    reserved_names = {stem for stem, _, index in (n.rpartition("-") for n in spec.nodes_by_name) if index.isdigit()}
    for index, process in enumerate(spec.processes):
        path = ("processes", index)
        if process.name in reserved_names or process.name in spec.nodes_by_name:
            yield Problem((*path, "name"), f"the name {process.name!r} belongs to a built-in daemon")
        if process.partition is not None and process.partition not in partition_names:
            yield Problem((*path, "partition"), describe_unknown_name("partition", process.partition, partition_names))
        if len(set(map(format_port_variable, process.ports))) < len(process.ports):
            yield Problem((*path, "ports"), "a port name is listed twice; '-' and '_' count as the same character")
        for key, check in {"readiness": process.readiness, "liveness": process.liveness}.items():
            if check and isinstance(check.tcp_port, str) and check.tcp_port not in process.ports:
                yield Problem((*path, key, "tcp_port"), describe_unknown_name("port", check.tcp_port, process.ports))


def _check_placements(config: ConfigFile, spec: ClusterSpec) -> Iterator[Problem]:
    known_names = {
        "site": {server.site for server in spec.servers},
        "rack": {server.rack for server in spec.servers},
        "server": set(spec.servers_by_name),
    }

    def check_names(path: KeyPath, placement: PlacementSection) -> Iterator[Problem]:
        for key, names in known_names.items():
            if (name := getattr(placement, key)) is not None and name not in names:
                yield Problem((*path, key), describe_unknown_name(key, name, names))

    for index, process in enumerate(config.processes):
        yield from check_names(("processes", index, "placement"), process.placement)
    readout_servers = {server.name for server in spec.servers if server.slot_capacity}
    for module_index, module in enumerate(config.modules):
        for index, frontend in enumerate(module.frontends):
            if frontend.placement:
                path = ("modules", module_index, "frontends", index, "placement")
                yield from (problems := list(check_names(path, frontend.placement)))
                if not problems and readout_servers.isdisjoint(spec.cabled_servers[parse_slots(frontend.slots)[0]]):
                    yield Problem(
                        path, f"no server with a slot_capacity matches, so none could read {frontend.address}"
                    )
