"""`run next` takes declared processes through several transitions, each with its own order and timeout."""

import pytest

from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replicas
from tests.support.promises import finish_captures
from tests.support.waiting import wait_until

SCRIPT = """
while read -r line <&3; do
    transition=$(echo "$line" | cut -d '"' -f 4)
    echo "{order} begins $transition" >> {log_path}
    if [ -e {log_path}.slow ]; then sleep {duration_s}; fi
    echo "{order} ends $transition" >> {log_path}
    echo ok >&3
done
"""


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def cluster(shared_cluster):
    finish_captures(shared_cluster)
    shared_cluster.client.scrap_partition()
    return shared_cluster


def start_logged_run(cluster, log_path, durations_s, **settings):
    """Start a run with one process per `order`. Its later transitions take `durations_s[order]`, and are logged."""
    processes = [
        build_shell_process(
            f"{log_path.name}{order}",
            SCRIPT.format(order=order, log_path=log_path, duration_s=duration_s),
            follows_run_state=True,
            order=order,
            **settings,
        )
        for order, duration_s in enumerate(durations_s)
    ]
    declare_processes(cluster, *processes)
    wait_for_replicas(cluster)
    cluster.client.start_run()
    wait_for_replicas(cluster, run_state="running")
    log_path.write_text("")
    log_path.with_suffix(".slow").touch()


def assert_sequential_transitions(log_path, steps):
    expected = [
        f"{order} {edge} {transition}"
        for transition, orders in steps
        for order in orders
        for edge in ("begins", "ends")
    ]
    wait_until(lambda: len(log_path.read_text().splitlines()) >= len(expected), 60)
    assert log_path.read_text().splitlines() == expected


def test_stop_and_start_of_a_rollover_each_have_the_transition_timeout(cluster, tmp_path):
    log_path = tmp_path / "required"
    start_logged_run(cluster, log_path, [4.5, 4.5], required=True, transition_timeout_s=6.5)
    number = cluster.client.next_run().number
    assert_sequential_transitions(log_path, [("stop", "01"), ("start", "10")])
    # The run starts at its tick, so the processes are absent from its first seconds.
    assert [text for text in cluster.client.get_run(number).process_failures if "was absent" not in text] == []


def test_optional_processes_keep_their_order_when_the_run_type_changes(cluster, tmp_path):
    log_path = tmp_path / "optional"
    cluster.apply_config(cluster.read_config() | {"run_types": [{"name": "physics"}, {"name": "pulser"}]})
    start_logged_run(cluster, log_path, [0, 0.5])
    cluster.client.enqueue_run(600, run_type="pulser")
    cluster.client.next_run()
    assert_sequential_transitions(log_path, [("stop", "01"), ("scrap", "01"), ("configure", "10"), ("start", "10")])
