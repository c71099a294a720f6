"""Front-ends that agents run: from UDP datagrams to an export, through a restart and a power loss."""

import sys
from itertools import pairwise
from pathlib import Path

import psutil

from runctl.analysis import open_files
from runctl.api.schemas.data import DataSelection
from runctl.model.ticks import clip_ranges, merge_ranges, to_ticks
from runctl.node.directories import list_ring_directories
from runctl.sim.profiles import build_profile
from tests.support.archive import wait_until_archived
from tests.support.cli import run_cli
from tests.support.declared_processes import list_replicas, wait_for_replica
from tests.support.frontends import FRAME_BYTES, build_udp_ports, build_wibeth_frames, view_timestamps
from tests.support.progress import get_present_tick, wait_until_saved
from tests.support.promises import check_promises
from tests.support.run_checks import wait_for_run
from tests.support.waiting import wait_until

SERVER, UDP_SLOT, LIBRARY_SLOT = "r1-s2", 100, 101
UDP_PROCESS = f"frontend-{SERVER}-7300-0"
REPOSITORY = Path(__file__).parents[2]
# One frame each 10 ms, instead of each 33 microseconds.
PERIOD_TICKS = 625_000
SENDER = f"""
import itertools, os, random, socket, sys, time
from tests.support.frontends import build_wibeth_frames
random.seed(0)
sender = socket.socket(type=socket.SOCK_DGRAM)
for tick in itertools.count(time.time_ns() // 16, int(sys.argv[1])):
    time.sleep(max(0, tick * 16 - time.time_ns()) / 1e9)
    if random.random() >= float(sys.argv[2]):
        sender.sendto(build_wibeth_frames({UDP_SLOT}, tick, 1), (os.environ["RUNCTL_HOST"], 4000))
"""


def build_config(period_ticks=PERIOD_TICKS, drop_fraction=0):
    config = build_profile("small")
    fields = {"stream": {"offset": 0, "shift": 26, "bits": 8}, "timestamp": {"offset": 8}}
    frame_format = {"frame_bytes": FRAME_BYTES, "frame_ticks": period_ticks, "fields": fields}
    udp = build_udp_ports({4000: []}, format=frame_format, latency_s=0.5)
    udp[0]["sources"] = [{"slot": UDP_SLOT, "header": {"stream": UDP_SLOT}}]
    shared = {"server": SERVER, "streams": ["raw"], "raw_bytes_per_s": 1e6}
    command = [sys.executable, str(REPOSITORY / "examples/custom_frontend.py")]
    config["modules"][0]["frontends"] += [
        {"address": "192.0.2.1:7300", "slots": UDP_SLOT, "udp": udp, **shared},
        {"address": "192.0.2.1:7301", "slots": LIBRARY_SLOT, "command": command, **shared},
    ]
    sender = {
        "name": "wib",
        "command": ["python3", "-c", SENDER, str(period_ticks), str(drop_fraction)],
        "environment": {"PYTHONPATH": str(REPOSITORY)},
    }
    config["processes"] = [sender | {"placement": {"server": SERVER}, "api_role": "alert"}]
    return config


def test_frames_reach_an_export_unchanged_through_a_restart_of_their_frontend(start_cluster, tmp_path):
    cluster = start_cluster(build_config())
    assert f"100-101 ({SERVER})" in run_cli(cluster, "status").stdout
    assert "rings of slots 100-101" in run_cli(cluster, "drain", SERVER, expected_code=1).stderr
    run = cluster.client.start_run()
    wait_until_saved(cluster, get_present_tick(cluster) + to_ticks(0.5))

    pid, kill_tick = list_replicas(cluster)[UDP_PROCESS].pid, get_present_tick(cluster)
    assert psutil.Process(pid).nice() == psutil.Process().nice()
    cluster.inject_fault("kill", f"process/{UDP_PROCESS}")
    wait_for_replica(cluster, UDP_PROCESS, lambda replica: replica.state == "running" and replica.pid != pid)
    cluster.wait_until_healthy()
    wait_until_saved(cluster, get_present_tick(cluster) + to_ticks(0.5))
    check_promises(cluster, loss_reasons=["frontend_down"])

    run_cli(cluster, "export", "--run", run.number, "--slots", "100-101", "--output", tmp_path / "export")
    with open_files(tmp_path / "export") as files:
        data = files.read_range(stream="raw")
    frames, gaps = data[UDP_SLOT].view_frames(FRAME_BYTES), data[UDP_SLOT].gaps
    ticks = view_timestamps(frames).tolist()
    assert frames.tobytes() == b"".join(build_wibeth_frames(UDP_SLOT, tick, 1).tobytes() for tick in ticks)
    sent_ticks = range(files.start_tick + (ticks[0] - files.start_tick) % PERIOD_TICKS, files.end_tick, PERIOD_TICKS)
    assert ticks == [tick for tick in sent_ticks if not any(start <= tick < end for start, end, _ in gaps.tolist())]
    assert ticks[0] < kill_tick < gaps["end_tick"].max() and kill_tick < ticks[-1]
    assert len(data[LIBRARY_SLOT].view_frames(100))

    server_directory, config = cluster.get_server_directory(SERVER), cluster.read_config()
    assert len(list_ring_directories(server_directory)) == 2
    config["modules"][0]["frontends"].pop()
    cluster.apply_config(config)
    wait_until(lambda: len(list_ring_directories(server_directory)) == 1)
    cluster.inject_fault("power-loss", f"server/{SERVER}")
    assert not list_ring_directories(server_directory)


def test_every_frame_that_a_lossy_link_drops_is_in_the_export_and_in_the_totals(start_cluster, tmp_path):
    period_ticks = PERIOD_TICKS // 10
    cluster = start_cluster(build_config(period_ticks, drop_fraction=0.3))
    client = cluster.client
    wait_until_saved(cluster, client.start_run().start_tick + to_ticks(3))
    run = wait_for_run(cluster, client.stop_run().number)
    wait_until_archived(cluster, run.stop_tick)
    wait_until(lambda: client.get_run(run.number).pending_ticks == 0)

    run_cli(cluster, "export", "--run", run.number, "--slots", UDP_SLOT, "--output", tmp_path / "export")
    with open_files(tmp_path / "export") as files:
        data = files.read_range(stream="raw")[UDP_SLOT]
    ticks, gaps = view_timestamps(data.view_frames(FRAME_BYTES)).tolist(), data.gaps.tolist()
    holes = [(tick + period_ticks, next_tick) for tick, next_tick in pairwise(ticks) if tick + period_ticks < next_tick]
    assert clip_ranges(merge_ranges(gap[:2] for gap in gaps), ticks[0], ticks[-1]) == holes
    rows = client.list_gaps(run.number, slots=[UDP_SLOT])
    assert "packet_loss" in {row.reason for row in rows} and len(rows) < len(holes) / 4
    assert sum(row.missing_ticks for row in rows) == sum(end - start for start, end, _ in gaps)
    verification = client.verify_data(DataSelection(run=run.number))
    assert (verification.violations, verification.lost_ticks) == ([], client.get_run(run.number).lost_ticks)
