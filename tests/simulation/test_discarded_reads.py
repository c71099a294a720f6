"""The audit catches a writer that receives the reply to a concurrent read, and then records its ticks as lost."""

from runctl.frontend.client import FrontendClient
from runctl.model.chunks import build_gap_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.sim.frontend.ledger import SessionWriter
from tests.simulation.loaded_dump import Load, simulate_dump


def test_audit_catches_a_discarded_concurrent_read(monkeypatch):
    record_read, read_rings = SessionWriter.record_concurrent_read, FrontendClient.read_rings
    concurrent_starts = []

    def observe_read(session, read):
        concurrent_starts.append((read.slot, read.served_start_tick))
        record_read(session, read)

    async def read_and_discard(client, reads, *arguments, **options):
        data = await read_rings(client, reads, *arguments, **options)
        if data and len(concurrent_starts) > 1:
            for read, chunks in zip(reads, data.results, strict=True):
                if chunks and (read.slot, chunks[0].start_tick) == concurrent_starts[1]:
                    gap = Gap(chunks[0].start_tick, chunks[-1].end_tick, GapReason.FRONTEND_DOWN)
                    chunks[:] = [build_gap_chunk(gap)]
        return data

    monkeypatch.setattr(SessionWriter, "record_concurrent_read", observe_read)
    monkeypatch.setattr(FrontendClient, "read_rings", read_and_discard)
    # The look-back is read over several connections, and has left the ring at the time of the audit.
    metrics = simulate_dump(Load(offered_bytes_per_s=400e6, slot_count=2, busy_slot_count=0, duration_s=12))
    assert metrics.lost_s["frontend_down"] > 0
    assert {kind for _, (kind, *_) in metrics.audit_violations} == {"hidden"}
