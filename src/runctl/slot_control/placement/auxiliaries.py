"""Which readout process is a slot's auxiliary writer. There is no I/O here.

A dormant one is chosen for the loss of the owner's and the standby's racks, and is reserved if its process has room for
all that this would start there. One owner's slots share it, so it costs the owner only one more peer. When a slot needs
its auxiliary writer and that one cannot help, another is chosen by how the processes are doing now.
"""

from collections import defaultdict
from collections.abc import Collection
from statistics import fmean
from typing import NamedTuple

from runctl.capacity.placement import Candidate, SlotLoad
from runctl.model.identifiers import SlotId
from runctl.slot_control.placement.standbys import CapacityLedger, SlotNodes

# Smaller differences in how often processes are behind are noise, and then the least loaded one is preferred.
BEHIND_FRACTION_STEP = 0.15


class DormantRisks(NamedTuple):
    """The drawbacks of one process as a slot's dormant auxiliary writer, the worst first."""

    is_too_slow: bool = False
    is_unreserved: bool = False
    is_suspected: bool = False
    shares_row: bool = False
    is_in_backoff: bool = False


class AuxiliarySelector:
    def __init__(self, ledger: CapacityLedger) -> None:
        self._ledger = ledger
        # The slots whose owner and standby do not suffice. The auxiliary writers of the others use no capacity.
        self.helped_slots: set[SlotId] = set()
        # The processes with room for one more slot, and those of them that keep up. They are cached between two
        # refreshes, because in an overloaded cluster every slot asks and no process qualifies.
        self._spare_processes: list[Candidate] | None = None
        self._current_processes: list[Candidate] = []
        self._rack_behind_fractions: defaultdict[str, float] = defaultdict(float)

    def discard_cache(self) -> None:
        """Call this after the ledger's processes have been refreshed."""
        self._spare_processes = None

    def select_dormant_writer(self, load: SlotLoad, nodes: SlotNodes) -> str | None:
        """Return the best process in a third rack. `nodes.auxiliary` there gives way only for lack of room or rate."""
        ledger = self._ledger
        racks, writers = ledger.get_writer_racks(nodes), [ledger.processes[node] for node in nodes[:2] if node]
        rows, shared_counts = {writer.row for writer in writers} - {None}, ledger.auxiliary_counts[writers[0].node]

        def assess_process(process: Candidate) -> DormantRisks:
            is_reserved = ledger.can_save_without_racks(process, load, racks)
            return DormantRisks(
                process.is_too_slow([load]),
                not is_reserved,
                process.is_suspected,
                process.row in rows,
                process.is_in_backoff,
            )

        def rank_process(process: Candidate) -> tuple[int, ...]:
            slot_count = len(process.slot_loads) + len(ledger.auxiliary_loads[process.node])
            return not shared_counts[process.node], slot_count, ledger.node_rates[process.node]

        current = ledger.processes.get(nodes.auxiliary or "")
        current = current if current and current.rack not in racks else None
        # Where two racks are too many anyway, moving auxiliary writers would only add commits to a rack's failure.
        current_risks = assess_process(current) if current else DormantRisks()
        if current and not (
            current_risks.is_too_slow or (current_risks.is_unreserved and ledger.could_lose_two_racks())
        ):
            return current.node
        best: tuple[DormantRisks, str] | None = None
        candidates = [process for process in ledger.list_candidates() if process.rack not in racks]
        for process in sorted(candidates, key=rank_process):
            if load.allows_server(process.server):
                risks = assess_process(process)
                best = (risks, process.node) if best is None or risks < best[0] else best
                if not any(risks):
                    break
        if current and (best is None or best[0][:2] >= current_risks[:2]):
            return current.node
        return best[1] if best else None

    def has_spare_capacity(self, process: Candidate, slot: SlotId | None = None) -> bool:
        """Return whether `process` could save one more slot than it does now, not counting `slot`."""
        if not process.is_available:
            return False
        leased_slots = [load.slot for load in (*process.slot_loads, *self._list_helped_loads(process))]
        slots = {*leased_slots, *process.saving_slots} - self._ledger.excluded_slots - {slot}
        return len(slots) < process.slot_capacity

    def select_helper(self, load: SlotLoad, failed_nodes: Collection[str], must_keep_up: bool) -> str | None:
        """Prefer a process that has kept up, in a rack that has, and not in the racks of the slot's `failed_nodes`.

        Behind a lossy switch, a process keeps up for a moment now and then, and always once it has lost its own slots.
        Only the recent past of its whole rack shows that it would not help.
        """
        processes = self._ledger.processes
        failed_racks = {processes[node].rack for node in failed_nodes if node in processes}

        def rank_process(process: Candidate) -> tuple[float, ...]:
            behind_fraction = max(process.behind_fraction, self._rack_behind_fractions[process.rack])
            return (
                process.node in failed_nodes,
                process.is_suspected,
                process.is_behind,
                behind_fraction // BEHIND_FRACTION_STEP + (process.rack in failed_racks),
                process.is_in_backoff,
                process.compute_utilization(len(self._list_helped_loads(process))),
            )

        for process in sorted(self._list_spare_processes(must_keep_up), key=rank_process):
            sibling_loads = [other for sibling in process.siblings for other in self._list_helped_loads(sibling)]
            if process.can_save(load, self._list_helped_loads(process), sibling_loads):
                return process.node
        return None

    def _list_spare_processes(self, must_keep_up: bool) -> list[Candidate]:
        if self._spare_processes is None:
            for rack, processes in self._ledger.rack_processes.items():
                self._rack_behind_fractions[rack] = fmean([process.behind_fraction for process in processes] or [0.0])
            self._spare_processes = list(filter(self.has_spare_capacity, self._ledger.processes.values()))
            self._current_processes = [process for process in self._spare_processes if not process.is_behind]
        candidates = self._current_processes if must_keep_up else self._spare_processes
        candidates[:] = filter(self.has_spare_capacity, candidates)
        return candidates

    def _list_helped_loads(self, process: Candidate) -> list[SlotLoad]:
        return [load for load in self._ledger.auxiliary_loads[process.node] if load.slot in self.helped_slots]
