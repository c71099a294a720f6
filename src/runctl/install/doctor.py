"""The checks of `runctl doctor`. None changes the cluster."""

import asyncio
import contextlib
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import psutil
from msgspec.structs import replace

from runctl.agent.cpu_counter import CpuCounter
from runctl.agent.monitor_protocol import build_socket_address, list_socket_addresses
from runctl.agent.startup import AGENT_LOCK_NAME, describe_loopback_hosts, find_port_conflicts
from runctl.agent.throttle import can_trace_children
from runctl.api.errors import ApiError
from runctl.client.client import Client
from runctl.client.settings import ClientSettings
from runctl.etcd.addresses import get_supervisor_address
from runctl.etcd_supervisor.binary import (
    PRODUCTION_VERSIONS,
    RELEASES_URL,
    EtcdBinaryError,
    format_version,
    list_known_faults,
    read_etcd_version,
    resolve_etcd_binary,
)
from runctl.install.bundles import Bundle
from runctl.install.frontend_check import FrontendChecker, ProtocolViolationError
from runctl.model.formatting import format_bytes, format_count
from runctl.model.frontend_settings import FrontendSettings
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import Address, NodeKind, Stream
from runctl.model.spec import DEFAULT_DISK_PATH, ClusterSpec, NodeSpec, SlotSpec, iterate_server_nodes
from runctl.model.ticks import to_seconds
from runctl.model.timing import derive_timing
from runctl.node.credentials import CA_BUNDLE_FILE, CLUSTER_KEY_FILE, read_keys
from runctl.node.directories import resolve_disk_path
from runctl.transport.errors import AuthenticationError, TransportError
from runctl.transport.tcp import CONNECT_TIMEOUT_S, FrontendNetwork, TcpNetwork

SYNC_SAMPLE_COUNT = 20
SYNC_SAMPLE_BYTES = 65536
MAX_CONCURRENT_PROBES = 100
MAX_FRONTEND_SKEW_S = 0.1
MAX_WALL_CLOCK_OFFSET_S = 1.0
VOLATILE_FILE_SYSTEMS = ("tmpfs", "ramfs")


class Verdict(StrEnum):
    OK = "ok"
    WARNING = "warning"
    FAILED = "failed"


@dataclass(frozen=True)
class CheckResult:
    check: str
    result: Verdict
    detail: str


def check_server(bundle: Bundle) -> Iterator[CheckResult]:
    yield _check_credentials(bundle.credentials_directory)
    yield _check_ports(bundle)
    yield from check_disks(bundle)
    if NodeKind.ETCD in bundle.server.roles:
        yield check_etcd()
    if any(process.limits.cpus for process in bundle.spec.processes):
        yield check_cpu_limits()
    yield asyncio.run(_check_reachability(bundle))


def check_etcd(fault_verdict: Verdict = Verdict.FAILED) -> CheckResult:
    try:
        binary = resolve_etcd_binary()
    except (EtcdBinaryError, OSError) as error:
        return CheckResult("etcd", Verdict.FAILED, str(error))
    version = read_etcd_version(binary)
    detail = f"{binary} is version {format_version(version)}"
    if faults := list_known_faults(version):
        detail += f": {', and '.join(faults)}; "
        detail += f"for production, put etcd {PRODUCTION_VERSIONS}, on PATH ({RELEASES_URL})"
    return CheckResult("etcd", fault_verdict if faults else Verdict.OK, detail)


def check_cpu_limits() -> CheckResult:
    faults = []
    try:
        CpuCounter().close()
    except OSError as error:
        faults.append(
            f"perf events are refused ({error.strerror}), so brief children can escape limits.cpus; "
            "set kernel.perf_event_paranoid to 2"
        )
    if not can_trace_children():
        faults.append("ptrace is refused, so limits.cpus sends SIGSTOP to programs; set kernel.yama.ptrace_scope to 1")
    detail = ". ".join(faults) or "the kernel can count and throttle every child"
    return CheckResult("limits", Verdict.WARNING if faults else Verdict.OK, detail)


def check_api_servers(settings: ClientSettings) -> Iterator[CheckResult]:
    for endpoint in settings.endpoints:
        try:
            with Client(replace(settings, endpoints=[endpoint]), failover_timeout_s=1.0) as client:
                status = client.get_status()
        except ApiError as error:
            yield CheckResult(f"api {endpoint}", Verdict.FAILED, str(error))
        else:
            verdict = Verdict.OK if status.active_controller and status.store_leader else Verdict.FAILED
            detail = f"active_controller={status.active_controller}, store_leader={status.store_leader}"
            yield CheckResult(f"api {endpoint}", verdict, detail)


def build_frontend_spec(settings: FrontendSettings, address: Address) -> ClusterSpec:
    """Return what `check_frontends` needs to know of a cluster with only this front-end."""
    streams = tuple(map(Stream, settings.streams))
    return ClusterSpec(
        name="",
        ring_depth_s=settings.ring_depth_s,
        grid_ticks=settings.grid_ticks,
        utc_offset_s=settings.utc_offset_s,
        slots=tuple(
            SlotSpec(slot=slot, module="", frontend=address, streams=streams) for slot in settings.list_slots()
        ),
    )


async def check_frontends(spec: ClusterSpec, keys: list[bytes], addresses: list[Address]) -> list[CheckResult]:
    """The slots of a front-end that `spec` does not list are found by probing it."""
    network = FrontendNetwork(keys)
    # For each front-end, the bounds of its clock minus the wall clock. They differ by one round trip.
    offset_bounds: list[tuple[float, float]] = []

    async def check_frontend(address: Address) -> CheckResult:
        slots = [slot for slot in spec.slots if slot.frontend == address]
        try:
            with contextlib.closing(await network.connect(address)) as connection:
                checker = FrontendChecker(connection, spec)
                request_time = time.time()
                frontend_time = to_seconds((await checker.read_rings([])).present_tick) - spec.utc_offset_s
                offset_bounds.append((frontend_time - time.time(), frontend_time - request_time))
                await checker.check_protocol(slots := slots or await checker.discover_slots(address))
        except (TransportError, ProtocolViolationError) as error:
            return CheckResult(f"front-end {address}", Verdict.FAILED, str(error))
        detail = f"{format_count(len(slots), 'slot follows', 'slots follow')} the protocol"
        if not checker.can_cut:
            detail += ", but the front-end lacks SubmitDecisions, so each trigger on its slots is refused"
            return CheckResult(f"front-end {address}", Verdict.WARNING, detail)
        if not checker.slots_without_data:
            return CheckResult(f"front-end {address}", Verdict.OK, detail)
        detail += f", but the newest ticks of slot {format_slots(checker.slots_without_data)} are only gaps"
        return CheckResult(f"front-end {address}", Verdict.WARNING, detail)

    results = await asyncio.gather(*map(check_frontend, addresses))
    return [*results, check_clocks(offset_bounds)] if offset_bounds else results


def check_clocks(offset_bounds: list[tuple[float, float]]) -> CheckResult:
    skew_s = max(low for low, _ in offset_bounds) - min(high for _, high in offset_bounds)
    if skew_s > MAX_FRONTEND_SKEW_S:
        detail = f"the front-ends' clocks differ by at least {skew_s:.3f} s; they must share one timing system"
        return CheckResult("clocks", Verdict.FAILED, detail)
    offset_s = statistics.median(sum(bounds) / 2 for bounds in offset_bounds)
    detail = f"the detector clock less utc_offset_s is {offset_s:+.3f} s from this server's wall clock"
    if abs(offset_s) > MAX_WALL_CLOCK_OFFSET_S:
        return CheckResult("clocks", Verdict.WARNING, f"{detail}; correct utc_offset_s (37 for TAI) or the wall clock")
    return CheckResult("clocks", Verdict.OK, detail)


def _check_credentials(directory: Path) -> CheckResult:
    secret_paths = sorted(path for path in directory.iterdir() if path.name != CA_BUNDLE_FILE and path.is_file())
    if exposed := [path.name for path in secret_paths if path.stat().st_mode & 0o077]:
        detail = f"other users may access {format_names(exposed)}; run `chmod -R go= {directory}`"
        return CheckResult("credentials", Verdict.FAILED, detail)
    return CheckResult("credentials", Verdict.OK, f"only their owner can read the secrets in {directory}")


def _check_ports(bundle: Bundle) -> CheckResult:
    directory = bundle.data_directory.resolve()
    bound_addresses = list_socket_addresses(directory)

    def is_running(node: NodeSpec) -> bool:
        name = AGENT_LOCK_NAME if node.kind is NodeKind.AGENT else node.name
        return build_socket_address(directory, name) in bound_addresses

    if cause := describe_loopback_hosts(bundle.spec, bundle.spec.list_daemons(bundle.server)):
        return CheckResult("ports", Verdict.FAILED, cause)
    if conflicts := find_port_conflicts(
        node for node in bundle.spec.list_daemons(bundle.server) if not is_running(node)
    ):
        return CheckResult("ports", Verdict.FAILED, "; ".join(conflicts))
    hosts = " and ".join(sorted(bundle.server.hosts))
    return CheckResult("ports", Verdict.OK, f"every port on {hosts} is free or is used by its own daemon")


def check_disks(bundle: Bundle) -> Iterator[CheckResult]:
    resolved = bundle.data_directory.resolve()
    directory = next(path for path in (resolved, *resolved.parents) if path.exists())
    roles = {node.kind for node in iterate_server_nodes(bundle.server) if node.disk.path == DEFAULT_DISK_PATH}
    yield _check_disk(bundle, "disk", directory, roles)
    paths_by_device = {directory.stat().st_dev: directory}
    for disk in bundle.server.disks:
        if disk.path == DEFAULT_DISK_PATH:
            continue
        check, path = f"disk {disk.path}", resolve_disk_path(disk, resolved).resolve()
        if not os.path.isdir(path):
            yield CheckResult(check, Verdict.FAILED, f"{path} is not a directory; mount the disk and create it")
            continue
        result = _check_disk(bundle, check, path, {NodeKind.STORAGE})
        other_path = paths_by_device.setdefault(path.stat().st_dev, path)
        if other_path is not path and result.result is Verdict.OK:
            detail = f"{result.detail}; it shares its file system with {other_path}, so the disk may not be mounted"
            result = CheckResult(check, Verdict.WARNING, detail)
        yield result


def _check_disk(bundle: Bundle, check: str, directory: Path, roles: set[NodeKind]) -> CheckResult:
    try:
        sync_s = _measure_sync_latency(directory)
    except OSError as error:
        return CheckResult(check, Verdict.FAILED, f"cannot write and sync a file in {directory}: {error.strerror}")
    mounts = [mount for mount in psutil.disk_partitions(all=True) if directory.is_relative_to(mount.mountpoint)]
    file_system = max(reversed(mounts), key=lambda mount: len(mount.mountpoint)).fstype
    free_bytes = shutil.disk_usage(directory).free
    detail = f"{directory} is on {file_system}, has {format_bytes(free_bytes)} free and syncs in {1e3 * sync_s:.1f} ms"
    flush_interval_s = derive_timing(bundle.spec).flush_interval_s
    if file_system in VOLATILE_FILE_SYSTEMS and roles & {NodeKind.STORAGE, NodeKind.ARCHIVER, NodeKind.ETCD}:
        return CheckResult(check, Verdict.FAILED, f"{detail}; it would lose saved data in a power cut")
    reserve_bytes = bundle.spec.compute_server_dump_reserve(bundle.server.name)
    if NodeKind.STORAGE in roles and free_bytes < reserve_bytes:
        return CheckResult(check, Verdict.FAILED, f"{detail}; dumps need {format_bytes(reserve_bytes)}")
    if sync_s > flush_interval_s:
        return CheckResult(check, Verdict.WARNING, f"{detail}; writers flush every {1e3 * flush_interval_s:.0f} ms")
    return CheckResult(check, Verdict.OK, detail)


def _measure_sync_latency(directory: Path) -> float:
    latencies = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(SYNC_SAMPLE_COUNT):
            file.write(os.urandom(SYNC_SAMPLE_BYTES))
            start_time = time.monotonic()
            os.fdatasync(file.fileno())
            latencies.append(time.monotonic() - start_time)
    return statistics.median(latencies)


async def _check_reachability(bundle: Bundle) -> CheckResult:
    """A daemon that does not answer is only a warning, because servers are installed one after another."""
    network = TcpNetwork(read_keys(bundle.credentials_directory / CLUSTER_KEY_FILE))
    probe_limit = asyncio.Semaphore(MAX_CONCURRENT_PROBES)

    async def probe_node(node: NodeSpec) -> None:
        async with probe_limit:
            if node.kind is NodeKind.API:
                (await asyncio.wait_for(asyncio.open_connection(*node.address), CONNECT_TIMEOUT_S))[1].close()
            else:
                address = get_supervisor_address(node.server) if node.kind is NodeKind.ETCD else node.address
                (await network.connect(address)).close()

    nodes = bundle.spec.nodes_by_name
    errors = dict(
        zip(nodes, await asyncio.gather(*map(probe_node, nodes.values()), return_exceptions=True), strict=True)
    )
    if rejecting := [name for name, error in errors.items() if isinstance(error, AuthenticationError)]:
        return CheckResult("reachability", Verdict.FAILED, f"{format_names(rejecting)}: {errors[rejecting[0]]}")
    if silent := [name for name, error in errors.items() if error]:
        detail = f"{len(silent)} of {len(nodes)} daemons are not started or not reachable: {format_names(silent)}"
        return CheckResult("reachability", Verdict.WARNING, detail)
    return CheckResult("reachability", Verdict.OK, f"all {len(nodes)} daemons answer")
