from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.model.leases import SlotRecord, WriterRole
from runctl.slot_control.placement.grants import ACTIVE_ROLES, Grant, assign_writers, retire_leases
from tests.support.leases import SLOT, build_replicas

NODESETS = [build_replicas("abc"), build_replicas("abc", boot_id=2)]


@pytest.fixture(autouse=True, scope="module")
def reserve_three_epochs():
    """The tests enumerate epochs."""
    with patch("runctl.slot_control.placement.grants.SUCCESSOR_EPOCH_COUNT", 3):
        yield


def assign_pair(record, owner, standby, nodeset):
    writers = zip(ACTIVE_ROLES, (owner, standby), strict=False)
    return assign_writers(record, {role: Grant(writer, nodeset) for role, writer in writers if writer}, 2)


def list_roles(record):
    return [(lease.epoch, lease.writer, lease.role) for lease in record.leases]


def test_promoted_standby_keeps_its_epoch():
    record = assign_pair(assign_pair(SlotRecord(SLOT), "x", "y", NODESETS[0]), "y", "z", NODESETS[0])
    assert list_roles(record) == [
        (1, "x", WriterRole.OUTGOING),
        (5, "y", WriterRole.OWNER),
        (9, "z", WriterRole.STANDBY),
    ]
    assert record.move_count == 1


def test_new_boot_id_gives_both_writers_new_epochs_and_is_no_move():
    record = assign_pair(assign_pair(SlotRecord(SLOT), "x", "y", NODESETS[0]), "x", "y", NODESETS[1])
    assert list_roles(record)[2:] == [(9, "x", WriterRole.OWNER), (13, "y", WriterRole.STANDBY)]
    assert (record.move_count, record.list_retired_epochs()) == (0, [(0, 1)])


def test_new_nodeset_of_a_standby_leaves_the_owners_lease_unchanged():
    record = assign_pair(SlotRecord(SLOT), "x", "y", NODESETS[0])
    grants = {WriterRole.OWNER: Grant("x", NODESETS[0]), WriterRole.STANDBY: Grant("y", NODESETS[1])}
    assert list_roles(assign_writers(record, grants, 2)) == [
        (1, "x", WriterRole.OWNER),
        (5, "y", WriterRole.OUTGOING),
        (9, "y", WriterRole.STANDBY),
    ]


@given(st.lists(st.tuples(st.permutations(["x", "y", "z", None]), st.sampled_from(NODESETS), st.booleans())))
def test_epoch_never_changes_its_terms_and_never_returns(steps):
    record, terms, retired = SlotRecord(SLOT), {}, {0}
    for (owner, standby, *_), nodeset, retires in steps:
        previous, standby = record, owner and standby
        record = assign_pair(record, owner, standby, nodeset)
        assert assign_pair(record, owner, standby, nodeset) == record
        if retires:
            retired.update(*[lease.epochs for lease in record.leases if lease.role is WriterRole.OUTGOING][-1:])
            record = retire_leases(record, retired)
        assert (record.owner, record.find_writer(WriterRole.STANDBY)) == (owner, standby)
        assert record.epoch > previous.epoch if owner and owner != previous.owner else record.epoch >= previous.epoch
        assert not standby or record.find_lease(WriterRole.STANDBY).epoch > record.epoch
        assert {epoch for bounds in record.list_retired_epochs() for epoch in range(*bounds)} == retired
        for lease in record.leases:
            lease_terms = lease.epoch, lease.writer, lease.nodeset
            assert all(terms.setdefault(epoch, lease_terms) == lease_terms for epoch in lease.epochs)
