"""Two real API servers with a scripted controller, which reports what a test sets and finishes transitions."""

import asyncio
from collections import Counter

import yaml
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS, LOSSES, build_event_key
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from runctl.model.alarms import Alarm
from runctl.model.control import PartitionState, RunState
from runctl.model.gaps import Gap
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK, to_seconds, to_ticks
from runctl.protocol.archive import FileLocationList, GetArchiveFiles
from runctl.protocol.leases import CaptureState
from runctl.protocol.processes import GetProcesses, ProcessState, ProcessStatus, ProcessStatusList
from runctl.protocol.queries import (
    GetServers,
    GetSlots,
    ServerState,
    ServerStatus,
    ServerStatusList,
    SlotStatus,
    SlotStatusList,
)
from runctl.protocol.runs import GetLogProgress, LogProgress, LogProgressList
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.dumps import close_dump
from runctl.runs.tables import CONTROL, RUNS
from tests.support.api_server import ApiHarness
from tests.support.memory_store import MemoryStore


def build_config_text(rack_count, rack_size, slot_count):
    """Servers s1 and s2 have the API. There are two modules of equal size."""
    servers = [
        {"name": f"s{number}", "host": f"s{number}.invalid", "slot_capacity": 8, "roles": ["storage"]}
        for number in range(1, rack_count * rack_size + 1)
    ]
    servers[0]["roles"] += ["etcd", "controller", "api"]
    servers[1]["roles"] += ["api"]
    racks = [{"name": f"r{index + 1}", "servers": servers[index::rack_count]} for index in range(rack_count)]
    ranges = {"m1": f"0-{slot_count // 2 - 1}", "m2": f"{slot_count // 2}-{slot_count - 1}"}
    modules = [
        {"name": name, "frontends": [{"address": "frontend.invalid:7300", "slots": slots}]}
        for name, slots in ranges.items()
    ]
    return yaml.safe_dump({"name": "test", "sites": [{"name": "underground", "racks": racks}], "modules": modules})


class ScriptedCluster(ApiHarness):
    def __init__(self, directory, rack_count=3, rack_size=2, slot_count=12):
        config_text = build_config_text(rack_count, rack_size, slot_count)
        super().__init__(directory, MemoryStore(), config_text)
        self.client.apply_config(config_text)
        self.settings = replace(self.client.settings, endpoints=[self.endpoint, self.start_server("second")])
        self.slots = list(map(self._build_slot_status, self.spec.slots))
        self.processes = [
            ProcessStatus(name=node.name, kind=node.kind, server=node.server.name, state=ProcessState.RUNNING, pid=1)
            for kind in (NodeKind.READOUT, NodeKind.STORAGE)
            for node in self.spec.list_nodes(kind)
        ]
        # The slots that have stopped saving. All others have saved everything.
        self.saved_ticks = {}
        self.router.add(GetSlots, lambda *_: SlotStatusList(self.slots))
        self.router.add(GetServers, lambda *_: ServerStatusList(self._list_servers()))
        self.router.add(GetProcesses, lambda *_: ProcessStatusList(self.processes))
        self.router.add(GetArchiveFiles, lambda *_: FileLocationList([]))
        self.router.add(GetLogProgress, lambda *_: self._report_progress())
        asyncio.run_coroutine_threadsafe(self._finish_transitions(), self._loop)

    def get_present_time(self):
        return to_seconds(self._get_present_tick())

    def put_records(self, table, records_by_key):
        """A record of None deletes its key."""
        for key, record in records_by_key.items():
            puts, deletes = ({}, [key]) if record is None else ({key: table.encode(record)}, [])
            transaction = Transaction({key: self.store.get_entry(key).revision}, puts, deletes)
            self._loop.call_soon_threadsafe(self.store.apply_transaction, transaction)
        self.run_coroutine(asyncio.sleep(0))

    def put_events(self, events):
        self.put_records(EVENTS, {build_event_key(event): event for event in events})

    def put_losses(self, slots, start_s, end_s, reason):
        gap = Gap(to_ticks(start_s), to_ticks(end_s), reason)
        self.put_records(LOSSES, {LOSSES.build_key(slot, Stream.REDUCED, gap.start_tick): gap for slot in slots})

    def raise_alarm(self, key, health=Health.AT_RISK, **fields):
        condition = Condition(key=key, health=health, **{"cause": f"{key} is faulty", "remedy": "repair it", **fields})
        self.conditions.append(condition)
        self.put_records(
            ALARMS, {ALARMS.build_key(key): Alarm(condition=condition, raised_time=self.get_present_time())}
        )

    def start_run(self, age_s=0, **settings):
        """Start a run, and move its start back by `age_s`."""
        number = self.client.start_run(**settings).number

        def move_start(change):
            run = change.control.runs[number]
            change.put_record(replace(run, start_tick=run.start_tick - to_ticks(age_s)))

        self.run_coroutine(self._change_control(move_start))

    def put_past_runs(self, run_count):
        """Fill an empty registry with consecutive runs of one hour, each with the comment "fill N."."""
        self.client.start_run()
        run, hour_ticks = self.client.get_run_record(self.client.stop_run().number), to_ticks(3600)
        records = {}
        for number in range(1, run_count + 1):
            stop_tick = run.stop_tick - (run_count - number) * hour_ticks
            fields = {"start_tick": stop_tick - hour_ticks, "stop_tick": stop_tick, "number": number}
            settings = replace(run.settings, comment=f"fill {number}.")
            records[RUNS.build_key(number)] = replace(run, settings=settings, **fields)
        self.put_records(RUNS, records)
        self.run_coroutine(self._change_control(lambda change: change.update_control(last_run_number=run_count)))

    def _build_slot_status(self, slot):
        servers = [self.spec.servers[(slot.slot + offset) % len(self.spec.servers)].name for offset in range(3)]
        return SlotStatus(
            slot=slot.slot,
            module=slot.module,
            epoch=1,
            state=CaptureState.CAPTURING,
            server=servers[0],
            process=f"readout-{servers[0]}-0",
            pid=1,
            standby_server=servers[1],
            move_count=0,
            storage_servers=servers[1:],
            saved_ticks={Stream.REDUCED: self._get_present_tick()},
            bytes_per_s={Stream.REDUCED: 15_000.0},
            unsaved_age_s=0.125,
            ring_headroom_s=9.875,
        )

    def _list_servers(self):
        slot_counts = Counter(slot.server for slot in self.slots)
        return [
            ServerStatus(
                **{name: getattr(server, name) for name in ("name", "site", "rack", "row", "roles", "slot_capacity")},
                state=ServerState.READY,
                slot_count=slot_counts[server.name],
            )
            for server in self.spec.servers
        ]

    def _report_progress(self):
        logs = [LogProgress(slot, Stream.REDUCED, tick, []) for slot, tick in self.saved_ticks.items()]
        return LogProgressList(logs=logs, present_tick=self._get_present_tick())

    async def _change_control(self, apply_change):
        _, value, revision = self.store.get_entry(CONTROL.build_key())
        change = ControlChange(value and CONTROL.decode(value), self.spec, self._get_present_tick(), "controller")
        apply_change(change)
        if not change.is_empty and self.store.is_available:
            self.store.apply_transaction(change.build_transaction(revision))

    async def _finish_transitions(self):
        while True:
            await self._change_control(_finish_due_transitions)
            await asyncio.sleep(0.05)


def _finish_due_transitions(change):
    for name, partition in change.control.partitions.items():
        change.update_partition(name, finished_sequence=partition.sequence)
        if partition.state is PartitionState.CONFIGURING:
            transitions.finish_configuring(change, name, [])
    for run in change.control.runs.values():
        if run.state is RunState.STOPPING and run.stop_tick != MAX_TICK:
            transitions.close_run(change, run.number, is_settled=True)
    for dump in change.control.dumps.values():
        if dump.stop_tick < change.present_tick:
            close_dump(change, dump.number, is_settled=True)
