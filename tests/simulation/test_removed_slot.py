"""The saved data of a slot that has left the configuration, and therefore has no owner to report it."""

import asyncio

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.store import Transaction
from runctl.model.spec import FIRST_CELL
from runctl.protocol.queries import GetLogLayouts
from tests.simulation.scenario import run_script, settle_runs


async def remove_slot_and_replace_controller(cluster, operator):
    await operator.send_alert()
    await asyncio.sleep(0.5)
    await operator.send_alert(2.0)
    await settle_runs(cluster, operator)
    spec = replace(cluster.spec, generation=2, slots=cluster.spec.slots[:2])
    cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(spec)}))
    await asyncio.sleep(5)
    expected_layouts = (await operator.controller.call(GetLogLayouts(slots=[2]))).layouts
    cluster.kill_node(cluster.read_term(FIRST_CELL).node)
    await asyncio.sleep(5)
    assert (await operator.controller.call(GetLogLayouts(slots=[2]))).layouts == expected_layouts


async def remove_slot_and_add_it_again(cluster, operator):
    await remove_slot_and_replace_controller(cluster, operator)
    cluster.store.apply_transaction(Transaction({}, {SPEC.prefix: SPEC.encode(replace(cluster.spec, generation=3))}))
    await operator.send_alert()


def test_removed_slot_continues_its_logs_when_it_is_added_again():
    run_script(remove_slot_and_add_it_again)


def test_removed_slot_stays_readable_under_a_new_controller():
    run_script(remove_slot_and_replace_controller)
