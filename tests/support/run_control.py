"""A control record that scenarios change through the pure transitions. Times are seconds of detector time."""

from runctl.model.control import ControlRecord, RunSettings
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import ClusterSpec, PartitionSpec, SlotSpec
from runctl.model.ticks import MAX_TICK, to_seconds, to_ticks
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.coverage import compute_coverage
from runctl.runs.dumps import build_alert, record_alert
from runctl.runs.tables import CONTROL, DUMPS, RUNS


def build_slot(slot, module, **fields):
    return SlotSpec(slot=slot, module=module, frontend=Address("frontend.invalid", 7300), **fields)


SPEC = ClusterSpec(
    name="test",
    slots=(
        build_slot(0, "m1"),
        build_slot(1, "m1"),
        build_slot(2, "m2"),
        build_slot(3, "m2", streams=(Stream.REDUCED,)),
    ),
    partitions=(PartitionSpec("a", ("m1",)), PartitionSpec("b", ("m2",))),
)


def convert_to_seconds(start_tick, end_tick):
    return to_seconds(start_tick), None if end_tick == MAX_TICK else to_seconds(end_tick)


class ControlScenario:
    def __init__(self):
        self.spec = SPEC
        self.values = {}

    @property
    def control(self):
        return CONTROL.decode(self.values[CONTROL.prefix]) if self.values else ControlRecord()

    def get_run(self, number):
        return RUNS.decode(self.values[RUNS.build_key(number)])

    def get_dump(self, number):
        return DUMPS.decode(self.values[DUMPS.build_key(number)])

    def apply_transition(self, time_s, transition, *arguments, actor="operator"):
        change = ControlChange(self.control, self.spec, to_ticks(time_s), actor)
        result = transition(change, *arguments)
        self.values |= change.build_transaction(0).puts
        return result

    def start_run(self, time_s, partition="a", **settings):
        self.apply_transition(time_s, transitions.configure_partition, partition)
        self.apply_transition(time_s, transitions.finish_configuring, partition, [])
        return self.apply_transition(time_s, transitions.start_run, partition, RunSettings(**settings), [])

    def finish_run(self, time_s, partition="a"):
        number = self.apply_transition(time_s, transitions.stop_run, partition, None)
        self.apply_transition(time_s, transitions.close_run, number, True)

    def advance_time(self, time_s, conditions=()):
        for partition in self.spec.partitions:
            self.apply_transition(
                time_s, transitions.apply_due_transitions, partition.name, lambda: conditions, actor="controller"
            )

    def send_alert(self, time_s, trigger_s=None, is_drill=False):
        trigger_tick = None if trigger_s is None else to_ticks(trigger_s)
        alert = build_alert(self.spec, f"alert-{time_s}", "source", trigger_tick, to_ticks(time_s), is_drill)
        return self.get_dump(self.apply_transition(time_s, record_alert, alert))


def describe_coverage(record, slot):
    """Return (start_s, end_s, "requested" or a gap reason) in time order."""
    coverage, *_ = compute_coverage(record, slot).values()
    ranges = [(*convert_to_seconds(*item), "requested") for item in coverage.requested]
    ranges += [(*convert_to_seconds(gap.start_tick, gap.end_tick), gap.reason) for gap in coverage.intended_gaps]
    return sorted(ranges)
