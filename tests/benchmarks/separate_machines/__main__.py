"""One trial of a rack loss in a dump's look-back: `python -m tests.benchmarks.separate_machines --help`.

Start it on every machine, with the same options except --index. The wall clocks must be synchronized. The last machine
prints the figures, and its exit code is 1 after a loss or a failed audit. docs/scale.md has the method.
"""

import argparse
import asyncio
import io
import json
import random
import shutil
import signal
import socket
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec

from runctl.client.client import Client
from runctl.node.spans import SPAN_SUFFIX
from runctl.readout.trace import TRACE_SUFFIX
from runctl.sim.audit.collection import fetch_cluster_state
from runctl.sim.audit.digest import MachineDigest
from runctl.sim.audit.merge import merge_digests
from runctl.sim.bench.experiment import wait_until
from runctl.sim.documents import format_document
from runctl.sim.validation import validate_document
from tests.benchmarks.separate_machines.exchange import Exchange
from tests.benchmarks.separate_machines.figures import compute_figures
from tests.benchmarks.separate_machines.layout import FRONTEND_PORT, Layout
from tests.benchmarks.separate_machines.machine import Machine, signal_processes, sleep_until
from tests.benchmarks.separate_machines.plain_tcp import measure_plain_tcp

ALERT_DELAY_S = 6.0
CONTROL_FREEZE_LEAD_S = 3.0
FAULT_DELAYS_S = (0.5, 1.0)


class Trial:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        hosts = [socket.gethostbyname(host) for host in options.hosts.split(",")]
        self.options, self.index, self.directory = options, options.index, directory
        self.layout = Layout(hosts, options.rack_count, options.rack_size, options.seed % options.rack_count)
        self.is_control = self.index == self.layout.control
        self.exchange, self.machine = Exchange(hosts, self.index), Machine(hosts[self.index], directory)
        self.config_path, self.installation = directory / "cluster.yaml", directory / "installation"
        # What the control plane's machine has observed.
        self.record = {"options": {name: str(value) for name, value in vars(options).items()}, "layout": self.layout}

    def measure_rates(self) -> float:
        """Return the rate to offer."""
        for name, has_local_copy in (("plain_tcp_local", True), ("plain_tcp", False)):
            self.record[name] = measure_plain_tcp(
                self.layout, self.index, self.exchange, self.directory, self.options.plain_tcp_s, has_local_copy
            )
        return self.options.bytes_per_s or self.options.load * sum(self.record["plain_tcp"])

    def start_cluster(self, bytes_per_s: float) -> None:
        options, machine = self.options, self.machine
        config = self.layout.build_config(bytes_per_s, options.dump_s, round(options.disk_bytes), options.seed)
        self.record["config"] = config
        self.config_path.write_text(format_document(config))
        archive = io.BytesIO()
        if self.is_control:
            machine.run_command("init", "-f", self.config_path, "--output", self.directory / "generated")
            with tarfile.open(fileobj=archive, mode="w:gz") as file:
                file.add(self.directory / "generated", self.installation.name)
        with tarfile.open(fileobj=io.BytesIO(self.exchange.broadcast_value(archive.getvalue()))) as file:
            file.extractall(self.directory, filter="tar")
        if self.index in self.layout.frontends:
            address = f"{self.layout.hosts[self.index]}:{FRONTEND_PORT}"
            paths = "-f", self.config_path, "--credentials", self.installation / "credentials"
            machine.start_command(
                "sim", "frontend", *paths, "--address", address, "--directory", self.directory / "data"
            )
        else:
            bundle = self.installation / "servers" / self.layout.get_server_name(self.index)
            machine.start_command("agent", "--bundle", bundle, "--directory", self.directory / "data")
        if self.is_control:
            self.client = client = Client.from_file(self.installation / "client.yaml")
            wait_until(lambda: client.apply_config(self.config_path.read_text()), "the configuration is applied")
            wait_until(lambda: all(server.state == "ready" for server in client.list_servers()), "every server is up")
            wait_until(lambda: all(slot.standby_server for slot in client.list_slots()), "every slot has a standby")
            # The rings must hold the look-back, and servers that started late must get their slots.
            time.sleep(ALERT_DELAY_S)
            client.rebalance_slots()

    def take_dump(self) -> None:
        machine, record = self.machine, self.record
        alert_time = self.exchange.broadcast_value(time.time() + ALERT_DELAY_S)
        record["fault_time"] = alert_time + random.Random(self.options.seed).uniform(*FAULT_DELAYS_S)
        machine.start_sampling()
        if self.is_control:
            self._send_alert(alert_time)
        elif self.index in self.layout.servers and self.index not in self.layout.survivors:
            processes = machine.list_processes()
            sleep_until(record["fault_time"])
            signal_processes(processes, signal.SIGSTOP)
        self.exchange.share_values()
        machine.stop_sampling()

    def _send_alert(self, alert_time: float) -> None:
        client, record = self.client, self.record
        frozen = self.machine.list_processes("controller", "etcd") if self.options.freeze_control_plane else []
        sleep_until(alert_time - CONTROL_FREEZE_LEAD_S - 1)
        record["slots_before"] = [slot.model_dump(mode="json") for slot in client.list_slots()]
        record["frozen_commands"] = [" ".join(process.cmdline()).strip()[:40] for process in frozen]
        sleep_until(alert_time - CONTROL_FREEZE_LEAD_S)
        signal_processes(frozen, signal.SIGSTOP)
        sleep_until(alert_time)
        record["alert"] = client.send_alert().model_dump(mode="json")
        sleep_until(alert_time + self.options.dump_s)
        signal_processes(frozen, signal.SIGCONT)
        wait_until(lambda: client.list_dumps() and client.get_dump_record(1).is_settled, "dump 1 is settled")
        record["settle_time"], record["dump"] = time.time(), client.get_dump(1).model_dump(mode="json")
        record["slots_after"] = [slot.model_dump(mode="json") for slot in client.list_slots()]
        record["events"] = [event.model_dump(mode="json") for event in client.list_events(limit=500)]
        record["storage"] = [disk.model_dump(mode="json") for disk in client.list_storage()]

    def audit_data(self) -> None:
        """The state is read first, and the servers are then killed, so that repair moves nothing during the digests."""
        if self.is_control:
            spec, _ = validate_document(self.record["config"])
            state = asyncio.run(fetch_cluster_state(spec, self.installation / "credentials"))
        self.exchange.share_values()
        if self.index not in self.layout.frontends:
            self.machine.kill_processes()
        path = self.directory / "machine.digest"
        directories = self.directory, self.directory / "data"
        self.machine.run_command("sim", "audit-digest", "-f", self.config_path, "--output", path, *directories)
        encoded_digests = self.exchange.gather_values(path.read_bytes())
        if self.is_control:
            digests = [msgspec.msgpack.decode(encoded, type=MachineDigest) for encoded in encoded_digests]
            ledgers = [ledger for digest in digests for ledger in digest.ledgers]
            present_tick = max(session.produced_tick for ledger in ledgers for session in ledger.sessions)
            report = merge_digests(state, digests, ledgers, present_tick)
            self.record["audit"] = json.loads(msgspec.json.encode(report))

    def gather_traces(self) -> None:
        traces = {
            "monotonic_offset_s": time.time() - time.monotonic(),
            "samples": self.machine.samples,
            **{
                name: b"".join(path.read_bytes() for path in self.directory.glob("*" + suffix))
                for name, suffix in (("saves", TRACE_SUFFIX), ("spans", SPAN_SUFFIX))
            },
            "stored_bytes": sum(path.stat().st_size for path in self.directory.glob("data/storage-*/**/*")),
        }
        self.record["machines"] = self.exchange.gather_values(traces)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="comma-separated: servers by rack, front-ends, control plane")
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    parser.add_argument("--output", type=Path, required=True, help="for the logs and the trial's record")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the data, which is deleted")
    parser.add_argument("--rack-count", type=int, default=6)
    parser.add_argument("--rack-size", type=int, default=3)
    parser.add_argument("--disk-bytes", type=float, default=23e9)
    parser.add_argument("--load", type=float, default=0.95, help="the fraction of plain TCP's rate to offer")
    parser.add_argument("--bytes-per-s", type=float, help="offer this rate instead")
    parser.add_argument("--plain-tcp-s", type=float, default=8.0)
    parser.add_argument("--dump-s", type=float, default=60.0)
    parser.add_argument("--seed", type=int, default=1, help="selects the payloads, the rack and the fault's time")
    parser.add_argument("--freeze-control-plane", action="store_true")
    parser.add_argument("--skip-audit", action="store_true")
    options = parser.parse_args()
    if options.rack_count < 4 or options.hosts.count(",") <= options.rack_count * options.rack_size:
        parser.error("--rack-count must be at least 4, and --hosts must also list a front-end and the control plane")
    return options


def main() -> None:
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory(dir=options.directory, ignore_cleanup_errors=True) as directory:
        trial = Trial(options, Path(directory))
        try:
            trial.start_cluster(trial.measure_rates())
            trial.take_dump()
            if not options.skip_audit:
                trial.audit_data()
            trial.gather_traces()
        finally:
            trial.machine.kill_processes()
            for path in [*trial.directory.glob("*.log"), *trial.directory.glob("data/logs/*.log")]:
                shutil.copy(path, options.output)
    if trial.is_control:
        encoded_record = msgspec.msgpack.encode(trial.record)
        (options.output / "record.msgpack").write_bytes(encoded_record)
        figures = compute_figures(msgspec.msgpack.decode(encoded_record))
        print(json.dumps(figures))
        sys.exit(bool(figures["lost_slot_s"]) or figures["is_audit_ok"] is False)


if __name__ == "__main__":
    main()
