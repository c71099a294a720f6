import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from runctl.maintenance.cell.failed_readouts import FailedReadouts
from runctl.model.identifiers import NodeKind
from runctl.protocol.capacity import UnreachableAddresses
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document


class IdleMembership:
    """Readout processes that own no slot, and reach no front-end."""

    def __init__(self):
        self.spec, _ = validate_document(build_profile("small"))
        self.clock = SimpleNamespace(time=0.0)
        self.call_count = 0

    def list_members(self, kind):
        nodes = self.spec.list_nodes(NodeKind.READOUT) if kind is NodeKind.READOUT else []
        return [SimpleNamespace(node=node, is_reachable=True, writer=None) for node in nodes]

    async def call_member(self, _name, request, _timeout_s):
        self.call_count += 1
        return UnreachableAddresses(request.frontends)


def test_link_checks_are_reused_only_for_the_same_generation():
    membership = IdleMembership()
    table, progress = SimpleNamespace(slots_by_owner={}), SimpleNamespace(list_confirmed_slots=set)
    failed_readouts = FailedReadouts(membership, table, progress, tuple, lambda _: True)

    async def check_generations():
        readouts = {node.name for node in membership.spec.list_nodes(NodeKind.READOUT)}
        assert await failed_readouts.list_nodes() == readouts
        call_count = membership.call_count
        assert await failed_readouts.list_nodes() == readouts
        assert membership.call_count == call_count

        membership.spec = replace(membership.spec, generation=membership.spec.generation + 1, slots=())
        assert await failed_readouts.list_nodes() == set()

    asyncio.run(check_generations())
