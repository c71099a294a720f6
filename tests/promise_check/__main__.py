"""Records what clients send and receive while nodes fail under load, and checks the record against P1 to P6.

This package imports nothing from runctl. It uses the command, the HTTP API, signals and h5py.
"""

import argparse
import gzip
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import yaml

from tests.promise_check.compound_scenario import COMPOUND_STEPS, OUTAGE_STEPS, CompoundScenario
from tests.promise_check.report import build_report
from tests.promise_check.scenario import ALL_STEPS, LOG_NAME, RECORD_NAME, record_scenario
from tests.promise_check.trigger_scenario import TRIGGER_OVERRIDES, TriggerScenario

STEP_LISTS = {"basic": ALL_STEPS, "compound": COMPOUND_STEPS, "outages": OUTAGE_STEPS}
STEP_LISTS |= {step.__name__: [step] for steps in STEP_LISTS.values() for step in steps}


def build_rate_overrides(profile, factor):
    """Return the overrides that multiply the declared and the simulated raw rates of `profile` by `factor`."""
    command = [sys.executable, "-m", "runctl", "sim", "config", "--profile", profile]
    config = yaml.safe_load(subprocess.check_output(command))
    entry_lists = {f"modules.{module['name']}.frontends": module["frontends"] for module in config["modules"]}
    entry_lists["simulation.traffic_classes"] = config["simulation"]["traffic_classes"]
    return [
        f"{key}.{index}.raw_bytes_per_s={round(factor * entry['raw_bytes_per_s'])}"
        for key, entries in entry_lists.items()
        for index, entry in enumerate(entries)
    ]


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promise_check", description=__doc__)
    parser.add_argument("record_path", type=Path, help="the record, as gzipped JSON; the output goes beside it")
    parser.add_argument("--profile", default="lab")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dump-duration-s", type=float, default=15)
    parser.add_argument("--steps", nargs="+", choices=STEP_LISTS, default=["basic"], help="step lists or single steps")
    parser.add_argument("--raw-rate-factor", type=float, default=1, help="multiplies the profile's raw rates")
    parser.add_argument("--set", action="append", default=[], dest="overrides", help="KEY=VALUE, as for `sim up`")
    parser.add_argument("--triggers", action="store_true", help="declare trigger types, and send triggers throughout")
    parser.add_argument("--check-only", action="store_true", help="check an existing record")
    arguments = parser.parse_args()
    if not arguments.check_only:
        # The cluster would outlive a process that ends without running its `finally` blocks.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with tempfile.TemporaryDirectory(prefix="promise-check-") as directory:
            record_scenario(
                Path(directory),
                arguments.profile,
                arguments.seed,
                arguments.dump_duration_s,
                [step for name in arguments.steps for step in STEP_LISTS[name]],
                build_rate_overrides(arguments.profile, arguments.raw_rate_factor)
                + (TRIGGER_OVERRIDES if arguments.triggers else [])
                + arguments.overrides,
                TriggerScenario if arguments.triggers else CompoundScenario,
            )
            shutil.move(Path(directory, RECORD_NAME), arguments.record_path)
            shutil.move(Path(directory, LOG_NAME), f"{arguments.record_path}.log")
    report = build_report(json.loads(gzip.decompress(arguments.record_path.read_bytes())))
    print(json.dumps(report, indent=2))
    return 0 if report["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
