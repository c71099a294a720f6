"""What the cells have borrowed from each other, and what they still lack. etcd has all of it in one record.

Invariant: a cell only ever gives capacity away, by lending or by returning it, and stops using that capacity before it
sends the commit. So the cells' shares of a readout process never add up to more than its capacity, however late any of
them learns of a change.
"""

from msgspec import Struct

from runctl.model.identifiers import CellId, SlotId


class CapacityShare(Struct, frozen=True, array_like=True):
    """A part of one readout process's capacity."""

    slot_count: int = 0
    # The sum of the dump rates of the slots.
    bytes_per_s: float = 0.0

    def add_share(self, other: "CapacityShare") -> "CapacityShare":
        return CapacityShare(self.slot_count + other.slot_count, self.bytes_per_s + other.bytes_per_s)

    def subtract_share(self, other: "CapacityShare") -> "CapacityShare":
        return CapacityShare(self.slot_count - other.slot_count, self.bytes_per_s - other.bytes_per_s)

    def limit_to_share(self, other: "CapacityShare") -> "CapacityShare":
        return CapacityShare(min(self.slot_count, other.slot_count), min(self.bytes_per_s, other.bytes_per_s))


class Borrower(Struct, frozen=True, omit_defaults=True):
    """One cell's request, which a lender reduces by what it grants, and the grants."""

    # The slots for which the cell has no process.
    unplaced_slots: tuple[SlotId, ...] = ()
    # Set while the cell has too little storage: the racks in which it has some. It requests storage in all others.
    storage_racks: tuple[str, ...] | None = None
    # By the name of a readout process of another cell.
    shares: dict[str, CapacityShare] = {}
    # Storage nodes of other cells that may take this cell's new data. Their own cells go on using them.
    storage_nodes: tuple[str, ...] = ()
    # Those of `unplaced_slots` whose owners run but cannot save them, and the servers that recently had such a fault.
    # Before a rolling restart, also the slots that must move, and the servers that are about to restart.
    blocked_slots: tuple[SlotId, ...] = ()
    blocked_servers: tuple[str, ...] = ()
    # The cell has too little storage even with its slow disks, so a lender's slow disks are better than none.
    accepts_slow_disks: bool = False
    # The cell can still write to enough disks, but a dump would fill them. So it only wants disks that have room.
    needs_room: bool = False
    # Those of `unplaced_slots` that keep crashing their owners, and so may only get a process without other slots.
    exclusive_slots: tuple[SlotId, ...] = ()


# A cell that neither borrows nor requests anything has no entry.
Loans = dict[CellId, Borrower]


def set_borrower(loans: Loans, cell: CellId, borrower: Borrower) -> Loans:
    return {other: entry for other, entry in sorted((loans | {cell: borrower}).items()) if entry != Borrower()}
