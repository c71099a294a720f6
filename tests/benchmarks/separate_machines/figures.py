"""The figures of a trial's record. `python -m tests.benchmarks.separate_machines.figures RECORD` adds the breakdown."""

import json
import sys
from pathlib import Path

import msgspec
import numpy as np

from runctl.model.identifiers import Stream
from runctl.model.schedule import Window
from runctl.model.ticks import count_ticks, to_seconds
from runctl.node.spans import SPAN_RECORD, SpanKind
from runctl.readout.trace import SAVE_RECORD, SaveRecord
from runctl.sim.bench.saves import Extremes, Save, SaveMeter
from runctl.sim.bench.usage import measure_coverage
from runctl.sim.frontend.clock import GeneratorClock
from runctl.sim.validation import validate_document
from tests.benchmarks.separate_machines.layout import Layout
from tests.benchmarks.separate_machines.machine import CPU_FIELDS, SAMPLED_KINDS

# From the alert. Under a high load, every writer has a backlog then.
SATURATED_PERIOD_S = (3.0, 13.0)
CAUGHT_UP_AGE_S = 1.0


class Analysis:
    """All times are on the wall clock, which the front-ends' ticks follow."""

    def __init__(self, record: dict) -> None:
        self.record, self.layout = record, Layout(**record["layout"])
        spec, _ = validate_document(record["config"])
        self.rates = {slot.slot: slot.raw_bytes_per_s for slot in spec.slots}
        ticks = {name: int(record["alert"][name]) for name in ("start_tick", "stop_tick", "accepted_tick")}
        self.window = Window(stream=Stream.RAW, **ticks)
        self.alert_time, self.stop_time = to_seconds(self.window.accepted_tick), to_seconds(self.window.stop_tick)
        self.meter = SaveMeter(spec, GeneratorClock(0))
        records = sorted(
            (SaveRecord(time + machine["monotonic_offset_s"], *fields), index)
            for index, machine in enumerate(record["machines"])
            for time, *fields in SAVE_RECORD.iter_unpack(machine["saves"])
        )
        # Each save, with the index of its writer's machine.
        self.saves: list[tuple[Save, int]] = [
            (save, index) for item, index in records for save in self.meter.measure_saves([item], [self.window])
        ]
        survivors = {self.layout.get_server_name(index) for index in self.layout.survivors}
        self.orphans = {slot["slot"] for slot in record["slots_before"] if slot["server"] not in survivors}

    def count_saved_bytes(self, start_time: float, end_time: float, machines: list[int] | range) -> float:
        return sum(
            self.rates[save.slot] * to_seconds(save.tick_count)
            for save, index in self.saves
            if start_time <= save.time < end_time and index in machines
        )

    def measure_counter(self, index: int, name: str, start_time: float, end_time: float) -> float:
        samples = [(item["time"], item[name]) for item in self.record["machines"][index]["samples"] if name in item]
        return float(np.diff(np.interp([start_time, end_time], *np.array(samples).T))[0])

    def read_spans(self, index: int, *kinds: SpanKind) -> np.ndarray:
        machine = self.record["machines"][index]
        rows = np.array(list(SPAN_RECORD.iter_unpack(machine["spans"]))).reshape(-1, 3)
        return rows[np.isin(rows[:, 0], kinds), 1:] + machine["monotonic_offset_s"]

    def measure_usage(self, index: int, start_time: float, end_time: float) -> dict[str, float]:
        """Return percentages: of the machine's CPU time, and of the period with a request of each kind in flight."""
        cpu_s = {name: self.measure_counter(index, name, start_time, end_time) for name in CPU_FIELDS}
        total_s = sum(cpu_s.values())
        daemons_s = {kind: self.measure_counter(index, kind, start_time, end_time) for kind in SAMPLED_KINDS}
        idle_s = cpu_s["idle"] + cpu_s["iowait"]
        other_s = total_s - idle_s - cpu_s["steal"] - sum(daemons_s.values())
        shares_s = daemons_s | {"other": other_s, "steal": cpu_s["steal"], "idle": idle_s}
        return {f"cpu_{name}": 100 * value / total_s for name, value in shares_s.items()} | {
            kind.name.lower(): 100 * measure_coverage(self.read_spans(index, kind), start_time, end_time)
            for kind in SpanKind
        }

    def list_phases(self) -> dict[str, tuple[float, dict[int, float]]]:
        """Return each phase's start time, and its end time for each surviving server that took part."""
        fault_time = self.record["fault_time"]
        saves = [(save, index) for save, index in self.saves if index in self.layout.survivors]
        resumed = {save.slot: (save.time, index) for save, index in reversed(saves) if save.time > fault_time}
        return {
            "first save": (self.alert_time, {index: save.time for save, index in reversed(saves)}),
            "failover": (fault_time, {index: time for time, index in sorted(map(resumed.get, self.orphans))}),
            "look-back": (self.alert_time, {index: save.time for save, index in saves if save.is_lookback}),
            "catch-up": (
                self.alert_time,
                {index: save.time for save, index in saves if save.unsaved_age_s > CAUGHT_UP_AGE_S},
            ),
            "whole dump": (self.alert_time, {index: save.time for save, index in saves}),
        }


def compute_figures(record: dict) -> dict:
    analysis = Analysis(record)
    layout, plain_rate = analysis.layout, sum(record["plain_tcp"])
    start_time, end_time = (analysis.alert_time + offset_s for offset_s in SATURATED_PERIOD_S)
    saturated_rate = analysis.count_saved_bytes(start_time, end_time, layout.servers) / (end_time - start_time)
    period = analysis.alert_time, analysis.stop_time
    saved_bytes = analysis.count_saved_bytes(*period, layout.servers)
    extremes = Extremes().add_saves(save for save, _ in analysis.saves)
    unsaved_ticks = sum(
        count_ticks(analysis.meter.list_unsaved_ranges(slot, analysis.window)) for slot in analysis.rates
    )

    def sum_per_saved_byte(*names: str) -> float:
        return sum(analysis.measure_counter(i, name, *period) for i in layout.servers for name in names) / saved_bytes

    figures = {
        "plain_tcp_mb_per_s": plain_rate / 1e6,
        "plain_tcp_local_mb_per_s": sum(record["plain_tcp_local"]) / 1e6,
        "offered_mb_per_s": sum(analysis.rates.values()) / 1e6,
        "saturated_mb_per_s": saturated_rate / 1e6,
        "lost_slot_s": to_seconds(int(record["dump"]["lost_ticks"])),
        "untraced_slot_s": to_seconds(unsaved_ticks),
        "min_ring_headroom_s": extremes.min_ring_headroom_s,
        "duplicate_percent": 100 * analysis.meter.duplicate_fraction,
        "sent_per_saved_byte": sum_per_saved_byte("sent"),
        "received_per_saved_byte": sum_per_saved_byte("received"),
        "cpu_s_per_gb": 1e9 * sum_per_saved_byte(*SAMPLED_KINDS),
        "fault_s": record["fault_time"] - analysis.alert_time,
        "settle_s": record["settle_time"] - analysis.stop_time,
        "max_stored_gb": max(machine["stored_bytes"] for machine in record["machines"]) / 1e9,
        "healthy_move_count": sum(
            before["server"] != after["server"] and before["slot"] not in analysis.orphans
            for before, after in zip(record["slots_before"], record["slots_after"], strict=True)
        ),
        "is_audit_ok": record["audit"]["ok"] if "audit" in record else None,
    }
    return {name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}


def print_breakdown(record: dict) -> None:
    analysis = Analysis(record)
    survivors = analysis.layout.survivors

    def format_usage(machines: list[int], start_time: float, end_time: float) -> str:
        usages = [analysis.measure_usage(index, start_time, end_time) for index in machines]
        return " ".join(f"{name}={np.mean([usage[name] for usage in usages]):.0f}%" for name in usages[0])

    for name, (start_time, end_times) in analysis.list_phases().items():
        half, most, last = np.percentile(list(end_times.values()), [50, 90, 100], method="inverted_cdf") - start_time
        print(f"{name}: n={len(end_times)} half={half:.2f} 90%={most:.2f} last={last:.2f} s", end=" ")
        print(
            f"on machine {max(end_times, key=end_times.get)};", format_usage(survivors, start_time, start_time + most)
        )
    for kind in SpanKind:
        durations_s = np.diff(np.concatenate([analysis.read_spans(index, kind) for index in survivors]))
        print("{}: median {:.0f} ms, p99 {:.0f} ms".format(kind.name, *np.percentile(1000 * durations_s, [50, 99])))
    period = analysis.alert_time, analysis.stop_time
    for index in survivors:
        rates = {name: record[name][index] for name in ("plain_tcp", "plain_tcp_local")}
        totals = {name: analysis.measure_counter(index, name, *period) for name in ("sent", "received")}
        totals["saved"] = analysis.count_saved_bytes(*period, [index])
        totals["stored"] = record["machines"][index]["stored_bytes"]
        rates |= {name: total / (period[1] - period[0]) for name, total in totals.items()}
        headroom_s = Extremes().add_saves(save for save, i in analysis.saves if i == index).min_ring_headroom_s
        print(f"machine {index}: MB/s", *(f"{name}={rate / 1e6:.0f}" for name, rate in rates.items()), end="; ")
        print(f"headroom={headroom_s:.1f} s;", format_usage([index], *period))


if __name__ == "__main__":
    trial_record = msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes())
    print(json.dumps(compute_figures(trial_record)))
    print_breakdown(trial_record)
