"""Each fault has the physical effect that its name claims."""

import errno
import time
from functools import partial

import psutil
import pytest

from runctl.api.errors import BadInputError, NotFoundError
from runctl.sim.addresses import PRIVATE_SUBNET, choose_loopback_subnet
from runctl.sim.errors import SimulationError
from runctl.sim.lifetime import can_create_private_network
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document
from tests.support.probes import call_probe, start_probe_cluster
from tests.support.waiting import wait_until

SPEC, _ = validate_document(build_profile("small"))
STORAGE_PORT = SPEC.nodes_by_name["storage-r2-s1"].address.port


@pytest.fixture(scope="module")
def module_hardware(tmp_path_factory):
    if not can_create_private_network():
        pytest.skip("this machine forbids user and network namespaces")
    with start_probe_cluster(tmp_path_factory.mktemp("hardware"), SPEC, PRIVATE_SUBNET) as cluster:
        yield cluster


@pytest.fixture
def hardware(module_hardware):
    yield module_hardware
    module_hardware.restore("all")
    module_hardware.inject_fault("wipe-disk", "all")


def count_delivered(hardware, source, destination, count=1, port=9000):
    address = (SPEC.servers_by_name[destination].host, port)
    call_probe(hardware, destination, "count_datagrams", address)
    call_probe(hardware, source, "send_datagrams", address, count)
    return call_probe(hardware, destination, "count_datagrams", address)


def append_bytes(hardware, data, is_synced=True, server="r1-s1"):
    return call_probe(hardware, server, "append_bytes", "data.log", data, is_synced)


def read_bytes(hardware):
    return (hardware.get_server_directory("r1-s1") / "data.log").read_bytes()


def is_stopped(pid):
    return psutil.Process(pid).status() == psutil.STATUS_STOPPED


@pytest.mark.parametrize(("kind", "expected"), [("power-loss", b"synced"), ("kill", b"synced, cached")])
def test_only_power_loss_drops_unsynced_writes(hardware, kind, expected):
    append_bytes(hardware, b"synced")
    append_bytes(hardware, b", cached", is_synced=False)
    hardware.inject_fault(kind, "rack/r1")
    assert read_bytes(hardware) == expected
    assert "r1" not in {process.rack for process in hardware.list_processes()}


@pytest.mark.parametrize(("kind", "is_noticed"), [("power-loss", False), ("kill", True)])
def test_only_power_loss_is_silent(hardware, kind, is_noticed):
    address = (SPEC.servers_by_name["r1-s1"].host, 9001)
    call_probe(hardware, "r1-s1", "open_listener", address)
    call_probe(hardware, "r2-s1", "open_connection", address)
    earliest_time = time.monotonic()
    assert earliest_time < hardware.inject_fault(kind, "server/r1-s1") < time.monotonic()
    assert call_probe(hardware, "r2-s1", "is_connection_closed") == is_noticed


def test_servers_of_a_failed_rack_can_return_one_at_a_time(hardware):
    hardware.inject_fault("power-loss", "rack/r1")
    hardware.restore("server/r1-s2")
    assert count_delivered(hardware, "r2-s1", "r1-s2") == 1
    assert {process.server for process in hardware.list_processes() if process.rack == "r1"} == {"r1-s2"}


def test_overlapping_pauses_end_with_the_last_one(hardware):
    pids = {name: call_probe(hardware, name, "get_pid") for name in ("r1-s1", "r1-s2")}
    hardware.inject_fault("pause", "server/r1-s1")
    pause_time = hardware.inject_fault("pause", "rack/r1", duration_s=0.3)
    assert call_probe(hardware, "r1-s2", "read_clocks")[2] >= pause_time + 0.3
    assert is_stopped(pids["r1-s1"])
    hardware.restore("rack/r1")
    assert call_probe(hardware, "r1-s1", "get_pid") == pids["r1-s1"]


def measure_stopped_fraction(pid):
    samples = []
    for _ in range(300):
        samples.append(is_stopped(pid))
        time.sleep(0.003)
    return sum(samples) / len(samples)


def test_slow_cpu_stops_its_target_for_part_of_the_time_and_ends_no_pause(hardware):
    pids = {name: call_probe(hardware, name, "get_pid") for name in ("r1-s1", "r1-s2")}
    hardware.inject_fault("slow-cpu", "rack/r1", cpu_percent=25)
    hardware.inject_fault("pause", "server/r1-s2")
    assert 0.4 < measure_stopped_fraction(pids["r1-s1"]) < 0.95
    assert measure_stopped_fraction(pids["r1-s2"]) == 1
    hardware.restore("server/r1-s1")
    assert measure_stopped_fraction(pids["r1-s1"]) == 0


@pytest.mark.parametrize(("direction", "expected"), [("both", (0, 0)), ("outbound", (0, 1)), ("inbound", (1, 0))])
def test_partition_drops_one_or_both_directions(hardware, direction, expected):
    count = partial(count_delivered, hardware)
    hardware.inject_fault("network-partition", "rack/r2", direction=direction)
    assert (count("r2-s1", "r1-s3"), count("r3-s1", "r2-s3")) == expected
    assert count("r2-s1", "r2-s2") == count("r1-s3", "r3-s1") == 1
    hardware.restore("rack/r2")
    assert count("r2-s1", "r1-s3") == count("r3-s1", "r2-s3") == 1


def test_partition_from_a_role_spares_other_ports_of_the_same_server(hardware):
    hardware.inject_fault("network-partition", "server/r4-s3", peers=["role/storage"])
    assert count_delivered(hardware, "r4-s3", "r2-s1", port=STORAGE_PORT) == 0
    assert count_delivered(hardware, "r4-s3", "r2-s1") == 1
    assert count_delivered(hardware, "r3-s3", "r2-s1", port=STORAGE_PORT) == 1


def test_packet_loss_applies_once_to_each_packet(hardware):
    hardware.inject_fault("packet-loss", "all", loss_percent=30)
    delivered_count = sum(count_delivered(hardware, "r1-s1", "r2-s1", 100) for _ in range(20))
    # Six standard deviations around 1,400. A loss at both ends would deliver 980.
    assert 1277 < delivered_count < 1523


def measure_upload_time(hardware, source, destination, byte_count):
    address = (SPEC.servers_by_name[destination].host, 9002)
    call_probe(hardware, destination, "open_listener", address)
    start_time = time.monotonic()
    call_probe(hardware, source, "start_upload", address, byte_count)
    assert call_probe(hardware, destination, "count_uploaded_bytes") == byte_count
    return time.monotonic() - start_time


@pytest.mark.parametrize(("source", "destination"), [("r1-s1", "r2-s1"), ("r2-s1", "r1-s1")])
def test_slow_link_has_the_lowest_rate_of_its_faults_until_it_is_restored(hardware, source, destination):
    hardware.inject_fault("slow-link", "server/r1-s1", bytes_per_s=100_000)
    hardware.inject_fault("slow-link", "rack/r1", bytes_per_s=1e12)
    assert measure_upload_time(hardware, source, destination, 50_000) > 0.45
    hardware.restore("server/r1-s1")
    # At the fault's rate, this would take 20 s.
    assert measure_upload_time(hardware, source, destination, 2_000_000) < 10


def test_clock_step_shifts_only_the_wall_clock_of_its_target(hardware):
    hardware.inject_fault("clock-step", "server/r1-s1", offset_s=-3600)
    for server, offset_s in (("r1-s1", -3600), ("r1-s2", 0)):
        expected = (time.time() + offset_s, time.time() + offset_s, time.monotonic())
        assert call_probe(hardware, server, "read_clocks") == pytest.approx(expected, abs=60)


def test_network_fault_on_a_process_affects_its_server(hardware):
    hardware.inject_fault("network-partition", "process/storage-r1-s1")
    assert count_delivered(hardware, "r1-s1", "r2-s1") == 0
    hardware.restore("process/storage-r1-s1")
    assert count_delivered(hardware, "r1-s1", "r2-s1") == 1


def test_slow_disk_delays_syncs(hardware):
    fault_time = hardware.inject_fault("slow-disk", "server/r1-s1", delay_s=0.5)
    assert append_bytes(hardware, b"data") == 0
    assert time.monotonic() - fault_time >= 0.5


def test_slow_disk_limits_the_rate_of_synced_bytes(hardware):
    fault_time = hardware.inject_fault("slow-disk", "server/r1-s1", bytes_per_s=1000)
    assert append_bytes(hardware, bytes(300)) == 0
    assert time.monotonic() - fault_time >= 0.3


def test_power_loss_drops_unsynced_writes_that_replace_synced_ones(hardware):
    append_bytes(hardware, b"synced")
    (hardware.get_server_directory("r1-s1") / "data.log").write_bytes(b"")
    append_bytes(hardware, b"cached", is_synced=False)
    hardware.inject_fault("power-loss", "server/r1-s1")
    assert read_bytes(hardware) == b""


def test_failed_sync_makes_nothing_durable(hardware):
    append_bytes(hardware, b"synced")
    hardware.inject_fault("failing-disk", "server/r1-s1")
    assert append_bytes(hardware, b", failed") == errno.EIO
    assert append_bytes(hardware, b"data", server="r1-s2") == 0
    hardware.inject_fault("power-loss", "server/r1-s1")
    assert read_bytes(hardware) == b"synced"


def test_full_disk_refuses_growth_until_space_is_freed(hardware):
    hardware.inject_fault("full-disk", "server/r1-s1", free_bytes=8192)
    assert call_probe(hardware, "r1-s1", "measure_free_bytes") == 8192
    assert append_bytes(hardware, bytes(8192)) == 0
    assert call_probe(hardware, "r1-s1", "measure_free_bytes") == 0
    assert append_bytes(hardware, b"x") == errno.ENOSPC
    (hardware.get_server_directory("r1-s1") / "data.log").unlink()
    assert append_bytes(hardware, b"x") == 0
    hardware.restore("server/r1-s1")
    assert append_bytes(hardware, bytes(16384)) == 0


def test_rollback_reboots_a_server_with_its_snapshot(hardware):
    append_bytes(hardware, b"old")
    hardware.inject_fault("snapshot-disk", "server/r1-s1")
    append_bytes(hardware, b", new")
    previous_pid = call_probe(hardware, "r1-s1", "get_pid")
    hardware.inject_fault("rollback-disk", "server/r1-s1")
    assert call_probe(hardware, "r1-s1", "get_pid") != previous_pid
    hardware.inject_fault("power-loss", "server/r1-s1")
    assert read_bytes(hardware) == b"old"


def test_wipe_leaves_a_powered_off_server_off(hardware):
    append_bytes(hardware, b"data")
    hardware.inject_fault("power-loss", "server/r1-s1")
    hardware.inject_fault("wipe-disk", "server/r1-s1")
    assert list(hardware.get_server_directory("r1-s1").iterdir()) == []
    assert "r1-s1" not in {process.server for process in hardware.list_processes()}


@pytest.mark.parametrize(
    ("kind", "target", "options", "message"),
    [
        ("melt", "rack/r1", {}, "unknown fault"),
        ("kill", "r1", {}, "invalid target"),
        ("kill", "rack/", {}, "invalid target"),
        ("kill", "rack/r9", {}, "r9"),
        ("kill", "process/readout-r1", {}, "readout-r1"),
        ("kill", "rack/r1", {"delay_s": 1}, "no option delay_s"),
        ("packet-loss", "rack/r1", {"loss_percent": 101}, "between 0 and 100"),
        ("frontend-down", "rack/r1", {}, "applies to front-ends"),
        ("frontend-clock", "rack/r1", {}, "applies to front-ends"),
        ("slow-link", "rack/r1", {}, "needs the option bytes_per_s"),
        ("slow-cpu", "rack/r1", {"cpu_percent": 0}, "between 1 and 100"),
        ("rollback-disk", "rack/r3", {}, "no snapshot"),
    ],
)
def test_invalid_fault_is_refused_for_all_of_its_targets(hardware, kind, target, options, message):
    pid = call_probe(hardware, "r2-s1", "get_pid")
    with pytest.raises((BadInputError, NotFoundError, SimulationError), match=message):
        hardware.inject_fault(kind, "server/r2-s1", target, **options)
    assert call_probe(hardware, "r2-s1", "get_pid") == pid


def test_power_loss_without_namespaces_stops_the_server_and_reboots_it(tmp_path):
    with start_probe_cluster(tmp_path, SPEC, choose_loopback_subnet()) as hardware:
        append_bytes(hardware, b"synced")
        append_bytes(hardware, b", cached", is_synced=False)
        pid = call_probe(hardware, "r1-s1", "get_pid")
        hardware.inject_fault("power-loss", "rack/r1")
        wait_until(lambda: is_stopped(pid))
        hardware.restore("rack/r1")
        assert call_probe(hardware, "r1-s1", "get_pid") != pid
        assert read_bytes(hardware) == b"synced"
        with pytest.raises(SimulationError, match="namespaces"):
            hardware.inject_fault("network-partition", "rack/r1")
