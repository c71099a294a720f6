"""Runs the `runctl` command as a user would."""

import json
import os
import subprocess
import sys

from tests.support.waiting import wait_until


def run_cli(cluster, *arguments, expected_code=0, timeout_s=120):
    """Return the CompletedProcess. `cluster` may be None, and an `expected_code` of None accepts any exit code."""
    environment = os.environ | {"RUNCTL_CONFIG": str(cluster.client_config_path) if cluster else ""}
    command = [sys.executable, "-m", "runctl", *map(str, arguments)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_s)
    assert expected_code in (None, result.returncode), f"{arguments}: {result.stdout}{result.stderr}"
    assert "Traceback" not in result.stderr
    return result


def run_cli_json(cluster, *arguments, **options):
    result = run_cli(cluster, *arguments, "--json", **options)
    assert result.stdout, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def wait_for_remedy_command(cluster, key):
    """Return the arguments of the first command in the remedy of the condition `key`."""
    remedies = wait_until(lambda: [item.remedy for item in cluster.client.get_status().conditions if item.key == key])
    return remedies[0].split("`")[1].split()[1:]
