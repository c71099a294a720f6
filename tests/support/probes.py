"""Simulated hardware whose machines run a probe instead of the product, so that a test observes each fault directly."""

import contextlib
import os
import select
import socket
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime
from multiprocessing.connection import Client, Listener

import msgspec

from runctl.sim.cluster import SimulatedCluster
from runctl.sim.host.rpc import call_method, serve_call, shorten_socket_path
from runctl.sim.layout import ClusterLayout, ClusterRecord
from runctl.sim.processes import CLUSTER_ID_VARIABLE
from tests.support.waiting import wait_until


class Probe:
    def __init__(self):
        self.sockets = {}

    def get_pid(self):
        return os.getpid()

    def read_clocks(self):
        return time.time(), datetime.now(UTC).timestamp(), time.monotonic()

    def append_bytes(self, name, data, is_synced):
        """Return the error number, or 0."""
        fd = os.open(name, os.O_WRONLY | os.O_CREAT)
        try:
            os.pwrite(fd, data, os.fstat(fd).st_size)
            if is_synced:
                os.fdatasync(fd)
        except OSError as error:
            return error.errno
        finally:
            os.close(fd)
        return 0

    def measure_free_bytes(self):
        status = os.statvfs(os.getcwd())
        return status.f_bavail * status.f_frsize

    def send_datagrams(self, address, count):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(count):
                sender.sendto(b"", address)

    def count_datagrams(self, address):
        """Return the number received since the previous call. The first call binds the socket."""
        if address not in self.sockets:
            self.sockets[address] = socket.socket(type=socket.SOCK_DGRAM)
            self.sockets[address].bind(address)
        count = 0
        while select.select([self.sockets[address]], [], [], 0.02)[0]:
            self.sockets[address].recv(1)
            count += 1
        return count

    def open_listener(self, address):
        self.sockets["listener"] = socket.create_server(address)

    def open_connection(self, address):
        self.sockets["connection"] = socket.create_connection(address)

    def start_upload(self, address, byte_count):
        def upload_bytes():
            with socket.create_connection(address) as connection:
                connection.sendall(bytes(byte_count))

        threading.Thread(target=upload_bytes).start()

    def count_uploaded_bytes(self):
        """Accept one connection on the listener, and read it until its end."""
        with self.sockets.pop("listener") as listener, listener.accept()[0] as connection:
            return sum(map(len, iter(lambda: connection.recv(2**20), b"")))

    def is_connection_closed(self):
        return bool(select.select([self.sockets["connection"]], [], [], 0.3)[0])


def serve_probe(layout, name):
    os.chdir(layout.servers_directory / name)
    socket_path = layout.simulator_directory / f"{name}.sock"
    socket_path.unlink(missing_ok=True)
    probe = Probe()
    with shorten_socket_path(socket_path) as address, Listener(address) as listener:
        while True:
            with listener.accept() as connection:
                serve_call(connection, probe)


def call_probe(cluster, server_name, method_name, *arguments):
    def try_connect():
        socket_path = cluster.layout.simulator_directory / f"{server_name}.sock"
        with shorten_socket_path(socket_path) as address, contextlib.suppress(OSError):
            return Client(address)

    with wait_until(try_connect, interval_s=0.01) as connection:
        return call_method(connection, method_name, *arguments)


@contextlib.contextmanager
def start_probe_cluster(directory, spec, subnet):
    layout = ClusterLayout(directory)
    cluster_id = os.urandom(8).hex()
    layout.create_directories(
        ClusterRecord(
            cluster_id=cluster_id,
            creator_pid=os.getpid(),
            subnet=str(subnet),
            intercepts_disk_calls=True,
            is_directory_created=False,
        )
    )
    layout.frontends_directory.mkdir()
    layout.spec_path.write_bytes(msgspec.json.encode(spec))
    environment = os.environ | {CLUSTER_ID_VARIABLE: cluster_id, "SPT_NOENV": "1", "OPENBLAS_NUM_THREADS": "1"}
    environment["PYTHONPATH"] = os.pathsep.join(sys.path)
    command = [sys.executable, "-m", "tests.support.probes", directory]
    with subprocess.Popen(command, env=environment), SimulatedCluster.attach(directory) as cluster:
        wait_until(layout.control_socket_path.exists)
        cluster._call_supervisor("start_machines", {})
        yield cluster


if __name__ == "__main__":
    from runctl.sim.host import programs
    from runctl.sim.host.__main__ import run_reaper

    programs.run_agent_program = serve_probe
    run_reaper(ClusterLayout(sys.argv[1]))
