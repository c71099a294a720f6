"""Coverage-guided fuzzing. It needs the `fuzz` extra.

python -m tests.fuzz.run_fuzzer TARGET CORPUS_DIRECTORY -max_total_time=300
"""

import argparse
import sys
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["runctl"]):
    from tests.fuzz.targets import TARGETS


def main():
    parser = argparse.ArgumentParser(description="Other arguments are passed to libFuzzer.")
    parser.add_argument("target", choices=TARGETS)
    parser.add_argument("corpus_directory", type=Path)
    arguments, fuzzer_arguments = parser.parse_known_args()
    check_input, seeds = TARGETS[arguments.target]
    directory = arguments.corpus_directory
    directory.mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(seeds):
        (directory / f"seed-{index}").write_bytes(seed)
    atheris.Setup([sys.argv[0], str(directory), f"-artifact_prefix={directory}/", *fuzzer_arguments], check_input)
    atheris.Fuzz()


if __name__ == "__main__":
    main()
