"""Declaring processes in a simulated cluster, and observing them."""

import psutil

from runctl.sim.processes import is_process_alive
from tests.support.waiting import wait_until

FOLLOWER_COMMAND = ["python3", "-m", "runctl.sdk.follower"]


def build_follower(name, **settings):
    return {"name": name, "command": FOLLOWER_COMMAND, "follows_run_state": True, **settings}


def build_shell_process(name, script, **settings):
    return {"name": name, "command": ["sh", "-c", script], **settings}


def build_shell_follower(name, transition, action, **settings):
    """Return a follower that runs the shell code `action` instead of confirming `transition`."""
    script = f"""while read -r line <&3; do case $line in *'"{transition}"'*) {action};; *) echo ok >&3;; esac; done"""
    return build_shell_process(name, script, follows_run_state=True, **settings)


def declare_processes(cluster, *processes):
    cluster.apply_config(cluster.read_config() | {"processes": list(processes)})


def list_replicas(cluster):
    return {process.name: process for process in cluster.client.list_processes() if process.kind == "declared"}


def wait_for_replicas(cluster, **expected_fields):
    """Wait until exactly the declared replicas are running, each with `expected_fields`, and return them by name."""
    names = {f"{process.name}-{index}" for process in cluster.spec.processes for index in range(process.replicas)}
    expected_items = {"state": "running", **expected_fields}.items()
    replicas = {}

    def are_replicas_running():
        replicas.clear()
        replicas.update(list_replicas(cluster))
        return replicas.keys() == names and all(expected_items <= dict(item).items() for item in replicas.values())

    wait_until(are_replicas_running, description=("running replicas", expected_fields, replicas))
    return replicas


def wait_for_replica(cluster, name, condition, timeout_s=30):
    def find_replica():
        replica = list_replicas(cluster).get(name)
        return replica if replica and condition(replica) else None

    return wait_until(find_replica, timeout_s)


def wait_for_output(cluster, name, expected_text):
    wait_until(lambda: expected_text in cluster.client.read_process_output(name).text)


def read_transitions(cluster, name):
    """Return the (monotonic time, description) of each transition that runctl.sdk.follower has printed."""
    lines = cluster.client.read_process_output(name).text.splitlines()
    fields = [line.removeprefix("monotonic_s=").split(maxsplit=1) for line in lines if line.startswith("monotonic_s=")]
    return [(float(time_s), description) for time_s, description in fields]


def list_titled_pids(title, ancestor_pid):
    descendants = psutil.Process(ancestor_pid).children(recursive=True)
    return [
        process.pid
        for process in psutil.process_iter(["cmdline"])
        if process in descendants
        and " ".join(process.info["cmdline"] or ()).strip() == title
        and is_process_alive(process.pid)
    ]
