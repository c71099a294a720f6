"""A trial of triggered readout: a rack fails outside a dump and inside one, and then a flood meets another dump."""

import random
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from runctl.api.schemas.trigger_records import TriggerRecordInfo
from runctl.api.schemas.triggers import TriggerDisposition, TriggerResult
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.names import parse_slots
from runctl.model.record_states import RecordState
from runctl.model.schedule import Window
from runctl.model.ticks import MAX_TICK, MIN_TICK
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.failover import FAULT_WINDOW_FRACTION
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes, Save
from runctl.sim.bench.trial import Metrics, TrialSettings, compute_p99, conclude_trial
from runctl.sim.bench.trigger_load import Reply, TriggerSender, TriggerSource
from runctl.sim.faults import FaultKind, select_servers
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.frontend.settings import index_traffic
from runctl.sim.properties.headroom import check_ring_headroom

RATE_HZ, BURST_RATE_HZ, BURST_S = 25, 100, 5.0
SLOT_COUNT = 10
ALL_SLOTS_INTERVAL_S = 20.0
FLOOD_LIMIT_HZ, FLOOD_FACTOR = 100, 10
# A failed rack stays down for this many ring depths after its burst, so that only a failover can save its ticks.
OUTAGE_RING_DEPTHS = 1.2
# The repair after an outage has the controller's lowest priority, and must end before the next fault.
RECOVERY_TIMEOUT_S = 300.0

STEADY = TriggerSource("beam", lambda generator: generator.expovariate(RATE_HZ), SLOT_COUNT)
BURST = TriggerSource("beam", lambda generator: generator.expovariate(BURST_RATE_HZ - RATE_HZ), SLOT_COUNT)
ALL_SLOTS = TriggerSource("random", lambda _: ALL_SLOTS_INTERVAL_S, None)
FLOOD = TriggerSource("flood", lambda generator: generator.expovariate(FLOOD_FACTOR * FLOOD_LIMIT_HZ), SLOT_COUNT)
_WINDOW = {"before_s": 0.001, "after_s": 0.002}
OVERRIDES: Metrics = {
    "simulation.max_fragment_s": 0.001,
    "trigger_types": [
        {"name": STEADY.type_name, **_WINDOW, "max_rate_hz": 1.5 * BURST_RATE_HZ},
        {"name": ALL_SLOTS.type_name, **_WINDOW, "max_rate_hz": 1},
        {"name": FLOOD.type_name, **_WINDOW, "max_rate_hz": FLOOD_LIMIT_HZ},
    ],
}
CONDITIONS: Metrics = {
    "trigger_rate_hz": RATE_HZ,
    "burst_rate_hz": BURST_RATE_HZ,
    "burst_duration_s": BURST_S,
    "slots_per_trigger": SLOT_COUNT,
    "window_s": sum(_WINDOW.values()),
    "all_slots_interval_s": ALL_SLOTS_INTERVAL_S,
    "flood_rate_hz": FLOOD_FACTOR * FLOOD_LIMIT_HZ,
}


def run_triggers_trial(settings: TrialSettings) -> Metrics:
    with (
        start_experiment(settings.config, settings.parent_directory, run_duration_s=300.0) as experiment,
        Client(experiment.client.settings) as client,
    ):
        generator, orphaned = settings.generator, set[int]()
        sender, targets = TriggerSender(experiment, client, generator), _select_racks(experiment, generator)
        with StatusPollers(experiment.client.settings) as pollers:
            run_number = experiment.start_run()
            slots = experiment.get_slots()
            with sender.send_triggers(STEADY), sender.send_triggers(ALL_SLOTS):
                time.sleep(BURST_S)
                for target, has_dump in zip(targets, (False, True), strict=True):
                    orphaned |= _fail_rack(experiment, sender, target, has_dump, generator)
                reference_dump = _take_dump(experiment)
                with sender.send_triggers(FLOOD):
                    flooded_dump = _take_dump(experiment)
            experiment.stop_run()
        saves = experiment.read_remaining_saves()
        wait_until(lambda: client.get_trigger_totals(run_number).is_final, "the trigger records are final")
        records = client.list_triggers(run_number)
        results = [reply.result for reply in sender.replies if isinstance(reply.result, TriggerResult)]
        accepted = [result for result in results if result.disposition.has_record]
        latencies_s = _list_latencies(sender.replies)
        extremes = Extremes().add_saves(saves)
        metrics = conclude_trial(experiment, extremes, pollers, slots, orphaned)
        return metrics | {
            "violations": [*check_ring_headroom(extremes.min_ring_headroom_s), *check_records(sender.replies, records)],
            "trigger_count": len(accepted),
            "complete_record_count": sum(record.state is RecordState.COMPLETE for record in records),
            "flood_refusal_count": len(results) - len(accepted),
            "stored_bytes_ratio": _count_stored_bytes(experiment) / _count_requested_bytes(experiment, accepted),
            "reply_p50_s": sorted(latencies_s)[len(latencies_s) // 2],
            "reply_p99_s": compute_p99(latencies_s),
            "reply_p99_outside_dumps_s": compute_p99(_list_latencies(sender.replies, experiment.list_dump_windows())),
            "reply_max_s": max(latencies_s),
            "triggered_peak_unsaved_age_s": _measure_peak_age(saves, Stream.TRIGGERED),
            "reference_dump_peak_unsaved_age_s": _measure_peak_age(saves, Stream.RAW, reference_dump),
            "flooded_dump_peak_unsaved_age_s": _measure_peak_age(saves, Stream.RAW, flooded_dump),
            "fault": f"{FaultKind.POWER_LOSS} {' '.join(targets)}",
        }


def check_records(replies: Iterable[Reply], records: Sequence[TriggerRecordInfo]) -> Iterator[str]:
    """Yield a message for each kind of defect. Only a trigger of the flood may be refused, and only for its rate."""
    defects: dict[str, list[str]] = {}
    records_by_id = {record.id: record for record in records}
    record_counts = Counter(record.id for record in records)
    for type_name, _, _, result in replies:
        if isinstance(result, str):
            defects.setdefault("got no reply", []).append(result)
            continue
        record, record_count = records_by_id.get(result.id), record_counts.pop(result.id, 0)
        if defect := _find_defect(result, record, record_count, type_name == FLOOD.type_name):
            defects.setdefault(defect, []).append(result.id)
    if record_counts:
        defects["have a record, but no reply"] = list(record_counts)
    for defect, examples in defects.items():
        yield f"{len(examples)} triggers {defect}, for example: {examples[0]}"


def _find_defect(result: TriggerResult, record: TriggerRecordInfo | None, record_count: int, is_flood: bool) -> str:
    if record_count != result.disposition.has_record:
        return f"are {result.disposition}, and have {record_count} records"
    if record is None:
        is_expected = is_flood and result.disposition is TriggerDisposition.RATE_LIMITED
        return "" if is_expected else f"were refused as {result.disposition}"
    if (record.start_tick, record.end_tick, record.slots) != (result.start_tick, result.end_tick, result.slots):
        return "have a record whose window or slots differ from the reply's"
    return "" if record.state is RecordState.COMPLETE else f"have a record that is {record.state}"


def _list_latencies(replies: Iterable[Reply], omitted_dumps: Sequence[Window] = ()) -> list[float]:
    return [
        reply.latency_s
        for reply in replies
        if reply.type_name != FLOOD.type_name
        and not any(dump.accepted_tick <= reply.tick < dump.stop_tick for dump in omitted_dumps)
    ]


def _select_racks(experiment: Experiment, generator: random.Random) -> list[str]:
    """Return the rack of the API server that clients prefer, and that of the busiest slot, in a random order."""
    spec = experiment.spec
    api_racks = [node.server.rack for node in spec.list_nodes(NodeKind.API) if node.server.slot_capacity]
    busiest_slot = experiment.get_slots()[max(spec.slots, key=lambda slot: slot.dump_bytes_per_s).slot]
    busiest_rack = spec.servers_by_name[busiest_slot.server or ""].rack
    return generator.sample([f"rack/{rack}" for rack in (next(iter(api_racks), busiest_rack), busiest_rack)], 2)


def _fail_rack(
    experiment: Experiment, sender: TriggerSender, target: str, has_dump: bool, generator: random.Random
) -> set[int]:
    """Cut the power during a burst, and return the slots that lost their owner."""
    servers = select_servers(experiment.spec, target)
    orphaned = {slot for slot, info in experiment.get_slots().items() if info.server in servers}
    with sender.send_triggers(BURST):
        start_time = time.monotonic()
        if has_dump:
            experiment.start_dump()
        delay_s = generator.uniform(0, FAULT_WINDOW_FRACTION * min(BURST_S, experiment.spec.dump.duration_s))
        experiment.cluster.inject_fault_at(start_time + delay_s, FaultKind.POWER_LOSS, target)
        time.sleep(max(0.0, start_time + BURST_S - time.monotonic()))
    time.sleep(OUTAGE_RING_DEPTHS * experiment.spec.ring_depth_s)
    experiment.cluster.restore(target)
    experiment.cluster.wait_until_healthy(RECOVERY_TIMEOUT_S)
    if has_dump:
        experiment.wait_for_dump()
    return orphaned


def _take_dump(experiment: Experiment) -> Window:
    """Its look-back does not overlap an earlier dump."""
    time.sleep(experiment.spec.dump.pretrigger_s + 1)
    window = experiment.start_dump()
    experiment.wait_for_dump()
    return window


def _measure_peak_age(saves: Iterable[Save], stream: Stream, window: Window | None = None) -> float:
    start_tick, stop_tick = (window.start_tick, window.stop_tick) if window else (MIN_TICK, MAX_TICK)
    selected = (save for save in saves if save.stream_code == stream.code and start_tick < save.end_tick <= stop_tick)
    return Extremes().add_saves(selected).peak_unsaved_age_s


def _count_stored_bytes(experiment: Experiment) -> int:
    """Return the payload of one copy of both streams. The audit shows that storage has the ledgers' entries."""
    byte_count = 0
    for ledger in read_ledgers(experiment.cluster.frontends_directory):
        slots = [slot for slot in experiment.spec.slots if slot.frontend == ledger.plan.address]
        recorder_count = sum(Stream.DECISIONS in slot.streams for slot in slots)
        for entry in {entry for session in ledger.sessions for entry in session.trigger_entries}:
            byte_count += entry.size * (recorder_count if entry.stream_code == Stream.DECISIONS.code else 1)
    return byte_count


def _count_requested_bytes(experiment: Experiment, accepted: Iterable[TriggerResult]) -> float:
    traffic = index_traffic([ledger.plan for ledger in read_ledgers(experiment.cluster.frontends_directory)])
    generators: dict[SlotId, StreamGenerator] = {
        slot.slot: StreamGenerator(traffic[slot.slot, slot.dump_stream]) for slot in experiment.spec.slots
    }
    return sum(
        generators[slot].estimate_window_bytes(result.start_tick or 0, result.end_tick or 0)
        for result in accepted
        for slot in parse_slots(result.slots)
    )
