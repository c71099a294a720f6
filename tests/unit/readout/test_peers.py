from types import SimpleNamespace

from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.protocol.leases import CaptureState, GetPeerReport, PeerReport, SlotProgress
from runctl.readout.peers import PeerExchange
from runctl.transport.connection import Router
from runctl.transport.tcp import TcpNetwork
from tests.support.storage_node import run_in_loop

TIMING = SimpleNamespace(flush_interval_s=10, standby_delay_s=10)


@run_in_loop
async def test_writer_fetches_the_progress_of_its_own_slots_only_after_a_slow_read():
    network, router, reports = TcpNetwork([b"a" * 32]), Router(), []
    shared, unrelated = (SlotProgress(slot, 2, CaptureState.CAPTURING, 0, 0, []) for slot in (0, 1))
    progress = [(["owner"], shared), (["other"], unrelated)]
    router.add(
        GetPeerReport,
        PeerExchange("standby", network, lambda: TIMING, JitterEstimator(), lambda: progress, None).build_report,
    )
    listener = await network.listen(Address("127.0.0.1", 0), router)
    owner = PeerExchange("owner", network, lambda: TIMING, JitterEstimator(), list, reports.append)
    owner.set_addresses({"standby": listener.address})

    await owner.fetch_missed_reports(TIMING.standby_delay_s)
    assert reports == []
    await owner.fetch_missed_reports(3 * TIMING.standby_delay_s)
    assert reports == [PeerReport("standby", [shared])]
    listener.close()
    await owner.fetch_missed_reports(3 * TIMING.standby_delay_s)
    assert len(reports) == 1
