"""Clients that record what they are told: that health is good, that a run has started, or that an alert is accepted."""

import asyncio
import contextlib

from runctl.api.errors import OutcomeUnknownError
from runctl.etcd.store import Outcome, StoreUnavailableError
from runctl.model.control import RunSettings
from runctl.model.health import Health, compute_health
from runctl.protocol.queries import GetHealth
from runctl.protocol.runs import GetUnrecordedAlerts
from runctl.runs import exclusions, transitions
from runctl.runs.tables import CONTROL
from runctl.sim.properties.alerts import AcknowledgedAlert
from runctl.sim.properties.health import HealthClaim
from runctl.transport.errors import TransportError
from tests.simulation.alert_path import get_api_servers, list_relay_nodes
from tests.simulation.commands import MAX_TRIGGER_AGE_S, Operator
from tests.simulation.virtual_cluster import PARTITION

POLL_INTERVAL_S = 0.1


class RecordingClients:
    def __init__(self, cluster, recorder, is_tolerated=False):
        self._cluster, self._recorder, self._is_tolerated = cluster, recorder, is_tolerated
        self._operator = Operator(cluster)
        self._dispatchers = []
        # The tick of the request that first tried to exclude each slot.
        self._exclusion_ticks = {}

    async def poll_health(self):
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            request_tick = self._cluster.get_present_tick()
            with contextlib.suppress(TransportError):
                health = compute_health((await self._operator.controller.call(GetHealth())).conditions)
                if health is not Health.DEGRADED:
                    self._record_claim(f"health was {health}", request_tick)

    async def send_commands(self, injection):
        """Send overlapping commands until the task `injection` is done."""
        random = self._cluster.random
        self._dispatchers = [server.dispatcher for server in get_api_servers(self._cluster)]
        commands = [self.start_run, self.start_run, self.send_alert, self.send_alert, self.exclude_slot]
        async with asyncio.TaskGroup() as group:
            while not (await asyncio.wait([injection], timeout=random.expovariate(1.0)))[0]:
                group.create_task(random.choice(commands)())

    async def start_run(self):
        """Start a run or roll it over, with the controller's conditions, as the API does."""

        def open_run(change):
            if change.control.get_current_run(PARTITION):
                transitions.start_next_run(change, PARTITION, None, conditions)
            else:
                transitions.start_run(change, PARTITION, RunSettings(), conditions)

        request_tick = self._cluster.get_present_tick()
        with contextlib.suppress(TransportError):
            conditions = (await self._operator.controller.call(GetHealth())).conditions
            if await self._operator.commit_change(open_run) is Outcome.APPLIED:
                self._record_claim("a run started", request_tick)

    async def send_alert(self):
        """Send one alert to every API server, or to some. Each acknowledgement is binding."""
        cluster, random = self._cluster, self._cluster.random
        alert = self._operator.build_alert(random.choice([0, random.uniform(0, MAX_TRIGGER_AGE_S)]))

        async def call_dispatcher(dispatcher):
            with contextlib.suppress(OutcomeUnknownError):
                accepted = (await dispatcher.dispatch_alert(alert)).alert
                ticks = alert.trigger_tick, alert.accepted_tick, cluster.get_present_tick()
                self._recorder.alerts.append(
                    AcknowledgedAlert(alert.id, *ticks, (accepted.start_tick, accepted.stop_tick))
                )

        # Where no loss is expected, a single fault must not cut off the only server that gets the alert.
        min_count = 2 if self._is_tolerated else 1
        await asyncio.gather(*map(call_dispatcher, random.sample(self._dispatchers, random.randint(min_count, 3))))

    async def exclude_slot(self):
        """Slot 1, which most faults hit, stays included."""
        slot = self._cluster.random.choice([0, 2])
        self._exclusion_ticks.setdefault(slot, self._cluster.get_present_tick())
        with contextlib.suppress(StoreUnavailableError):
            await self._cluster.random.choice(self._dispatchers).record_held_alerts()
            await self._operator.commit_change(
                lambda change: exclusions.exclude_slots(change, frozenset([slot]), True, "simulation")
            )

    async def finish_commands(self):
        """After the faults, include the slots again and wait until etcd records every alert that an agent holds."""
        cluster, slots = self._cluster, frozenset(self._exclusion_ticks)
        for agent in list_relay_nodes(cluster) if self._dispatchers else ():
            while (await self._operator.peers.call(agent.address, GetUnrecordedAlerts(), 1.0)).alerts:
                await asyncio.sleep(POLL_INTERVAL_S)
        while slots and self._has_exclusions():
            await self._operator.commit_change(lambda change: exclusions.include_slots(change, slots, ""))
        for slot, request_tick in self._exclusion_ticks.items():
            self._recorder.exclusions[slot] = [(request_tick, cluster.get_present_tick())]

    def _has_exclusions(self):
        control = self._cluster.read_table(CONTROL)[CONTROL.prefix]
        return control.deferred_exclusions or exclusions.list_active_exclusions(control)

    def _record_claim(self, description, request_tick):
        cluster = self._cluster
        self._recorder.claims.append(
            HealthClaim(description, cluster.spec.slots_by_id, request_tick, cluster.get_present_tick())
        )
