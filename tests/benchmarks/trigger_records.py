"""Times listing, export and analysis of trigger records: `python -m tests.benchmarks.trigger_records [CASE...]`.

A run of 25 triggers a second is written as archive files. A real API server reads them from a scripted archiver, which
shares its thread. Commands run as processes, so their times include the interpreter's start. Every answer is checked.
"""

import argparse
import json
import multiprocessing
import random
import re
import statistics
import tempfile
import time
import warnings
from functools import partial
from pathlib import Path
from typing import NamedTuple

from runctl.analysis import open_files
from runctl.api.errors import UnavailableError
from runctl.client.settings import write_client_settings
from runctl.model.health import format_slots
from tests.support.api_server import CONFIG_TEXT, ApiHarness
from tests.support.cli import run_cli_json
from tests.support.memory_store import MemoryStore
from tests.support.trigger_logs import (
    ScriptedTriggerArchive,
    TriggerLogs,
    build_decision,
    build_run,
    list_raw_fragments,
)

RATE_HZ, RECORDS_PER_FILE = 25, 1500
REPEAT_COUNT = 5


class Case(NamedTuple):
    record_count: int
    slot_count: int
    recorder_count: int
    slots_per_record: int
    # A record has four fragments on each of its slots.
    fragment_bytes: int

    def build_decision(self, number):
        slots = random.Random(number).sample(range(self.slot_count), self.slots_per_record)
        return build_decision((number - 1) / RATE_HZ, format_slots(slots), f"id-{number}")

    def list_slots(self):
        return range(self.slot_count), range(self.recorder_count)


CASES = {
    "small": Case(1000, 16, 3, 2, 32),
    "million": Case(1_000_000, 16, 3, 2, 32),
    "600-slots": Case(15_000, 600, 12, 10, 152),
    "5-megabyte-cuts": Case(100, 4, 3, 4, 1_250_000),
}


def write_files(case, directory, index):
    logs = TriggerLogs(*case.list_slots())
    for number in range(
        max(1, index * RECORDS_PER_FILE - 2), min(case.record_count, (index + 1) * RECORDS_PER_FILE) + 1
    ):
        recorder_slots = number % case.recorder_count, (number + 1) % case.recorder_count
        logs.append_trigger(
            case.build_decision(number), recorder_slots=recorder_slots, payload_bytes=case.fragment_bytes
        )
    logs.write_files(directory, [index])


def run_case(name, case, directory, step_pattern):
    def measure_step(step, function, repeat_count=1):
        if not re.search(step_pattern, step):
            return
        times_s = []
        for _ in range(repeat_count):
            start_time = time.monotonic()
            function()
            times_s.append(time.monotonic() - start_time)
        print(
            f"{name}: {step}: {statistics.median(times_s):.3f} s" + f" (worst {max(times_s):.3f})" * (repeat_count > 1),
            flush=True,
        )

    def choose_number():
        return random.randint(1, case.record_count)

    def check_record(record, number):
        decision = case.build_decision(number)
        assert (record.id, record.state) == (decision.id, "complete")
        for slot in decision.slot_ids:
            expected = list_raw_fragments(decision, slot, case.fragment_bytes)
            assert record.join_payloads(slot).tobytes() == b"".join(part.payload for part in expected)

    def build_index():
        while True:
            try:
                assert api.client.get_trigger_totals(1).record_count == case.record_count
                return
            except UnavailableError:
                continue

    def start_server():
        write_client_settings(api.client_config_path, api.create_client(endpoints=[api.start_server("other")]).settings)

    def list_record(key):
        number = choose_number()
        options = ("--triggers", number) if key == "number" else ("--id", f"id-{number}")
        [row] = run_cli_json(api, "get", "triggers", "--run", 1, *options, timeout_s=900)
        assert (row["number"], row["id"]) == (number, f"id-{number}")

    def export_record():
        with tempfile.TemporaryDirectory(dir=directory) as output:
            number = choose_number()
            run_cli_json(api, "export", "--run", 1, "--triggers", number, "--output", output)
            with open_files(output) as files:
                assert files.find_record(number=number).id == f"id-{number}"

    def list_all():
        assert len(run_cli_json(api, "get", "triggers", "--run", 1, timeout_s=900)) == case.record_count

    def export_all():
        report = run_cli_json(
            api, "export", "--run", 1, "--triggers", "all", "--output", directory / "export", timeout_s=900
        )
        assert (report["record_count"], report["incomplete_count"]) == (case.record_count, 0)

    def find_record(path):
        with open_files(path) as files:
            check_record(files.find_record(f"id-{(number := choose_number())}"), number)

    def iterate_records(path):
        with open_files(path) as files:
            assert sum(record.state == "complete" for record in files.iterate_records()) == case.record_count

    with multiprocessing.get_context("spawn").Pool(8) as pool:
        pool.map(partial(write_files, case, directory / "archive"), range(case.record_count // RECORDS_PER_FILE + 2))
    print(f"{name}: {json.dumps(case)}, {len(list((directory / 'archive').iterdir()))} archive files")
    api = ApiHarness(directory, MemoryStore())
    try:
        api.client.apply_config(CONFIG_TEXT)
        ScriptedTriggerArchive(api, directory / "archive", build_run(case.record_count / RATE_HZ, *case.list_slots()))
        measure_step("build the index", build_index)
        start_server()
        measure_step("get one by number, new server", partial(list_record, "number"))
        measure_step("get one by number", partial(list_record, "number"), REPEAT_COUNT)
        measure_step("get one by ID", partial(list_record, "id"), REPEAT_COUNT)
        measure_step("export one", export_record, REPEAT_COUNT)
        measure_step("get all", list_all)
        measure_step("export all", export_all)
    finally:
        api.close()
    for form in ("export", "archive"):
        measure_step(f"open {form} and find an ID", partial(find_record, directory / form), REPEAT_COUNT)
        measure_step(f"iterate {form}", partial(iterate_records, directory / form))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)}; the default is all")
    parser.add_argument("--records", type=int, help="replaces each case's record count")
    parser.add_argument("--steps", default="", help="a regular expression; steps on an export need `export all`")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="needs 5 GB of space")
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    for name in arguments.cases or CASES:
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            case = CASES[name]._replace(record_count=arguments.records or CASES[name].record_count)
            run_case(name, case, Path(directory), arguments.steps)


if __name__ == "__main__":
    main()
