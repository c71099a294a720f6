"""Real etcd members under their supervisors, on loopback addresses, without the rest of a cluster."""

import asyncio
import logging
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import psutil
import uvloop

from runctl.etcd.client import open_store
from runctl.etcd.members import fetch_member_reports
from runctl.etcd.store import Outcome, Transaction
from runctl.etcd_supervisor.daemon import run_member
from runctl.etcd_supervisor.process import DATA_DIRECTORY, PID_FILE, EtcdSettings
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node.context import NodeContext
from runctl.node.credentials import CLUSTER_KEY_FILE, KEY_SIZE, generate_credentials
from runctl.protocol.store_members import MemberState
from runctl.transport.peers import PeerPool
from runctl.transport.tcp import TcpNetwork
from tests.support.loopback import reserve_loopback_subnet

REPOSITORY_ROOT = Path(__file__).parents[2]
WAIT_TIMEOUT_S = 60.0


def build_context(directory, spec, server):
    keys = (directory / "credentials" / CLUSTER_KEY_FILE).read_bytes()
    network = TcpNetwork([keys[offset : offset + KEY_SIZE] for offset in range(0, len(keys), KEY_SIZE)])
    return NodeContext(
        node=spec.nodes_by_name[f"etcd-{server}"],
        spec=spec,
        directory=directory / server,
        credentials_directory=directory / "credentials",
        incarnation=secrets.randbits(63),
        pid=os.getpid(),
        network=network,
        frontend_network=network,
    )


async def poll_until(condition):
    """Return the first true result of `condition`, which may be a coroutine function."""
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while True:
            result = condition()
            if result := await result if asyncio.iscoroutine(result) else result:
                return result
            await asyncio.sleep(0.02)


async def put_value(store, key, value):
    [entry], _ = await store.get_keys([key], WAIT_TIMEOUT_S)
    result = await store.commit(Transaction({key: entry.revision}, {key: value}), WAIT_TIMEOUT_S)
    assert result.outcome is Outcome.APPLIED
    return result.revision


async def read_value(store, key):
    return (await store.get_keys([key], WAIT_TIMEOUT_S)).entries[0].value


def run_with_store(etcd):
    """Return a decorator that runs a coroutine function at once, with a store that is connected to `etcd`."""

    async def run_scenario(scenario):
        async with etcd.open_store() as store:
            await store.get_keys([], WAIT_TIMEOUT_S)
            await scenario(store)

    return lambda scenario: asyncio.run(run_scenario(scenario))


class EtcdCluster:
    """The servers are named s1, s2 and so on."""

    def __init__(self, directory, member_count=3, **settings):
        self.directory = directory
        self._settings = EtcdSettings(**settings)
        self._subnet = reserve_loopback_subnet()
        self._supervisors = {}
        self.spec = ClusterSpec(name="test")
        self.declare_members([f"s{number}" for number in range(1, member_count + 1)])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_members(*self._supervisors)
        shutil.rmtree(self.directory)

    @property
    def servers(self):
        return list(self.spec.servers_by_name)

    def declare_members(self, names):
        servers = tuple(
            ServerSpec(name=name, site="site", rack=name, host=f"{self._subnet}.{name[1:]}", roles=(NodeKind.ETCD,))
            for name in names
        )
        self.spec = ClusterSpec(name="test", generation=self.spec.generation + 1, servers=servers)
        generate_credentials(self.directory / "credentials", self.spec)

    def build_context(self):
        return build_context(self.directory, self.spec, self.servers[0])

    def open_store(self):
        return open_store(self.build_context())

    def start_members(self, *servers):
        for server in servers:
            # Each server has its own copy of the credentials, as in a deployment.
            server_directory = self.directory / server
            shutil.copytree(self.directory / "credentials", server_directory / "credentials", dirs_exist_ok=True)
            (server_directory / server).mkdir(exist_ok=True)
            arguments = msgspec.json.encode([str(server_directory), self.spec, server, self._settings])
            command = [sys.executable, "-m", "tests.support.etcd_cluster", arguments]
            self._supervisors[server] = psutil.Popen(command, cwd=REPOSITORY_ROOT, stdin=subprocess.PIPE)

    def get_supervisor(self, server):
        return self._supervisors[server]

    def get_etcd_process(self, server):
        return psutil.Process(int((self.directory / server / server / PID_FILE).read_text()))

    def get_data_directory(self, server):
        return self.directory / server / server / DATA_DIRECTORY

    def signal_members(self, signal_number, *servers):
        supervisors = [self._supervisors[server] for server in servers if self._supervisors[server].poll() is None]
        processes = [process for supervisor in supervisors for process in (supervisor, *supervisor.children())]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        return processes

    def kill_members(self, *servers):
        processes = self.signal_members(signal.SIGKILL, *servers)
        for server in servers:
            self._supervisors.pop(server).communicate()
        while not all(map(has_exited, processes)):
            time.sleep(0.005)

    def wipe_disk(self, server):
        shutil.rmtree(self.directory / server / server)

    def snapshot_disk(self, server):
        self.signal_members(signal.SIGSTOP, server)
        subprocess.run(["cp", "-a", self.get_data_directory(server), self.directory / f"{server}.snapshot"], check=True)
        self.signal_members(signal.SIGCONT, server)

    def roll_back_disk(self, server):
        shutil.rmtree(self.get_data_directory(server))
        (self.directory / f"{server}.snapshot").rename(self.get_data_directory(server))

    async def fetch_reports(self, *servers):
        with closing(PeerPool(self.build_context().network)) as peers:
            reports = await fetch_member_reports(peers, [self.spec.servers_by_name[name] for name in servers])
        return {report.server: report for report in reports}

    async def wait_for_reports(self, servers, predicate):
        async def check_reports():
            reports = await self.fetch_reports(*servers)
            return len(reports) == len(servers) and all(map(predicate, reports.values()))

        await poll_until(check_reports)

    async def wait_for_voters(self, *servers):
        await self.wait_for_reports(
            servers or self.servers, lambda report: report.state is MemberState.VOTER and report.has_leader
        )


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


async def run_supervisor(arguments):
    """Run until SIGTERM, or until the test process closes stdin by exiting."""
    directory, spec, server, settings = msgspec.json.decode(arguments, type=tuple[str, ClusterSpec, str, EtcdSettings])
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {server} %(message)s")
    task = asyncio.create_task(run_member(build_context(Path(directory), spec, server), settings))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 1)
    with suppress(asyncio.CancelledError):
        await task


if __name__ == "__main__":
    uvloop.run(run_supervisor(sys.argv[1]))
