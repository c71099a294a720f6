"""Small cells that soon need each other's servers, and the check that no process has more owners than capacity."""

import asyncio
from collections import Counter
from functools import partial

from msgspec.structs import replace

from runctl.capacity.placement import compute_slot_capacity
from runctl.etcd.keys import CELL_TERMS, LOANS, SLOTS, TERM
from runctl.model.cells import CellSpec
from runctl.model.identifiers import NodeKind
from runctl.model.slot_ranges import compress_slots
from runctl.model.spec import ServerSpec
from tests.simulation.faults import cut_power
from tests.simulation.scenario import SETTLE_TIMEOUT_S, run_script

SLOTS_PER_CELL = 3


def divide_into_cells(spec, slot_capacities=(1, 2)):
    """Cell N has three slots, the readout servers rN0 to rN2 with `slot_capacities[N]`, and the disks sN0 and up."""
    servers = [server for server in spec.servers if NodeKind.CONTROLLER in server.roles]
    cells, slots = [], []
    for cell, slot_capacity in enumerate(slot_capacities):
        options = {f"r{cell}{rack}": {"slot_capacity": slot_capacity} for rack in range(3)}
        options |= {f"s{cell}{rack}": {"roles": (NodeKind.STORAGE,)} for rack in range(spec.replica_count + 1)}
        for name, fields in options.items():
            servers.append(ServerSpec(name=name, host=name, site="site", rack=f"rack{name[-1]}", **fields))
        slots += [replace(slot, slot=SLOTS_PER_CELL * cell + slot.slot) for slot in spec.slots[:SLOTS_PER_CELL]]
        cells.append(CellSpec(compress_slots(slot.slot for slot in slots[-SLOTS_PER_CELL:]), tuple(sorted(options))))
    return replace(spec, servers=tuple(servers), slots=tuple(slots), assigned_cells=tuple(cells))


def monitor_capacity(cluster):
    """Fail the scenario at any commit after which a running process owns more slots than its capacity."""
    apply_transaction = cluster.store.apply_transaction

    def check_transaction(transaction):
        result = apply_transaction(transaction)
        if any(key.startswith(SLOTS.prefix) for key in transaction.puts):
            owners = Counter(record.owner for record in cluster.read_table(SLOTS).values() if record.owner)
            for writer, slot_count in owners.items():
                if slot_count > compute_slot_capacity(cluster.nodes[writer.node]):
                    cluster.errors.append(AssertionError(f"{writer.node} owns {slot_count} slots"))
        return result

    cluster.store.apply_transaction = check_transaction


def run_lending_script(play_script, slot_capacities=(1, 2), edit_spec=None, **options):
    async def play_with_monitor(cluster, operator):
        monitor_capacity(cluster)
        await asyncio.sleep(3)
        await play_script(cluster, operator)

    edit_spec = edit_spec or partial(divide_into_cells, slot_capacities=slot_capacities)
    return run_script(play_with_monitor, edit_spec=edit_spec, **options)


def read_loans(cluster):
    return cluster.read_table(LOANS).get(LOANS.prefix, {})


def read_owner_servers(cluster):
    records = cluster.read_table(SLOTS).values()
    return [cluster.nodes[record.owner.node].server.name if record.owner else None for record in records]


def find_active_controller(cluster, cell):
    """`cell` is None for the run controller."""
    key = TERM.prefix if cell is None else CELL_TERMS.build_key(cell)
    return TERM.decode(cluster.store.entries[key].value).node


def power_off_servers(cluster, *servers):
    return cut_power(cluster, [name for name, node in cluster.nodes.items() if node.server.name in servers])


async def wait_until(predicate, timeout_s=SETTLE_TIMEOUT_S, interval_s=0.01):
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(interval_s)
