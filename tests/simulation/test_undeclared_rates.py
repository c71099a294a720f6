"""The size of a dump is unknown while slots declare no rates, so each disk reserves as much as it may."""

import asyncio

from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.spec import FIRST_CELL
from tests.simulation.scenario import run_script
from tests.simulation.test_cell_growth import apply_spec


def test_disks_reserve_half_of_their_space_until_every_slot_declares_its_rates(monkeypatch):
    async def play_script(cluster, operator):
        async def declare_rates(slot_count):
            spec = cluster.spec
            slots = (replace(slot, raw_bytes_per_s=1000.0 * (slot.slot < slot_count)) for slot in spec.slots)
            await cluster.extend_cluster(await apply_spec(cluster, operator, replace(spec, slots=tuple(slots))))

        async def list_reserved_fractions():
            await asyncio.sleep(3)
            members = cluster.get_active_term(FIRST_CELL).membership.list_members(NodeKind.STORAGE)
            reports = [member.storage_report for member in members]
            return {round(report.dump_reserve_bytes / report.capacity_bytes, 1) for report in reports}

        assert await list_reserved_fractions() == {0.5}
        await declare_rates(slot_count=2)
        assert await list_reserved_fractions() == {0.5}
        await declare_rates(slot_count=3)
        assert await list_reserved_fractions() == {0.0}

    # A measurement of rates needs a real disk and clock.
    monkeypatch.setattr("runctl.slot_control.capacity_monitor.CapacityMonitor._is_load_light", lambda _: False)
    run_script(play_script)
