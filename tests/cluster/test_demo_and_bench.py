import signal
import subprocess
import sys

import pytest

from runctl.sim.bench.noise import MAX_DUPLICATE_FRACTION
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.processes import is_process_alive
from tests.support.cli import run_cli, run_cli_json


def run_bench(directory, name, *options):
    result = run_cli_json(
        None, "bench", name, "--trials", 1, "--seed", 1, "--directory", directory, *options, timeout_s=300
    )
    [trial] = result["trials"]
    assert (trial["lost_ticks"], trial["audit_ok"], trial["healthy_moves"]) == ("0", True, 0)
    assert trial["audited_bytes"] > 0
    assert trial["status_requests"] >= result["conditions"]["status_client_count"] == 50
    assert list(directory.iterdir()) == []
    return result, trial


def test_interrupted_demo_leaves_no_process_and_no_data(tmp_path):
    command = [sys.executable, "-m", "runctl", "demo", "--directory", tmp_path]
    with subprocess.Popen(
        command, stderr=subprocess.PIPE, text=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as demo:
        assert any("Supernova alert" in line for line in demo.stderr)
        [directory] = tmp_path.iterdir()
        pids = [process.pid for process in SimulatedCluster.attach(directory).list_processes()]
        demo.send_signal(signal.SIGINT)
        assert "Traceback" not in demo.stderr.read()
    assert demo.returncode == 130
    assert (list(filter(is_process_alive, pids)), list(tmp_path.iterdir())) == ([], [])


@pytest.mark.parametrize(
    ("name", "options", "expected_lost_leaders"),
    [
        ("rack-loss", ["--controller-cpu-percent", 10], []),
        ("leader-rack-loss", [], ["etcd", "controller"]),
        ("process-kill", [], []),
    ],
)
def test_failover_benchmark_measures_the_orphaned_slots(tmp_path, name, options, expected_lost_leaders):
    result, trial = run_bench(tmp_path, name, "--profile", "small", "--set", "dump.duration_s=3", *options)
    assert trial["orphan_moves"] == trial["orphaned_slots"] > 0
    assert trial["lost_leaders"] == expected_lost_leaders
    assert 0 < trial["resume_s"] < 10
    assert 0 < trial["cluster_cores"] <= result["conditions"]["core_count"] + 1
    assert 0 < trial["peak_unsaved_age_s"] <= 10 - trial["min_ring_headroom_s"] < 10
    assert result["conditions"]["dump_duration_s"] == 3


def test_real_rate_benchmark_audits_checksum_disks_through_a_rack_loss(tmp_path):
    options = ["--fast-slots", 1, "--slot-rate", 20_000_000, "--set", "dump.duration_s=3"]
    result, trial = run_bench(tmp_path, "real-rate", *options)
    assert result["conditions"]["storage"] == "checksum" and trial["is_cpu_ceiling"]
    assert trial["orphan_moves"] == trial["orphaned_slots"] > 0
    assert trial["capture_cpu_s_per_gb"] > trial["checksum_disk_cpu_s_per_gb"] > 0
    assert trial["backlogs_s"][0] == pytest.approx(result["conditions"]["dump_pretrigger_s"], abs=0.1)


def test_noise_benchmark_loses_nothing_and_fails_only_for_duplicates(tmp_path):
    """The limit on duplicates is a target of the benchmark, which `small` misses in most trials."""
    options = ["--profile", "small", "--duration", "45s", "--seed", 90417, "--directory", tmp_path]
    result = run_cli_json(None, "bench", "noise", *options, timeout_s=300, expected_code=None)
    [trial] = result["trials"]
    assert (trial["lost_ticks"], trial["audit_violations"], trial["healthy_moves"]) == ("0", [], 0)
    assert trial["audit_ok"] and trial["stall_count"] > 0
    has_many_duplicates = trial["duplicate_fraction"] > MAX_DUPLICATE_FRACTION
    assert [text.partition("=")[0] for text in trial["violations"]] == ["duplicate_fraction"] * has_many_duplicates
    assert result["ok"] != has_many_duplicates


def test_transitions_benchmark_reports_each_latency(tmp_path):
    result, _ = run_bench(tmp_path, "transitions", "--profile", "small")
    assert all(result[f"{name}_p99_s"] > 0 for name in ("start", "stop", "alert", "status"))


@pytest.mark.parametrize(
    ("arguments", "expected_code", "expected_message"),
    [
        (["rack-los"], 2, "did you mean 'rack-loss'"),
        (["rack-loss", "--profile", "huge"], 2, "unknown profile"),
        (["rack-loss", "--duration", "5m"], 2, "only to the noise benchmark"),
        (["rack-loss", "--storage", "tmpfs"], 2, "only to real-rate"),
        (["real-rate", "--storage", "tape"], 2, "expected one of disk, tmpfs, checksum"),
        (["noise", "--controller-cpu-percent", "10"], 2, "only to the failover benchmarks"),
        (
            ["rack-loss", "--set", "dump.duration_s=3000", "--set", "modules.0.frontends.0.raw_bytes_per_s=1000000000"],
            1,
            "GB are required",
        ),
    ],
)
def test_benchmark_refuses_before_it_boots_anything(tmp_path, arguments, expected_code, expected_message):
    result = run_cli(None, "bench", *arguments, "--directory", tmp_path, expected_code=expected_code)
    assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []
