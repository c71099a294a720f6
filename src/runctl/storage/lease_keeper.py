"""Keeps the records of the writers whose leases list this node, and rejoins those leases after a restart.

A writer sends its record to its nodeset, so a restarted node learns its leases from the writer. While the writer is
absent, the nodes send the record to each other instead. Otherwise each of them that restarts would stay unready, until
too few were left for any to rejoin. They also send it to the writer's address, which is how a successor gets it.

The replies to a record have the peers' fences and grants. They make this node ready, and tell it when to drop a lease.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from runctl.log.rejoin import collect_leases, merge_records, remove_slots
from runctl.model.identifiers import Address, SlotId
from runctl.model.leases import Lease
from runctl.model.timing import WRITER_SILENCE_TIMEOUT_S
from runctl.node.context import NodeContext
from runctl.node.signals import Signal
from runctl.protocol.rejoin import LeaseStates, RestoreLeases, ShareLeases, ShareSchedule, WriterRecord
from runctl.storage.fences import FenceTable
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

SHARE_INTERVAL_S = 0.5
SHARE_TIMEOUT_S = 3.0


class LeaseKeeper:
    """Call `run` in a task."""

    def __init__(self, context: NodeContext, fences: FenceTable) -> None:
        self._context = context
        self._fences = fences
        self._peers = PeerPool(context.network, Router(tolerates_idle_peers=True))
        # All by the name of the readout process.
        self._records: dict[str, WriterRecord] = {}
        self._connections: dict[str, Connection] = {}
        self._rejoining_writers: set[str] = set()
        # The writer and the recipient of each request in flight.
        self._calls: set[tuple[str, str]] = set()
        self._rejoin_started = Signal()

    def accept_record(self, connection: Connection, request: ShareLeases) -> LeaseStates:
        record, writer = request.record, request.record.node
        if request.is_from_writer:
            self._connections[writer] = connection
            self._set_record(record)
        elif not self._is_present(writer):
            self._set_record(merge_records(self._records.get(writer, record), record))
        states = {slot: self._fences.describe_lease(slot, lease) for slot, lease in collect_leases(record).items()}
        return LeaseStates(self._context.incarnation, states)

    def accept_schedule(self, _: Connection, message: ShareSchedule) -> None:
        if record := self._records.get(message.node):
            self._records[message.node] = replace(record, schedule_update=message.update)

    def list_leases(self) -> list[tuple[SlotId, Lease]]:
        """Return the leases that list this node."""
        return [item for record in self._records.values() for item in self._collect_own_leases(record).items()]

    def has_rejoined_lease(self) -> bool:
        """Return whether this node is ready for a lease that lists one of its earlier boots."""
        boot_id = self._context.incarnation
        return any(
            all(replica.boot_id != boot_id for replica in lease.nodeset) and self._fences.is_ready(slot, lease)
            for slot, lease in self.list_leases()
        )

    async def run(self) -> None:
        with contextlib.closing(self._peers):
            async with asyncio.TaskGroup() as group:
                while True:
                    await self._rejoin_started.wait(SHARE_INTERVAL_S)
                    for writer, record in list(self._records.items()):
                        if writer in self._rejoining_writers or not self._is_present(writer):
                            self._set_record(record)
                            self._share_record(writer, group)

    def _is_present(self, writer: str) -> bool:
        connection = self._connections.get(writer)
        if connection is None or connection.is_closed:
            return False
        return connection.measure_receive_age() < WRITER_SILENCE_TIMEOUT_S

    def _collect_own_leases(self, record: WriterRecord) -> dict[SlotId, Lease]:
        name, leases = self._context.node.name, collect_leases(record)
        return {slot: lease for slot, lease in leases.items() if any(replica.node == name for replica in lease.nodeset)}

    def _set_record(self, record: WriterRecord) -> None:
        """Keep `record` without its retired leases, for as long as one of the others lists this node."""
        writer, leases = record.node, collect_leases(record)
        if retired_slots := {slot for slot, lease in leases.items() if self._fences.is_retired(slot, lease.epoch)}:
            record = remove_slots(record, retired_slots)
        if own_leases := self._collect_own_leases(record):
            self._records[writer] = record
        else:
            self._records.pop(writer, None)
            self._connections.pop(writer, None)
        if all(self._fences.is_ready(slot, lease) for slot, lease in own_leases.items()):
            self._rejoining_writers.discard(writer)
        elif writer not in self._rejoining_writers:
            self._rejoining_writers.add(writer)
            self._rejoin_started.notify()

    def _share_record(self, writer: str, group: asyncio.TaskGroup) -> None:
        if (record := self._records.get(writer)) is None:
            return
        addresses = dict(item for assignment in record.assignments.values() for item in assignment.addresses.items())
        names = {replica.node for lease in self._collect_own_leases(record).values() for replica in lease.nodeset}
        if not self._is_present(writer):
            names.add(writer)
        for name in sorted(names - {self._context.node.name}):
            if name in addresses and (writer, name) not in self._calls:
                self._calls.add((writer, name))
                group.create_task(self._send_record(record, name, addresses[name]))

    async def _send_record(self, record: WriterRecord, name: str, address: Address) -> None:
        with contextlib.suppress(TransportError):
            if name == record.node:
                await self._peers.call(address, RestoreLeases(record), SHARE_TIMEOUT_S)
            else:
                reply = await self._peers.call(address, ShareLeases(record), SHARE_TIMEOUT_S)
                for slot, lease in self._collect_own_leases(record).items():
                    self._fences.merge_lease(lease, name, reply.states[slot])
        self._calls.remove((record.node, name))
