from types import SimpleNamespace
from unittest.mock import MagicMock

from runctl.config import load_config
from runctl.controller.run.maintenance.hazards import DrainHazards
from runctl.model.schedule import Exclusion
from tests.support.api_server import CONFIG_TEXT


def test_drain_warns_of_a_shortage_that_comes_from_cabling():
    text = CONFIG_TEXT.replace("s3.invalid,", "s3.invalid, slot_capacity: 16,").replace(
        "modules:",
        "      - name: r4\n        servers: [{name: s4, host: s4.invalid, slot_capacity: 16}]\nmodules:",
    )
    for host in ("s1.invalid,", "s2.invalid,"):
        text = text.replace(host, host + " labels: {fibre: m1},")
    spec = load_config(text.replace("slots: 0-3", "slots: 0-3\n        placement: {labels: {fibre: m1}}"))
    membership = SimpleNamespace(
        spec=spec, peers=[], list_live_servers=lambda: set(spec.servers_by_name), list_members=lambda _: []
    )
    control = SimpleNamespace(exclusions=[])
    hazards = DrainHazards(SimpleNamespace(control=control), membership, None, MagicMock())
    assert "losing rack r1 would leave no capacity for 4 slots" in hazards.list_warnings("s2", [])
    assert list(hazards.list_warnings("s4", [])) == []
    control.exclusions = [
        Exclusion(slots=frozenset({0, 1, 2}), start_tick=0, applies_to_dumps=True, operator="operator", reason="")
    ]
    assert "losing rack r1 would leave no capacity for 1 slot" in hazards.list_warnings("s2", [])
