"""A drain applies to one server, and not to a later one with the same name."""

import pytest

from runctl.etcd.keys import DIRECTIVES
from runctl.model.directives import Directives
from runctl.protocol.maintenance import DrainState, DrainStatus, GetDrainStatus
from tests.unit.api.test_store_backup import put_values, read_table


def add_archivers(api, names):
    servers = [{"name": name, "host": f"{name}.invalid", "roles": ["archiver"]} for name in names]
    site = {"name": f"site-{names}", "racks": [{"name": f"rack-{names}", "servers": servers}]}
    api.apply_edit(lambda config: config["sites"].append(site))


def test_removal_of_a_server_ends_only_its_own_drain(api):
    add_archivers(api, "abcd")
    put_values(api, {DIRECTIVES.prefix: DIRECTIVES.encode(Directives(draining_servers=("a", "b")))})
    api.router.add(
        GetDrainStatus, lambda *_: DrainStatus(server="a", state=DrainState.DRAINED, blockers=[], warnings=[])
    )
    api.apply_edit(lambda config: config["sites"][-1]["racks"][0]["servers"].pop(0))
    assert read_table(api, DIRECTIVES) == [Directives(draining_servers=("b",))]


@pytest.mark.parametrize("field", ["draining_servers", "pending_drains"])
def test_added_server_does_not_inherit_a_drain_that_an_earlier_release_has_left(api, field):
    put_values(api, {DIRECTIVES.prefix: DIRECTIVES.encode(Directives(**{field: ("a",)}))})
    add_archivers(api, "ab")
    assert read_table(api, DIRECTIVES) == [Directives()]
