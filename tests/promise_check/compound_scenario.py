"""Partial failures, faulty front-ends and control plane outages in combination, and failures that exceed the design."""

import time

from tests.promise_check.record import PRETRIGGER_S
from tests.promise_check.scenario import LONG_FAULT_S, SHORT_FAULT_S, Scenario

# Longer than the ring and the two rings that a writer queues.
QUEUE_OVERFLOW_S = 35.0


class CompoundScenario(Scenario):
    def throttle_owner_without_control_plane(self):
        self._fail_without_control_plane("slow-cpu", f"server/{self._choose_slot()['server']}", "--cpu-percent=2")

    def cut_rack_inbound_without_control_plane(self):
        self._fail_without_control_plane("network-partition", self._choose_owner_rack(), "--direction=inbound")

    def cut_rack_outbound_without_control_plane(self):
        self._fail_without_control_plane("network-partition", self._choose_owner_rack(), "--direction=outbound")

    def cut_owner_from_storage_without_control_plane(self):
        target = f"server/{self._choose_slot()['server']}"
        self._fail_without_control_plane("network-partition", target, "--peer=role/storage")

    def drop_rack_packets_without_control_plane(self):
        self._fail_without_control_plane("packet-loss", self._choose_owner_rack(), "--loss-percent=20")

    def slow_down_disk_without_control_plane(self):
        self._fail_without_control_plane("slow-disk", self._list_replicas(self._choose_slot())[0], "--delay-s=8")

    def cut_owner_from_frontend_with_starved_control_plane(self):
        slot, targets = self._choose_slot(), self._list_processes("controller", "etcd")
        with (
            self._inject_fault("slow-cpu", *targets, options=["--cpu-percent=2"], hides_progress=True),
            self._inject_fault("failing-disk", self._list_replicas(slot)[0], hides_progress=True),
            self._inject_fault(
                "network-partition", f"server/{slot['server']}", options=["--peer=role/frontend"], hides_progress=True
            ),
        ):
            self._send_new_alert()
            time.sleep(LONG_FAULT_S)
        # A disk whose sync has failed stays out of service until its process restarts.
        self._run_command("sim", "fault", "kill", self._list_replicas(slot)[0])

    def pause_all_writers(self):
        with self._inject_fault("pause", *self._list_writers(self._choose_slot()), duration_s=LONG_FAULT_S):
            self._send_new_alert()

    def cut_owner_from_standby_and_controllers(self):
        """Both writers save the same ticks, and then the standby, whose reports alone were received, loses power."""
        slot = self._choose_slot()
        standby = f"server/{slot['standby_server']}"
        options = [f"--peer={standby}", "--peer=role/controller"]
        with self._inject_fault("network-partition", f"server/{slot['server']}", options=options):
            self._send_new_alert()
            time.sleep(SHORT_FAULT_S)
            with self._inject_fault("power-loss", standby, duration_s=LONG_FAULT_S):
                pass

    def roll_back_replica_and_kill_leaders(self):
        replica = self._list_replicas(self._choose_slot())[0]
        self._run_command("sim", "fault", "snapshot-disk", replica)
        self._send_new_alert()
        time.sleep(SHORT_FAULT_S)
        pids = self._list_owner_and_leader_pids()
        with self._inject_fault("rollback-disk", replica):
            self._kill_owner_and_leaders(pids)

    def step_wall_clocks_without_surface_link(self):
        pids = self._list_owner_and_leader_pids()
        with (
            self._inject_fault("network-partition", "site/surface"),
            self._inject_fault("clock-step", "all", options=["--offset-s=-3600"]),
        ):
            self._kill_owner_and_leaders(pids)
            self._send_new_alert()

    def kill_leaders_while_frontend_is_faulty(self):
        """Each fault ends within the look-back's headroom. The restarted processes have seen no valid reply."""
        for kind, option in [
            ("frontend-clock", "--offset-s=3600"),
            ("frontend-clock", "--offset-s=-30"),
            ("frontend-clock", "--rate=0"),
            ("frontend-corrupt", "--corruption=chunk-checksum"),
            ("frontend-corrupt", "--corruption=reply-type"),
        ]:
            self.wait_until_healthy()
            pids, target = self._list_owner_and_leader_pids(), f"module/{self._choose_slot()['module']}"
            with self._inject_fault(kind, target, options=[option, "--duration=5s"], duration_s=5):
                self._kill_owner_and_leaders(pids)
                time.sleep(SHORT_FAULT_S)
                self._send_new_alert()

    def pause_run_without_controllers(self):
        """The writers learn of the pause only after they have saved its ticks."""
        self._stop_races()
        with self._inject_fault("pause", *self._list_processes("controller"), hides_progress=True):
            self._client.send_run_command("pause")
            time.sleep(SHORT_FAULT_S)
        time.sleep(1)
        self._client.send_run_command("resume")

    def kill_all_writers_without_control_plane(self):
        """Their successors resume the leases, so nothing is lost."""
        writers = self._list_writers(self._choose_slot())
        with self._pause_control_plane(), self._inject_fault("kill", *writers, hides_progress=True):
            self._send_new_alert()
            time.sleep(LONG_FAULT_S)

    def pause_all_writers_without_control_plane(self):
        self._stop_races()
        writers = self._list_writers(slot := self._choose_slot())
        fields = expect_loss("ring_overrun") | {"lost_lookback_s": PRETRIGGER_S, "slot_without_writers": slot["slot"]}
        with self._pause_control_plane(), self._inject_fault("pause", *writers, **fields):
            self._send_new_alert()
            time.sleep(LONG_FAULT_S)

    def kill_two_replicas_without_control_plane(self):
        """The nodeset has another copyset, so nothing is lost."""
        replicas = self._list_replicas(self._choose_slot())[:2]
        with self._pause_control_plane(), self._inject_fault("kill", *replicas, hides_progress=True):
            time.sleep(QUEUE_OVERFLOW_S)

    def restart_storage_without_control_plane(self):
        """The nodes outside one rack return with new boot IDs, which no nodeset lists."""
        self._stop_races()
        targets = self._list_storage_outside_one_rack()
        with self._pause_control_plane(), self._inject_fault("kill", *targets, **expect_loss("ring_overrun")):
            time.sleep(QUEUE_OVERFLOW_S)

    def pause_two_replicas(self):
        with self._inject_fault("pause", *self._list_replicas(self._choose_slot())[:2], duration_s=LONG_FAULT_S):
            self._send_new_alert()

    def pause_storage_outside_one_rack(self):
        self._stop_races()
        targets = self._list_storage_outside_one_rack()
        with self._inject_fault("pause", *targets, duration_s=QUEUE_OVERFLOW_S, **expect_loss("ring_overrun")):
            pass

    def fill_all_storage(self):
        """This must be the first step, because deleting archived data would free space."""
        self._stop_races()
        targets = self._list_processes("storage")
        # Otherwise archiving frees space.
        with (
            self._inject_fault("network-partition", "site/surface", hides_progress=True),
            self._inject_fault("full-disk", *targets, **expect_loss("storage_full")),
        ):
            time.sleep(QUEUE_OVERFLOW_S)

    def stop_frontend_and_kill_leaders(self):
        self._stop_races()
        pids, target = self._list_owner_and_leader_pids(), f"module/{self._choose_slot()['module']}"
        with self._inject_fault("frontend-down", target, duration_s=LONG_FAULT_S, **expect_loss("frontend_down")):
            self._kill_owner_and_leaders(pids, hides_progress=True)

    def _fail_without_control_plane(self, kind, target, option):
        """The writers are killed before the fault ends, so ticks that only their queues held become a loss."""
        writers = self._list_processes("readout")
        with self._pause_control_plane():
            self._run_command("sim", "fault", kind, target, option)
            self._record_fault(f"{kind} {target} {option} without a control plane", hides_progress=True)
            self._send_new_alert()
            time.sleep(LONG_FAULT_S)
            self._record_fault("SIGKILL of every writer", request_time=time.monotonic(), is_tolerated=False)
            self._run_command("sim", "fault", "kill", *writers)
            self._run_command("sim", "restore", target)

    def _send_new_alert(self):
        self._send_alert(f"fault-{len(self._record['faults'])}")

    def _choose_owner_rack(self):
        return f"rack/{self._find_rack(self._choose_slot()['server'])}"

    def _list_writers(self, slot):
        prefixes = tuple(f"process/readout-{slot[key]}-" for key in ("server", "standby_server", "auxiliary_server"))
        return [target for target in self._list_processes("readout") if target.startswith(prefixes)]

    def _list_storage_outside_one_rack(self):
        nodes = [process for process in self._run_command("sim", "processes") if process["kind"] == "storage"]
        return [f"process/{node['name']}" for node in nodes if node["rack"] != nodes[0]["rack"]]

    def _list_replicas(self, slot):
        return [f"process/storage-{server}" for server in slot["storage_servers"]]


def expect_loss(reason):
    return {"is_tolerated": False, "expected_reason": reason}


COMPOUND_STEPS = (
    CompoundScenario.throttle_owner_without_control_plane,
    CompoundScenario.cut_rack_inbound_without_control_plane,
    CompoundScenario.cut_rack_outbound_without_control_plane,
    CompoundScenario.cut_owner_from_storage_without_control_plane,
    CompoundScenario.drop_rack_packets_without_control_plane,
    CompoundScenario.slow_down_disk_without_control_plane,
    CompoundScenario.cut_owner_from_frontend_with_starved_control_plane,
    CompoundScenario.pause_all_writers,
    CompoundScenario.pause_two_replicas,
    CompoundScenario.kill_two_replicas_without_control_plane,
    CompoundScenario.kill_all_writers_without_control_plane,
    CompoundScenario.cut_owner_from_standby_and_controllers,
    CompoundScenario.roll_back_replica_and_kill_leaders,
    CompoundScenario.step_wall_clocks_without_surface_link,
    CompoundScenario.kill_leaders_while_frontend_is_faulty,
    CompoundScenario.pause_run_without_controllers,
)
OUTAGE_STEPS = (
    CompoundScenario.fill_all_storage,
    CompoundScenario.pause_all_writers_without_control_plane,
    CompoundScenario.restart_storage_without_control_plane,
    CompoundScenario.pause_storage_outside_one_rack,
    CompoundScenario.stop_frontend_and_kill_leaders,
)
