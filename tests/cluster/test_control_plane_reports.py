"""What an operator is told during and after a fault of the control plane itself."""

import contextlib
import time

import pytest

from runctl.api.errors import UnavailableError
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_ticks
from tests.support.progress import wait_for_capture
from tests.support.waiting import wait_until


class ReplyRecorder:
    """Starts a run, and records every answer that contradicts what was saved by then."""

    def __init__(self, cluster):
        self._client = cluster.client
        self._client.start_run()
        wait_for_capture(cluster, 12)
        self._saved_tick = min(slot.saved_tick for slot in self._client.list_slots())
        self._old_events = self._client.list_events()
        self.down_servers, self.headrooms_s, self.reverted_gaps = set(), [], []

    def poll_cluster(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                self.headrooms_s.append(self._client.get_status().min_ring_headroom_s)
                pending = [gap for gap in self._client.list_gaps(run_number=1) if gap.reason == "pending"]
                self.reverted_gaps += [gap for gap in pending if gap.start_tick < self._saved_tick - to_ticks(1)]
                self.down_servers |= {server.name for server in self._client.list_servers() if server.state == "down"}
            time.sleep(0.1)

    def list_new_events(self):
        return [event for event in self._client.list_events() if event not in self._old_events]


def wait_until_known(cluster):
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.client.list_runs()[0].pending_ticks is not None)
    wait_until(lambda: (cluster.client.get_status().min_ring_headroom_s or 0) > 5)


def starve_controllers(cluster):
    targets = [f"process/{node.name}" for node in cluster.spec.list_nodes(NodeKind.CONTROLLER)]
    cluster.inject_fault("slow-cpu", *targets, cpu_percent=1)


def cut_off_controllers(cluster):
    cluster.inject_fault("network-partition", "all", peers=["role/controller"])


@pytest.mark.parametrize("inject_fault", [starve_controllers, cut_off_controllers])
def test_fault_of_the_controllers_is_not_attributed_to_servers_or_data(start_cluster, inject_fault):
    cluster = start_cluster("small")
    recorder = ReplyRecorder(cluster)
    inject_fault(cluster)
    recorder.poll_cluster(15)
    cluster.restore("all")
    recorder.poll_cluster(5)
    wait_until_known(cluster)

    assert (recorder.down_servers, recorder.reverted_gaps) == (set(), [])
    assert [headroom_s for headroom_s in recorder.headrooms_s if headroom_s is not None and headroom_s <= 0] == []
    events = recorder.list_new_events()
    assert [event for event in events if event.kind == "processes_placed" or "rack_down" in event.message] == []


def test_blackout_leaves_a_record_and_shows_no_overrun(start_cluster):
    cluster = start_cluster("small")
    recorder = ReplyRecorder(cluster)
    fault_time = cluster.inject_fault("power-loss", "all")
    time.sleep(4)
    cluster.restore("all")
    while not any(headroom_s is not None for headroom_s in recorder.headrooms_s):
        assert time.monotonic() < fault_time + 60
        recorder.poll_cluster(1)

    assert recorder.reverted_gaps == []
    # The run is 12 s older than the blackout. A headroom that counts from its start would be below this.
    min_headroom_s = cluster.spec.ring_depth_s - (time.monotonic() - fault_time) - 1
    assert all(headroom_s is None or headroom_s > min_headroom_s for headroom_s in recorder.headrooms_s)
    wait_until_known(cluster)
    outage = wait_until(lambda: [event for event in recorder.list_new_events() if event.kind == "control_plane_outage"])
    assert "control_plane_outage" in [alarm.key for alarm in cluster.client.list_alarm_history()], outage
