"""The metrics, the alert rules and the dashboard's queries, against a real Prometheus."""

import contextlib
import json
import re
import shutil
from pathlib import Path

import httpx
import psutil
import pytest
import yaml
from msgspec.structs import replace

from runctl.api.schemas.tokens import Role
from runctl.etcd.replica_tables import REPLICA_ALARMS
from runctl.model.followers import FollowerStatus
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind
from runctl.model.live_time import LiveState
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.protocol.maintenance import DiskStatus, DiskStatusList, GetDisks
from runctl.protocol.processes import GetProcesses, ProcessState, ProcessStatus, ProcessStatusList
from runctl.protocol.queries import GetServers, GetSlots, ServerStatus, ServerStatusList, SlotStatus, SlotStatusList
from tests.support.live_time import put_record, store_live_time
from tests.support.waiting import wait_until
from tests.unit.api.test_status import build_running_control, store_control

RULES_PATH = Path(__file__).parents[3] / "deploy/prometheus-rules.yaml"
DASHBOARD_PATH = RULES_PATH.with_name("grafana-dashboard.json")

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="prometheus is not on PATH")

SERVER = ServerStatus(name="s1", site="u", rack="Süd", row=None, roles=[], state="ready", slot_capacity=1, slot_count=1)
SLOT = SlotStatus(
    slot=0,
    module="m1",
    epoch=1,
    state="capturing",
    server="s1",
    standby_server=None,
    move_count=0,
    process="readout-s1-0",
    pid=1,
    storage_servers=[],
    saved_ticks={},
    bytes_per_s={"reduced": 100.0, "raw": 1000.0},
    unsaved_age_s=0.1,
    ring_headroom_s=9.9,
)
DISK = DiskStatus(
    server="s1",
    site="u",
    rack="Süd",
    kind="storage",
    state="ready",
    capacity_bytes=100,
    used_bytes=40,
    free_bytes=60,
    dump_reserve_bytes=20,
    backlog_bytes=40,
    write_bytes_per_s=1.0,
    sync_latency_s=0.001,
)
DAEMON = ProcessStatus(name="storage-s1", kind=NodeKind.STORAGE, server="s1", state=ProcessState.RUNNING)
REPLICAS = [replace(DAEMON, name=f"dqm-{index}", kind=NodeKind.DECLARED, epoch=5) for index in range(12)]


@contextlib.contextmanager
def start_prometheus(api, directory):
    """Yield a function that evaluates a PromQL expression."""
    job = {
        "job_name": "runctl",
        "scheme": "https",
        "tls_config": {"ca_file": str(api.ca_path)},
        "authorization": {"credentials": api.client.create_token("prometheus", Role.VIEWER).token},
        "static_configs": [{"targets": [api.endpoint.removeprefix("https://")]}],
    }
    intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = {"global": intervals, "rule_files": [str(RULES_PATH)], "scrape_configs": [job]}
    (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    with psutil.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0"],
        cwd=directory,
    ) as process:
        try:
            (listener,) = wait_until(lambda: [item for item in process.net_connections() if item.status == "LISTEN"])
            with httpx.Client(base_url=f"http://127.0.0.1:{listener.laddr.port}", trust_env=False, timeout=30) as http:
                wait_until(lambda: http.get("/-/ready").is_success)
                yield lambda query: http.get("/api/v1/query", params={"query": query}).json()["data"]["result"]
        finally:
            process.kill()


def script_controller(api, disks, processes):
    api.router.add(GetServers, lambda *_: ServerStatusList([SERVER]))
    api.router.add(GetSlots, lambda *_: SlotStatusList([SLOT]))
    api.router.add(GetDisks, lambda *_: DiskStatusList(disks))
    api.router.add(GetProcesses, lambda *_: ProcessStatusList(processes))
    api.followers = [FollowerStatus("dqm-0", "dqm", 2, 0.5), FollowerStatus("dqm-1", "dqm", 2, 1.5)]
    # The record reaches into the future, so that it stays current for the whole test.
    store_live_time(api, [(LiveState.LIVE, 7200)], age_s=3600)


def test_prometheus_scrapes_the_api_and_fires_the_rules(api, tmp_path):
    disks = [DISK]
    script_controller(api, disks, [DAEMON, *REPLICAS])
    store_control(api, build_running_control(7))
    with start_prometheus(api, tmp_path) as run_query:

        def list_firing_alerts():
            return {sample["metric"]["alertname"] for sample in run_query('ALERTS{alertstate="firing"}')}

        wait_until(lambda: run_query('runctl_run_number{partition="main"} == 7'))
        assert run_query('runctl_slot_bytes_per_second{slot="0"} == 1100')
        assert run_query('runctl_servers{rack="Süd", state="ready"} == 1')
        for name in re.findall(r"runctl_\w+", RULES_PATH.read_text()):
            assert run_query(name), f"a rule uses the absent metric {name}"
        for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]:
            assert run_query(panel["targets"][0]["expr"]), f"panel {panel['title']} has no data"
        assert list_firing_alerts() == set()

        api.conditions = [Condition(key="key", health=Health.DEGRADED, cause="cause", remedy="remedy")]
        disks[0] = replace(DISK, free_bytes=10)
        wait_until(lambda: list_firing_alerts() == {"RunctlDegraded", "RunctlDumpReserveInUse"})

        api.stop_controller()
        api.store.is_available = False
        wait_until(lambda: list_firing_alerts() == {"RunctlDegraded", "RunctlNoController", "RunctlNoQuorum"})


def test_rules_report_a_blind_trigger_a_late_follower_failed_processes_and_silent_feeds(api, tmp_path):
    processes = [DAEMON, *REPLICAS]
    api.apply_edit(lambda config: config["processes"][0].update(required=True))
    script_controller(api, [DISK], processes)

    def set_feed_alarm(index, epoch, is_feed_silent=True):
        alarm = ReplicaAlarm(epoch, "cause", "remedy", is_feed_silent)
        put_record(api, REPLICA_ALARMS, REPLICA_ALARMS.build_key("dqm", index), alarm)

    set_feed_alarm(1, epoch=4)
    set_feed_alarm(2, epoch=5, is_feed_silent=False)
    store_live_time(api, [(LiveState.LIVE, 1800), (LiveState.SLOTS_EXCLUDED, 5400)], age_s=3600)
    with start_prometheus(api, tmp_path) as run_query:

        def list_alerts(state):
            samples = run_query(f'ALERTS{{alertstate=~"{state}"}}')
            return {sample["metric"]["alertname"] for sample in samples}

        wait_until(lambda: run_query("count_over_time(runctl_supernova_live_fraction[1m]) > 2"))
        assert run_query('runctl_supernova_blind{cause="slots_excluded"} == 1')
        assert run_query("0.45 < runctl_supernova_live_fraction <= 0.5")
        assert run_query('runctl_silent_feed_replicas{process="dqm"} == 0')
        assert list_alerts("pending|firing") == set()

        set_feed_alarm(0, epoch=5)
        wait_until(lambda: list_alerts("firing") == {"RunctlFeedSilent"})

        for index in range(11):
            set_feed_alarm(index, epoch=5)
        processes[-1] = replace(processes[-1], state=ProcessState.BACKOFF)
        api.followers = [api.followers[0], FollowerStatus("dqm-1", "dqm", 2, 5.5)]
        store_live_time(api, [(LiveState.LIVE, 2700), (LiveState.FOLLOWER_BEHIND, 4500)], age_s=3600)
        expected_alerts = {
            *("RunctlFeedSilent", "RunctlFeedLost", "RunctlFollowerBehind", "RunctlRequiredProcessDown"),
            *("RunctlSupernovaBlind", "RunctlSupernovaLiveTimeLow"),
        }
        wait_until(lambda: list_alerts("firing") == expected_alerts, timeout_s=45)
        assert list_alerts("pending") == {"RunctlProcessFailing"}
        assert run_query('ALERTS{alertname="RunctlSupernovaBlind", cause="follower_behind"}')
        assert run_query('runctl_replicas{process="dqm", state="running"} == 11')
