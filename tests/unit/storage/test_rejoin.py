"""Restarted nodes and a restarted writer, as tables without I/O."""

import pytest
from msgspec.structs import replace

from runctl.log.rejoin import collect_leases, has_rejoin_quorum, is_majority, merge_records
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address
from runctl.model.leases import Writer
from runctl.model.schedule import Schedule
from runctl.model.spec import SlotSpec
from runctl.protocol.leases import AssignedSlot, Assignment
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.rejoin import WriterRecord
from runctl.protocol.storage import ClaimAnswer, ClaimResult, FenceEntry
from runctl.readout.succession import InheritedLease
from runctl.storage.fences import FenceTable
from tests.support.leases import SLOT, STREAM, build_lease

LEASE = replace(build_lease(nodes="abcde"), successor_count=99)


def build_slot(*leases, slot=SLOT):
    spec = SlotSpec(slot=slot, module="module", frontend=Address("frontend", 1), streams=(STREAM,))
    return AssignedSlot(spec, list(leases), {}, {})


class Nodeset:
    def __init__(self):
        self.boot_ids = dict.fromkeys("abcde", 1)
        self.tables = {node: FenceTable(1) for node in "abcde"}

    def restart_node(self, node, peers):
        self.boot_ids[node] += 1
        self.tables[node] = FenceTable(self.boot_ids[node])
        for peer in peers:
            self.tables[node].merge_lease(LEASE, peer, self.tables[peer].describe_lease(SLOT, LEASE))

    def collect_answers(self, inherited, incarnation, nodes):
        for replica in (replica for replica in LEASE.nodeset if replica.node in nodes):
            table = self.tables[replica.node]
            result = table.claim_epoch(SLOT, LEASE, inherited.epoch, incarnation)
            answer = ClaimAnswer(result, table.get_granted_epoch(SLOT, LEASE), {})
            inherited.record_answer(replica, self.boot_ids[replica.node], answer)

    def claim_epoch(self, incarnation, nodes):
        inherited = InheritedLease(build_slot(LEASE), LEASE)
        self.collect_answers(inherited, incarnation, nodes)
        while inherited.decide_claim():
            self.collect_answers(inherited, incarnation, nodes)
        return inherited.epoch if inherited.is_granted else None


@pytest.mark.parametrize(("peers", "is_ready"), [("", False), ("bc", False), ("bbc", False), ("bcd", True)])
def test_restarted_node_votes_after_merging_half_of_the_nodeset(peers, is_ready):
    nodeset = Nodeset()
    nodeset.restart_node("a", peers)
    assert nodeset.tables["a"].is_ready(SLOT, LEASE) == is_ready
    expected = ClaimResult.GRANTED if is_ready else ClaimResult.REJOINING
    assert nodeset.tables["a"].claim_epoch(SLOT, LEASE, 2, 7) is expected


def test_peer_that_is_rejoining_does_not_count():
    nodeset = Nodeset()
    nodeset.restart_node("b", "")
    nodeset.restart_node("a", "bcd")
    assert not nodeset.tables["a"].is_ready(SLOT, LEASE)


def test_node_is_ready_only_for_the_lease_that_it_has_rejoined():
    nodeset = Nodeset()
    nodeset.restart_node("a", "bcd")
    assert not nodeset.tables["a"].is_ready(SLOT, build_lease(101, nodes="abcde"))
    assert not nodeset.tables["a"].is_ready(SLOT + 1, LEASE)


def test_fences_outlive_the_restarts_of_all_nodes():
    nodeset = Nodeset()
    for node in "abcd":
        nodeset.tables[node].add_fence(FenceEntry(SLOT, [(101, 201)], {STREAM: 50}, {}))
    for node in "abcde":
        nodeset.restart_node(node, [peer for peer in "edcba" if peer != node][:3])
    for table in nodeset.tables.values():
        assert table.is_ready(SLOT, LEASE)
        assert table.is_retired(SLOT, 101)
        assert table.get_fence_tick((SLOT, STREAM)) == 50


def test_grants_outlive_the_restarts_of_all_nodes():
    nodeset = Nodeset()
    assert [nodeset.claim_epoch(incarnation, "abc") for incarnation in (7, 8)] == [2, 3]
    for node in "abcde":
        nodeset.restart_node(node, [peer for peer in "edcba" if peer != node][:3])
    assert nodeset.claim_epoch(9, "cde") == 4


def test_grant_of_a_node_that_restarts_during_the_claim_does_not_count():
    """Node a merges its peers before they have granted the epoch, so it can grant that again."""
    nodeset, inherited = Nodeset(), InheritedLease(build_slot(LEASE), LEASE)
    nodeset.collect_answers(inherited, 7, "a")
    nodeset.restart_node("a", "cde")
    nodeset.collect_answers(inherited, 7, "bc")
    inherited.decide_claim()
    assert not inherited.is_granted
    assert nodeset.claim_epoch(8, "ade") == inherited.epoch


def test_grants_of_two_boots_of_one_node_do_not_confirm_each_other():
    nodeset, inherited = Nodeset(), InheritedLease(build_slot(LEASE), LEASE)
    for _ in range(2):
        nodeset.collect_answers(inherited, 7, "a")
        nodeset.restart_node("a", "cde")
        nodeset.collect_answers(inherited, 7, "bc")
        inherited.decide_claim()
    assert not inherited.is_granted


def test_rack_has_one_vote():
    lease = replace(LEASE, nodeset=(*LEASE.nodeset, StorageReplica("a2", 1, "a"), StorageReplica("b2", 1, "b")))
    for has_quorum in (is_majority, has_rejoin_quorum):
        assert has_quorum(lease, ["c", "d", "e"])
        assert not has_quorum(lease, ["a", "a2", "b", "b2"])


def test_merged_record_has_the_later_leases_and_schedule_in_either_order():
    def build_record(version, epochs_by_slot):
        leases = {slot: replace(build_lease(epoch), writer=Writer("w", 1)) for slot, epoch in epochs_by_slot.items()}
        assignment = Assignment([build_slot(lease, slot=slot) for slot, lease in leases.items()], {}, 10, 1, 8)
        return WriterRecord("w", {0: assignment}, ScheduleUpdate(Schedule(version=version), None))

    records = build_record(4, {1: 1, 2: 9}), build_record(3, {1: 5, 2: 1, 3: 1})
    for merged in (merge_records(*records), merge_records(*reversed(records))):
        assert {slot: lease.epoch for slot, lease in collect_leases(merged).items()} == {1: 5, 2: 9, 3: 1}
        assert merged.schedule_update.schedule.version == 4
