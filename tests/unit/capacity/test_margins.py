"""What a dump requires after a rack loss, and when measurements show that the hardware falls short."""

import pytest

from runctl.capacity.demand import Requirement, compute_rate_factor, compute_requirements
from runctl.capacity.drills import DrillObserver, list_drill_margins
from runctl.capacity.margins import iterate_node_margins, list_capacity_conditions, rank_measurement
from runctl.model.capacity import RateSample, Resource
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address, NodeKind
from runctl.model.leases import Lease, SlotRecord, Writer, WriterRole
from runctl.model.spec import ClusterSpec, ServerSpec, SlotSpec

SPEC = ClusterSpec(
    name="test",
    servers=tuple(
        ServerSpec(name=name, site="site", rack=name, host=name, roles=(NodeKind.STORAGE,), slot_capacity=2)
        for name in "abcd"
    ),
    slots=tuple(
        SlotSpec(slot=slot, module="m", frontend=Address("frontend", 1), raw_bytes_per_s=rate)
        for slot, rate in enumerate((1e9, 1e8))
    ),
)
NODE = SPEC.nodes_by_name["storage-a"]
REQUIREMENTS = {(resource, NODE.name): Requirement(1e8, "b") for resource in (Resource.DISK, Resource.NETWORK)}


def build_record(slot, writers, storage_servers):
    nodeset = tuple(StorageReplica(f"storage-{name}", 1, name) for name in storage_servers)
    roles = zip((WriterRole.OWNER, WriterRole.STANDBY), writers, strict=True)
    return SlotRecord(
        slot, leases=tuple(Lease(1, role, Writer(f"readout-{name}-0", 1), nodeset, 2) for role, name in roles)
    )


def build_samples(rates):
    return [RateSample(0.0, 1, {Resource.DISK: rate}) for rate in rates]


def test_each_resource_is_sized_for_the_rack_loss_that_loads_it_most():
    requirements = compute_requirements(SPEC, [build_record(0, "ab", "bcd"), build_record(1, "bc", "dac")])
    factor = compute_rate_factor(SPEC)
    assert factor == pytest.approx(105 / 110, rel=0.01)
    assert requirements[Resource.DISK, "storage-d"] == (pytest.approx(1.1e9 * factor), "b")
    assert requirements[Resource.DISK, "storage-b"] == (pytest.approx(1e9 * factor), None)
    assert requirements[Resource.NETWORK, "readout-b-0"] == (pytest.approx(2.2e9 * factor), "a")
    # One replica of slot 0 is on the standby's own server.
    assert requirements[Resource.LINK, "b"] == (pytest.approx(1.2e9 * factor), "a")


@pytest.mark.parametrize(
    ("rates", "is_at_risk", "is_measured_again"),
    [
        ([], False, True),
        ([2e8], False, False),
        ([1e7, 1e7], False, True),
        ([2e8, 1e7, 1e7], False, True),
        ([1e7, 5e7, 1e7], True, True),
        ([1e7, 1e7, 2e8], False, False),
    ],
)
def test_only_repeated_slow_samples_are_a_risk(rates, is_at_risk, is_measured_again):
    samples = build_samples(rates)
    conditions = list_capacity_conditions(list(iterate_node_margins(NODE, samples, REQUIREMENTS)))
    expected_cause = "after losing rack b: the disk of storage-a reaches 50 MB/s of the required 100 MB/s"
    assert [expected_cause in condition.cause for condition in conditions] == [True] * is_at_risk
    assert bool(rank_measurement(NODE, 1, samples, REQUIREMENTS, 10.0)) == is_measured_again


def test_node_is_measured_again_after_a_restart_and_after_an_hour():
    assert rank_measurement(NODE, 2, build_samples([2e8]), REQUIREMENTS, 10.0)
    assert rank_measurement(NODE, 1, build_samples([2e8]), REQUIREMENTS, 3601.0)


@pytest.mark.parametrize(
    ("unsaved_ages_s", "has_fault", "expected_count"),
    [([0.1] * 9, False, 0), ([5] * 8 + [0.1], False, 0), ([5] * 9, True, 0), ([5] * 9, False, 1)],
)
def test_rate_of_a_drill_is_a_limit_only_if_the_cluster_stays_behind(unsaved_ages_s, has_fault, expected_count):
    observer = DrillObserver(10)
    for time, age_s in enumerate(unsaved_ages_s):
        observer.add_observation(time, 5e8, [age_s], [10 - age_s], has_fault)
    assert len(list_capacity_conditions(list_drill_margins(SPEC, observer.compute_saturated_rate()))) == expected_count
    assert observer.min_ring_headroom_s == 10 - max(unsaved_ages_s)


def test_spare_nodes_share_the_copy_of_a_failed_node():
    requirements = compute_requirements(SPEC, [build_record(0, "ab", "abcd")])
    expected_bytes_per_s = pytest.approx(0.5e9 * compute_rate_factor(SPEC))
    assert [requirements[Resource.DISK, f"storage-{name}"].bytes_per_s for name in "cd"] == [expected_bytes_per_s] * 2
