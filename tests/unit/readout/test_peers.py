from types import SimpleNamespace

from runctl.model.identifiers import Address
from runctl.model.ticks import to_ticks
from runctl.protocol.leases import GetPeerReport
from runctl.readout.core.events import Instant
from runctl.readout.peer_links import PeerLinks
from runctl.readout.shell import WriterShell
from runctl.transport.connection import Router
from runctl.transport.tcp import TcpNetwork
from tests.support.leases import build_lease
from tests.support.storage_node import run_in_loop
from tests.support.writer_core import OWNER_LEASE, STANDBY_LEASE, TIMING, ScriptedWriter, build_slot


@run_in_loop
async def test_writer_fetches_the_progress_of_its_own_slots_only_after_a_slow_read():
    network, router, events = TcpNetwork([b"a" * 32]), Router(), []
    standby = ScriptedWriter(STANDBY_LEASE, [build_slot(0), build_slot(1, [build_lease(3), STANDBY_LEASE])])
    standby.run_timer(102)
    now = Instant(102, to_ticks(102))
    router.add(GetPeerReport, lambda _, request: standby.core.reporter.build_complete_report(request.node, now))
    listener = await network.listen(Address("127.0.0.1", 0), router)
    peers = PeerLinks(OWNER_LEASE.writer.node, network, events.append, lambda _: None)
    peers._addresses = {standby.node: listener.address}
    shell = SimpleNamespace(
        core=ScriptedWriter().core,
        peers=peers,
        _loop=SimpleNamespace(time=lambda: 102),
        _link=SimpleNamespace(timing=SimpleNamespace(flush_interval_s=10)),
    )

    await WriterShell._fetch_missed_reports(shell, TIMING.standby_delay_s)
    assert events == []
    await WriterShell._fetch_missed_reports(shell, 3 * TIMING.standby_delay_s)
    assert [(event.report.node, [each.slot for each in event.report.slots]) for event in events] == [
        (standby.node, [0])
    ]
    listener.close()
    await WriterShell._fetch_missed_reports(shell, 3 * TIMING.standby_delay_s)
    assert len(events) == 1
