"""An operator who sends seeded commands, using the transitions that the API uses."""

import asyncio
import contextlib

from msgspec.structs import replace

from runctl.api_server.alert_dispatch import DIRECT_PATH_DELAY_S
from runctl.api_server.window_delivery import PROPOSAL_WAIT_S
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.model.control import RunSettings
from runctl.model.directives import Directives
from runctl.model.ticks import to_ticks
from runctl.node.cell_client import CellClient, ControlPlaneClient, build_cell_directory
from runctl.node.controller_client import ControllerClient
from runctl.protocol.queries import MoveSlots, RebalanceSlots
from runctl.protocol.windows import DeliverWindows
from runctl.runs import dumps, transitions
from runctl.runs.proposals import build_proposal
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool
from tests.simulation.alert_path import commit_edit, list_relay_nodes
from tests.simulation.store import RemoteStore
from tests.simulation.virtual_cluster import PARTITION

OPERATOR_HOST = "operator"
# Leaves a look-back at least 2.5 s of a 10 s ring, and often reaches beyond a 3 s ring.
MAX_TRIGGER_AGE_S = 2.5


def update_directives(cluster, **fields):
    directives = cluster.read_table(DIRECTIVES).get(DIRECTIVES.prefix, Directives())
    cluster.store.apply_transaction(
        Transaction({}, {DIRECTIVES.prefix: DIRECTIVES.encode(replace(directives, **fields))})
    )


class Operator:
    def __init__(self, cluster, partition=PARTITION):
        self._cluster, self._partition = cluster, partition
        self._store = RemoteStore(cluster.store, cluster.fabric, OPERATOR_HOST)
        self.peers = PeerPool(cluster.create_network(OPERATOR_HOST))
        run_controller = ControllerClient(self.peers, [node.address for node in cluster.spec.list_controllers()])
        cells = CellClient(self.peers, cluster.spec)
        cluster.spec_listeners.append(lambda: cells.set_directory(build_cell_directory(cluster.spec)))
        self.controller = ControlPlaneClient(run_controller.call, cells)
        self.started_run_numbers = []

    async def start_run(self, **settings):
        await self.commit_change(lambda change: transitions.configure_partition(change, self._partition))
        await asyncio.sleep(0.05)
        await self.commit_change(
            lambda change: transitions.start_run(change, self._partition, RunSettings(**settings), []),
            self._propose_windows,
        )

    async def _propose_windows(self, change, _decision_time):
        if proposal := build_proposal(change.original, change.control):
            request = DeliverWindows(needs_confirmation=False, proposal=proposal)
            agents = list_relay_nodes(self._cluster)
            calls = [self.peers.call(agent.address, request, PROPOSAL_WAIT_S) for agent in agents]
            await asyncio.gather(*calls, return_exceptions=True)

    async def stop_run(self):
        await self.commit_change(lambda change: transitions.stop_run(change, self._partition, None))

    async def send_alert(self, trigger_age_s=0.0, is_drill=False):
        await self.record_alert(self.build_alert(trigger_age_s, is_drill))

    async def record_alert(self, alert):
        await self.commit_change(lambda change: dumps.record_alert(change, alert))

    async def deliver_alert(self, alert):
        """Give `alert` to the agents that can be reached, without etcd."""
        agents = list_relay_nodes(self._cluster)
        calls = [self.peers.call(agent.address, DeliverWindows(alert, needs_sync=True), 1.0) for agent in agents]
        await asyncio.gather(*calls, return_exceptions=True)

    async def send_alert_by_both_paths(self, trigger_age_s=0.0, is_drill=False):
        alert = self.build_alert(trigger_age_s, is_drill)
        recording = asyncio.create_task(self.record_alert(alert))
        await asyncio.wait([recording], timeout=DIRECT_PATH_DELAY_S)
        await asyncio.gather(self.deliver_alert(alert), recording)

    def build_alert(self, trigger_age_s, is_drill=False):
        tick = self._cluster.get_present_tick()
        return dumps.build_alert(
            self._cluster.spec, str(tick), "source", tick - to_ticks(trigger_age_s), tick, is_drill
        )

    async def rebalance_slots(self):
        await self.controller.call(RebalanceSlots("operator"), 0.5)

    async def send_commands(self, end_time):
        cluster, random = self._cluster, self._cluster.random
        run_transitions = [
            transitions.start_next_run,
            transitions.pause_run,
            transitions.resume_run,
            transitions.resume_run,
        ]
        commands = [
            self.start_run,
            lambda: self.start_run(is_raw=True),
            self.stop_run,
            self.send_alert_by_both_paths,
            self._send_earlier_alert,
            *[
                lambda step=step: self.commit_change(lambda change: self._apply_step(step, change))
                for step in run_transitions
            ],
            lambda: self.controller.call(MoveSlots([random.choice(cluster.spec.slots).slot], None, "operator"), 0.5),
            self.rebalance_slots,
        ]
        while cluster.loop.time() + (delay_s := random.expovariate(0.7)) < end_time:
            await asyncio.sleep(delay_s)
            with contextlib.suppress(TransportError):
                await random.choice(commands)()

    def _apply_step(self, step, change):
        step(change, self._partition, None, *([[]] if step is transitions.start_next_run else []))

    async def _send_earlier_alert(self):
        """Send an alert with a trigger in the past, usually just after a dump or drill has begun."""
        random = self._cluster.random
        if random.random() < 0.7:
            await self.send_alert_by_both_paths(is_drill=random.random() < 0.5)
            await asyncio.sleep(random.choice([0.02, 0.5, 2.0]) * random.random())
        await self.send_alert_by_both_paths(random.uniform(0, MAX_TRIGGER_AGE_S))

    async def commit_change(self, edit, propose=None):
        """Without `propose`, the writers learn of `edit` only after its commit."""
        with contextlib.suppress(TransportError, StoreUnavailableError):
            change, outcome = await commit_edit(self._cluster, self._store, self._store.commit, edit, propose)
            if outcome is Outcome.APPLIED and change.control.last_run_number != change.original.last_run_number:
                self.started_run_numbers.append(change.control.last_run_number)
            return outcome
        return None
