from types import SimpleNamespace

import pytest

from runctl.health.run.store_members import StoreHealth
from runctl.model.health import Health
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec


@pytest.mark.parametrize(
    ("racks", "expected_health"), [("abc", Health.AT_RISK), ("abcde", Health.HEALTHY), ("abbcc", Health.AT_RISK)]
)
def test_learner_puts_health_at_risk_unless_the_voters_survive_the_loss_of_any_rack(racks, expected_health):
    servers = tuple(
        ServerSpec(name=f"s{index}", site="site", rack=rack, host=f"s{index}", roles=(NodeKind.ETCD,))
        for index, rack in enumerate(racks)
    )
    names = [server.name for server in servers]
    membership = SimpleNamespace(spec=ClusterSpec(name="test", servers=servers), list_live_servers=lambda: set(names))
    store = SimpleNamespace(is_reachable=True, etcd=SimpleNamespace(list_voting_servers=lambda: names[1:]))
    [condition] = StoreHealth(store, membership, network=None).list_conditions()
    assert (condition.subjects, condition.health) == (("s0",), expected_health)
