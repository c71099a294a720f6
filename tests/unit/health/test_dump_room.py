from types import SimpleNamespace

from runctl.health.cell.dump_readiness import DumpReadiness
from runctl.protocol.storage import Priority


def test_disks_that_would_only_begin_a_dump_are_dead_time():
    report = SimpleNamespace(min_priority=Priority.DUMP, free_bytes=10**8, dump_reserve_bytes=10**12)
    members = [
        SimpleNamespace(
            node=SimpleNamespace(server=SimpleNamespace(rack=rack)), is_serving_storage=True, storage_report=report
        )
        for rack in ("r1", "r2", "r3")
    ]
    spec = SimpleNamespace(slots=[0], replica_count=2, compute_dump_bytes=lambda: 5 * 10**11)
    membership = SimpleNamespace(spec=spec, list_members=lambda _: members)
    assert list(DumpReadiness._list_storage_findings(SimpleNamespace(_membership=membership)))
