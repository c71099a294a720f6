"""A temporary cluster whose acknowledgements are traced. The benchmarks and the demo are scripts on it."""

import secrets
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import starmap
from pathlib import Path

from msgspec.structs import replace

from runctl.api.errors import ApiError, BadInputError, UnavailableError
from runctl.api.schemas.slots import SlotInfo
from runctl.model.identifiers import TRIGGER_STREAMS, Stream
from runctl.model.schedule import Window
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import subtract_ranges
from runctl.node.spans import SPAN_DIRECTORY_VARIABLE
from runctl.readout.trace import TRACE_DIRECTORY_VARIABLE
from runctl.sim.audit.report import AuditError
from runctl.sim.bench.saves import Save, SaveMeter, TraceReader
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.diagnostics import save_evidence
from runctl.sim.documents import Document
from runctl.sim.errors import SimulationError
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import read_ledgers
from runctl.sim.layout import ClusterLayout
from runctl.sim.validation import validate_document

POLL_INTERVAL_S = 0.1
WAIT_TIMEOUT_S = 90.0
# Leases are reviewed a second after the boot, and status needs another second to show the result.
TOLERANCE_TIMEOUT_S = 5.0
# For etcd's preallocated logs, the storage nodes' reserve files and process output.
BASE_DISK_BYTES = 10**9


def wait_until(condition: Callable[[], object], goal: str, timeout_s: float = WAIT_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    cause = ""
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except UnavailableError as error:
            cause = f"; the last error was: {error}"
        time.sleep(POLL_INTERVAL_S)
    raise SimulationError(f"timed out after {timeout_s:.0f} s waiting until {goal}{cause}")


def check_free_space(directory: Path, spec: ClusterSpec, run_duration_s: float, is_archive_awaited: bool) -> None:
    """Require space for a run and a dump in storage and in the archive, and for the storage nodes' dump reserve."""
    dump_bytes = sum(slot.dump_bytes_per_s for slot in spec.slots) * (spec.dump.pretrigger_s + spec.dump.duration_s)
    run_bytes = sum(slot.reduced_bytes_per_s for slot in spec.slots) * run_duration_s
    required_bytes = BASE_DISK_BYTES + spec.replica_count * (
        2 * run_bytes + (3 if is_archive_awaited else 1.2) * dump_bytes
    )
    free_bytes = shutil.disk_usage(directory).free
    if free_bytes < required_bytes:
        raise SimulationError(
            f"{directory} has {free_bytes / 1e9:.1f} GB free, but {required_bytes / 1e9:.1f} GB are required; "
            "free some space, or choose another --directory or a smaller --profile"
        )


class Experiment:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self.cluster = cluster
        self.client = cluster.client
        self.spec = cluster.spec
        self.clock = open_clock(cluster.frontends_directory)
        # This also fills the simulator's process table, whose first scan would otherwise delay a fault.
        self.os_process_count = len(cluster.list_processes())
        # If set, the cluster outlives `start_experiment`.
        self.is_kept = False
        self._traces = TraceReader(cluster.layout.logs_directory)
        self.meter = SaveMeter(self.spec, self.clock)
        self._run_windows: dict[int, Window] = {}
        self._dump_windows: dict[int, Window] = {}

    def wait_for_two_rack_tolerance(self) -> bool:
        """Return whether status comes to say that the new cluster would survive the loss of any two racks."""
        deadline = time.monotonic() + TOLERANCE_TIMEOUT_S
        while self.client.get_status().tolerated_rack_loss_count != 2:
            if time.monotonic() > deadline:
                return False
            time.sleep(POLL_INTERVAL_S)
        return True

    def start_run(self) -> int:
        run = self.client.start_run()
        window = Window(stream=Stream.REDUCED, start_tick=run.start_tick, accepted_tick=run.start_tick)
        self._run_windows[run.number] = window
        return run.number

    def stop_run(self) -> Window:
        run = self.client.stop_run()
        if run.stop_tick is None:
            raise SimulationError(f"run {run.number} has no stop_tick after `run stop` returned")
        self._run_windows[run.number] = replace(self._run_windows[run.number], stop_tick=run.stop_tick)
        return self._run_windows[run.number]

    def start_dump(self) -> Window:
        dump = self.client.send_alert()

        def is_recorded() -> bool:
            """A dump starts even if etcd is slow to record it. Repeating its alert then returns the number."""
            nonlocal dump
            if dump.number is None:
                dump = self.client.send_alert(dump.alert_id)
            return dump.number is not None

        wait_until(is_recorded, "etcd records the dump")
        if dump.number is None or dump.start_tick is None or dump.stop_tick is None or dump.accepted_tick is None:
            raise SimulationError(f"the alert did not start a recorded dump: {dump}")
        self._dump_windows[dump.number] = Window(
            stream=Stream.RAW, start_tick=dump.start_tick, stop_tick=dump.stop_tick, accepted_tick=dump.accepted_tick
        )
        return self._dump_windows[dump.number]

    def list_dump_windows(self) -> list[Window]:
        return list(self._dump_windows.values())

    def wait_for_dump(self) -> str:
        """Return the final state of the latest dump."""
        number = max(self._dump_windows)
        self.sleep_until(self._dump_windows[number].stop_tick)
        wait_until(lambda: self.client.get_dump(number).state != "capturing", f"dump {number} ends")
        return str(self.client.get_dump(number).state)

    def measure_settle_time(self) -> float:
        """Wait until the latest dump is settled, and return the time since its end."""
        number = max(self._dump_windows)
        stop_tick = self._dump_windows[number].stop_tick
        self.sleep_until(stop_tick)
        wait_until(lambda: self.client.get_dump_record(number).is_settled, f"dump {number} is settled")
        return time.monotonic() - self.clock.to_monotonic_time(stop_tick)

    def sleep_until(self, tick: int) -> None:
        time.sleep(max(0.0, self.clock.to_monotonic_time(tick) - time.monotonic()))

    def get_slots(self) -> dict[int, SlotInfo]:
        return {slot.slot: slot for slot in self.client.list_slots()}

    def count_saved_bytes(self, window: Window) -> int:
        """Return the payload of `window` in the saves that have been read, without duplicates."""
        byte_count = 0
        for ledger in read_ledgers(self.cluster.frontends_directory):
            for traffic in (traffic for traffic in ledger.plan.streams if traffic.stream is window.stream):
                unsaved = self.meter.list_unsaved_ranges(traffic.slot, window)
                saved = subtract_ranges([(window.start_tick, window.stop_tick)], unsaved)
                byte_count += sum(starmap(StreamGenerator(traffic).count_payload_bytes, saved))
        return byte_count

    def read_new_saves(self) -> Iterator[Save]:
        windows = [*self._run_windows.values(), *self._dump_windows.values()]
        if self.spec.trigger_types:
            windows += [replace(run, stream=stream) for run in self._run_windows.values() for stream in TRIGGER_STREAMS]
        return self.meter.measure_saves(self._traces.read_new_records(), windows)

    def read_remaining_saves(self) -> list[Save]:
        """Wait until every run and dump is settled. A writer traces a save before it reports it, so none is omitted."""
        client = self.client
        wait_until(
            lambda: (
                all(client.get_run_record(number).is_settled for number in self._run_windows)
                and all(client.get_dump_record(number).is_settled for number in self._dump_windows)
            ),
            "every tick is saved or recorded as lost",
        )
        return list(self.read_new_saves())


@contextmanager
def start_experiment(
    config: Document,
    parent_directory: Path,
    *,
    run_duration_s: float = 10.0,
    intercept_disk_calls: bool = True,
    is_archive_awaited: bool = True,
    traces_spans: bool = False,
    report_progress: Callable[[str], None] = lambda _: None,
) -> Iterator[Experiment]:
    """Boot a cluster in a new subdirectory of `parent_directory`, and delete it afterwards. A failure leaves a log."""
    spec, traffic_settings = validate_document(config)
    if not traffic_settings.checksum_disks:
        check_free_space(parent_directory, spec, run_duration_s, is_archive_awaited)
    layout = ClusterLayout(parent_directory / f"runctl-{secrets.token_hex(6)}")
    variables = [TRACE_DIRECTORY_VARIABLE, *([SPAN_DIRECTORY_VARIABLE] if traces_spans else [])]
    cluster = SimulatedCluster.start(
        layout.directory,
        config,
        environment=dict.fromkeys(variables, str(layout.logs_directory)),
        intercept_disk_calls=intercept_disk_calls,
        report_progress=report_progress,
    )
    is_kept = False
    try:
        experiment = Experiment(cluster)
        yield experiment
        is_kept = experiment.is_kept
    except BadInputError:
        raise
    except (SimulationError, AuditError, ApiError) as error:
        raise SimulationError(f"{error}. The logs are in {save_evidence(cluster)}") from error
    finally:
        if is_kept:
            cluster.detach()
        else:
            cluster.stop()
