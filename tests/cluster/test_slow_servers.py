"""Dumps in which links keep working, but carry less than their servers need."""

from collections import Counter

import pytest

from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.sim.bench.failover import pause_control_plane
from runctl.sim.bench.load import scale_dump_rate
from runctl.sim.bench.promises import collect_evidence
from runctl.sim.faults import select_servers
from runctl.sim.profiles import build_profile
from tests.support.progress import get_present_tick, sleep_until_tick, start_capturing, wait_for_capture
from tests.support.promises import check_promises, list_owned_slots
from tests.support.waiting import wait_until

DUMP_DURATION_S = 20
DUMP_BYTES_PER_S = 100e6
# A look-back starts with 5 s of ring headroom.
MAX_UNSAVED_AGE_S = 4

# Each test writes 200 MB/s. Together they would saturate the disk, which would be a second fault.
pytestmark = pytest.mark.xdist_group("slow_servers")


def start_dump(start_cluster, slot_capacity=3):
    """Return the cluster once the look-back is saved, with its slots and the dump's last tick."""
    config = build_profile("small", {"dump.duration_s": DUMP_DURATION_S, "dump.pretrigger_s": 1})
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            server["slot_capacity"] = slot_capacity
    cluster = start_cluster(scale_dump_rate(config, DUMP_BYTES_PER_S))
    if not cluster.has_private_network:
        pytest.skip("this machine forbids user and network namespaces")
    slots = start_capturing(cluster)
    cluster.client.send_alert()
    stop_tick = get_present_tick(cluster) + to_ticks(DUMP_DURATION_S)
    wait_for_capture(cluster, 1, stream=Stream.RAW)
    return cluster, slots, stop_tick


def find_busiest_server(cluster, slots):
    """Return the server with the highest dump rate among those that only read slots, and that rate."""
    rates = Counter()
    for slot in slots:
        if not cluster.spec.servers_by_name[slot.server].roles:
            rates[slot.server] += cluster.spec.slots_by_id[slot.slot].raw_bytes_per_s
    return rates.most_common(1)[0]


def measure_peak_unsaved_age(cluster):
    return max(save.unsaved_age_s for save in collect_evidence(cluster, losses=[]).iterate_saves())


def test_two_lossy_racks_lose_nothing_when_the_others_have_room(start_cluster):
    cluster, slots, stop_tick = start_dump(start_cluster, slot_capacity=6)
    lossy_racks = ["rack/r3", "rack/r4"]
    cluster.inject_fault("packet-loss", *lossy_racks, loss_percent=15)
    sleep_until_tick(cluster, stop_tick)
    cluster.restore(*lossy_racks)
    lossy_servers = [server for rack in lossy_racks for server in select_servers(cluster.spec, rack)]
    check_promises(cluster, slots, movable_slots=list_owned_slots(slots, lossy_servers))


def test_lossy_link_to_the_frontends_loses_nothing_without_a_control_plane(start_cluster):
    cluster, slots, stop_tick = start_dump(start_cluster)
    server, _ = find_busiest_server(cluster, slots)
    with pause_control_plane(cluster):
        cluster.inject_fault("packet-loss", f"server/{server}", loss_percent=15, peers=["role/frontend"])
        sleep_until_tick(cluster, stop_tick)
        cluster.restore(f"server/{server}")
    check_promises(cluster, slots, movable_slots=list_owned_slots(slots, [server]))
    assert measure_peak_unsaved_age(cluster) < MAX_UNSAVED_AGE_S


def get_slow_servers_cause(cluster):
    conditions = cluster.client.get_status().conditions
    return next((condition.cause for condition in conditions if condition.key == "servers_slow"), "")


def test_standbys_save_what_a_slow_link_cannot_and_status_names_its_server(start_cluster):
    cluster, slots, stop_tick = start_dump(start_cluster)
    server, bytes_per_s = find_busiest_server(cluster, slots)
    # The link carries each byte out once for each replica.
    cluster.inject_fault("slow-link", f"server/{server}", bytes_per_s=cluster.spec.replica_count * bytes_per_s / 4)
    wait_until(lambda: server in get_slow_servers_cause(cluster), 10)
    sleep_until_tick(cluster, stop_tick)
    cluster.restore(f"server/{server}")
    check_promises(cluster, slots, movable_slots=list_owned_slots(slots, [server]))
    assert measure_peak_unsaved_age(cluster) < MAX_UNSAVED_AGE_S
