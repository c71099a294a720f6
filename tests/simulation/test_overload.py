"""Dumps near and beyond what the links and disks can carry. The cluster has 8 servers unless a test says otherwise."""

import pytest

from runctl.etcd.keys import SLOTS
from runctl.model.leases import WriterRole
from tests.simulation.loaded_dump import RING_DEPTH_S, Load, LoadedWorld, simulate_dump
from tests.support.leases import count_granted_leases

# A server receives each byte that it relays, sends it twice, and stores two copies for others.
LINK_BYTES_PER_RELAYED_BYTE = 5
# With one copy on the writer's own disk, three of those five bytes remain.
LOCAL_COPY_TRAFFIC_RATIO = 3 / 5


def check_overload(metrics):
    assert list(metrics.lost_s) == ["ring_overrun"]
    assert (metrics.audit_violations, metrics.healthy_move_count) == ([], 0)
    assert metrics.settle_s < 2 * RING_DEPTH_S


def test_saturated_disks_save_at_their_rate_with_bounded_queues():
    metrics = simulate_dump(Load(offered_bytes_per_s=120e6, disk_bytes_per_s=2 * 80e6, pretrigger_s=8, duration_s=6))
    check_overload(metrics)
    assert metrics.saved_bytes_per_s > 0.85 * 80e6
    assert metrics.peak_queued_bytes < 5 * 80e6


def sum_owner_and_standby_epochs(cluster):
    """A new nodeset raises both, and an auxiliary writer neither."""
    roles, records = (WriterRole.OWNER, WriterRole.STANDBY), cluster.read_table(SLOTS).values()
    return sum(lease.epoch for record in records for lease in record.leases if lease.role in roles)


def find_highest_epoch(cluster):
    """Each auxiliary writer that a slot gets is one more lease."""
    return max(map(count_granted_leases, cluster.read_table(SLOTS).values()))


@pytest.mark.parametrize(("count_epochs", "max_count"), [(sum_owner_and_standby_epochs, 0), (find_highest_epoch, 1)])
def test_saturated_disk_beside_idle_ones_keeps_its_nodesets(count_epochs, max_count, monkeypatch):
    monkeypatch.setattr(LoadedWorld, "_count_epochs", count_epochs)
    load = Load(
        offered_bytes_per_s=90e6,
        disk_bytes_per_s=2 * 60e6,
        busy_slot_count=1,
        busy_factor=14,
        pretrigger_s=8,
        duration_s=3,
    )
    metrics = simulate_dump(load)
    check_overload(metrics)
    assert 0 <= metrics.new_epoch_count <= max_count


def test_saturated_links_carry_few_resends_and_copies():
    link_bytes_per_s = LINK_BYTES_PER_RELAYED_BYTE * 400e6 / 8
    # With the local copy, the links suffice for 667e6.
    load = Load(offered_bytes_per_s=800e6, link_bytes_per_s=link_bytes_per_s, pretrigger_s=8, duration_s=4)
    metrics = simulate_dump(load)
    check_overload(metrics)
    assert metrics.saved_bytes_per_s > 0.78 * 400e6 / LOCAL_COPY_TRAFFIC_RATIO
    assert metrics.traffic_ratio < 1.1 * LOCAL_COPY_TRAFFIC_RATIO


@pytest.mark.xfail(
    reason="the writers use about 80% of saturated links",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the links carry under 85% of their capacity"),
)
def test_links_at_one_and_a_half_times_their_capacity_save_85_percent_of_it():
    capacity_bytes_per_s = 400e6 / LOCAL_COPY_TRAFFIC_RATIO
    link_bytes_per_s = LINK_BYTES_PER_RELAYED_BYTE * 400e6 / 8
    load = Load(offered_bytes_per_s=1000e6, link_bytes_per_s=link_bytes_per_s, pretrigger_s=8, duration_s=4)
    metrics = simulate_dump(load)
    check_overload(metrics)
    fraction = metrics.saved_bytes_per_s / capacity_bytes_per_s
    assert fraction > 0.85, f"the links carry under 85% of their capacity: {fraction=:.3f}"


def test_slow_reads_and_disks_on_their_reserve_do_not_change_the_reason_of_an_overrun():
    link_bytes_per_s = LINK_BYTES_PER_RELAYED_BYTE * 200e6 / 8
    load = Load(offered_bytes_per_s=800e6, link_bytes_per_s=link_bytes_per_s, disk_capacity_bytes=2.5e9, duration_s=4)
    check_overload(simulate_dump(load))


def test_standbys_relieve_a_slow_server_after_a_rack_loss():
    load = Load(
        offered_bytes_per_s=0.5 * 12 * 100e6,
        link_bytes_per_s=LINK_BYTES_PER_RELAYED_BYTE * 100e6,
        link_factors={"r1-s0": 0.35},
        rack_count=6,
        slot_count=48,
        lost_rack="r0",
        duration_s=12,
    )
    metrics = simulate_dump(load)
    assert (metrics.lost_s, metrics.healthy_move_count) == ({}, 0)
    assert metrics.min_ring_headroom_s > 0


def test_rack_loss_among_18_uneven_servers_at_the_rate_of_their_links_keeps_its_headroom_without_a_control_plane():
    """The load is all that the survivors could relay to two other servers each. Three have half of the median rate."""
    rates = [130, 130, 130, 65, 117, 138, 131, 65, 156, 122, 108, 65, 137, 132, 123, 111, 149, 104]
    load = Load(
        offered_bytes_per_s=1e6 * sum(rates[3:]),
        link_bytes_per_s=LINK_BYTES_PER_RELAYED_BYTE * 1e6,
        link_factors={f"r{index // 3}-s{index % 3}": rate for index, rate in enumerate(rates)},
        rack_count=6,
        servers_per_rack=3,
        storage_nodes_per_rack=3,
        slot_count=72,
        slot_capacity=8,
        frontend_count=9,
        busy_slot_count=6,
        lost_rack="r0",
        control_outage_start_s=0.1,
        duration_s=8,
    )
    metrics = simulate_dump(load)
    assert (metrics.lost_s, metrics.healthy_move_count) == ({}, 0)
    assert metrics.min_ring_headroom_s > 2.5
    assert metrics.traffic_ratio < 0.85


def test_helper_that_is_replaced_in_an_overload_saves_all_that_it_has_read():
    """No three writers can save one of these slots, so the controller tries other auxiliary writers."""
    load = Load(offered_bytes_per_s=3400e6, link_bytes_per_s=1000e6, slot_count=2, busy_slot_count=0, duration_s=10)
    metrics = simulate_dump(load)
    assert metrics.lost_s and metrics.new_epoch_count > 0
    assert metrics.audit_violations == []
