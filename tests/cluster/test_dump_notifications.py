"""A webhook hears of a dump's start and outcome, with and without a control plane."""

import json

from runctl.model.identifiers import NodeKind
from runctl.sim.bench.failover import pause_control_plane
from tests.support.waiting import wait_until

RECEIVER_PORT = 8099
RECEIVER_PROGRAM = f"""
import json, sys, time
from http.server import BaseHTTPRequestHandler, HTTPServer

class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with open(sys.argv[1], "a") as file:
            print(json.dumps(body | {{"received_time": time.time()}}), file=file)
        self.send_response(204)
        self.end_headers()

server = HTTPServer(("", {RECEIVER_PORT}), Handler)
open(sys.argv[1], "a").close()
server.serve_forever()
"""


def start_receiver(cluster, path):
    config, server = cluster.read_config(), cluster.spec.list_nodes(NodeKind.API)[0].server
    command = ["python3", "-c", RECEIVER_PROGRAM, str(path)]
    config["processes"].append({"name": "receiver", "command": command, "placement": {"server": server.name}})
    config["notifications"] = [{"url": f"http://{server.host}:{RECEIVER_PORT}/", "min_severity": "critical"}]
    cluster.apply_config(config)
    wait_until(path.exists)
    cluster.wait_until_healthy()


def read_dump_bodies(path, alert_id):
    """Return the first body of each event."""
    bodies = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    return {body["dump"]["event"]: body for body in bodies[::-1] if body.get("dump", {}).get("alert_id") == alert_id}


def test_start_and_outcome_are_announced(start_cluster, tmp_path):
    cluster, path = start_cluster(overrides={"dump.duration_s": 3, "dump.pretrigger_s": 1}), tmp_path / "bodies.jsonl"
    start_receiver(cluster, path)
    first = cluster.client.send_alert()
    wait_until(lambda: {"started", "complete"} <= read_dump_bodies(path, first.alert_id).keys())
    assert read_dump_bodies(path, first.alert_id)["complete"]["dump"]["number"] == first.number
    wait_until(lambda: cluster.client.get_status().present_tick > first.stop_tick + first.stop_tick - first.start_tick)

    with pause_control_plane(cluster):
        second = cluster.client.send_alert()
        wait_until(lambda: {"started", "complete"} <= read_dump_bodies(path, second.alert_id).keys())
    assert read_dump_bodies(path, second.alert_id)["started"]["dump"]["number"] is None
    cluster.wait_until_healthy()
    wait_until(lambda: [dump.state for dump in cluster.client.list_dumps()] == ["complete", "complete"])
