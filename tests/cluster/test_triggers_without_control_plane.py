import contextlib
import os
import signal

from runctl.api.errors import OutcomeUnknownError
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until


def test_api_servers_that_restart_without_a_control_plane_accept_triggers(start_cluster):
    cluster = start_cluster(overrides={"trigger_types": [{"name": "beam", "before_s": 0.001, "after_s": 0.002}]})
    client = cluster.client
    client.start_run()
    wait_for_capture(cluster, 1.0)
    processes = cluster.list_processes()
    targets = [f"process/{process.name}" for process in processes if process.kind in ("etcd", "controller")]
    cluster.inject_fault("pause", *targets)
    for process in processes:
        if process.kind == "api":
            os.kill(process.pid, signal.SIGKILL)

    def try_trigger():
        with contextlib.suppress(OutcomeUnknownError):
            result = client.send_trigger("beam")
            return result.disposition.has_record and not result.unconfirmed_slots and result

    result = wait_until(try_trigger, timeout_s=60)
    cluster.restore(*targets)

    def list_record_states():
        return [record.state for record in client.list_triggers(1) if record.id == result.id]

    wait_until(lambda: list_record_states() == ["complete"], timeout_s=60)
    wait_until(lambda: (statistics := client.get_status().partitions[0].triggers) and statistics.complete_count)
