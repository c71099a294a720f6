import pytest

from runctl.slot_control.placement.auxiliaries import AuxiliarySelector


@pytest.fixture
def no_dormant_leases(monkeypatch):
    """As in a cell with two readout racks, a slot gets a third writer only when it needs one."""
    monkeypatch.setattr(AuxiliarySelector, "select_dormant_writer", lambda *_: None)


@pytest.fixture(params=[True, False], ids=["dormant_leases", "no_dormant_leases"])
def has_dormant_leases(request):
    """Run the test both ways: a dormant writer survives a fault of the owner and the standby, and hides its effect."""
    if not request.param:
        request.getfixturevalue("no_dormant_leases")
    return request.param
