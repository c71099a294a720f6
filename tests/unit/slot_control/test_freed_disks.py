"""A disk that has left every nodeset because it was full, and that has space again."""

import pytest

from runctl.protocol.storage import Priority
from tests.unit.slot_control.test_nodesets import build_allocator, build_selector, sum_disk_rates

NO_LOCAL_WRITER_XFAIL = pytest.mark.xfail(
    reason="a nodeset is replaced only for more redundancy or for a local disk, and never to even out the load",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the freed disk gets no data"),
)


@pytest.mark.parametrize("disk_server", ["writer0", pytest.param("storage-only", marks=NO_LOCAL_WRITER_XFAIL)])
def test_disk_gets_data_again_after_space_is_freed(disk_server):
    def build_disk_selector(min_priority):
        return build_selector("abcdef", a={"server": disk_server, "min_priority": min_priority})

    rates = {f"writer{index}": 100 for index in range(6)}
    allocator = build_allocator(build_disk_selector(Priority.RUN), rates)
    assert sum_disk_rates(allocator, rates)["a"]
    allocator.set_selector(build_disk_selector(Priority.ESSENTIAL))
    assert not sum_disk_rates(allocator, rates)["a"]
    allocator.set_selector(build_disk_selector(Priority.RUN))
    assert sum_disk_rates(allocator, rates)["a"], "the freed disk gets no data"
