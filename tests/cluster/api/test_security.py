"""Every listener of a running cluster refuses a peer without credentials, and no secret is exposed."""

import asyncio
import base64
import contextlib
import os
import socket
import ssl
import stat
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import httpx
import pytest

from runctl.api.schemas.tokens import Role
from runctl.client.settings import load_client_settings
from runctl.etcd.addresses import get_client_address, get_peer_address, list_member_servers
from runctl.model.identifiers import Address, NodeKind
from runctl.node.credentials import CA_BUNDLE_FILE, CLUSTER_KEY_FILE, FRONTEND_KEY_FILE, KEY_FILES, KEY_SIZE
from runctl.sim.forwarded_network import ForwardedNetwork
from runctl.transport.errors import AuthenticationError
from tests.support import send_heartbeats
from tests.support.cli import run_cli
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def list_listeners(pid, protocol="tcp"):
    """Yield the addresses on which the kernel says that `pid` listens. For UDP, these are the unconnected sockets."""
    listening_state = {"tcp": "0A", "udp": "07"}[protocol]
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    for table_path in Path(f"/proc/{pid}/net").glob(f"{protocol}*"):
        for fields in map(str.split, table_path.read_text().splitlines()[1:]):
            if fields[3] == listening_state and f"socket:[{fields[9]}]" in targets:
                host, port = fields[1].split(":")
                yield Address(socket.inet_ntoa(bytes.fromhex(host)[::-1]), int(port, 16))


def test_every_tcp_listener_refuses_a_peer_without_credentials(cluster):
    processes = [process for process in cluster.list_processes() if process.kind != "simulator"]
    addresses = {address for process in processes for address in list_listeners(process.pid)}
    assert addresses >= {node.address for node in cluster.spec.nodes_by_name.values()}
    members = list_member_servers(cluster.spec)
    etcd_addresses = {*map(get_client_address, members), *map(get_peer_address, members)}
    api_addresses = {node.address for node in cluster.spec.list_nodes(NodeKind.API)}
    tls_context = ssl.create_default_context(cafile=cluster.credentials_directory / CA_BUNDLE_FILE)
    with httpx.Client(verify=tls_context, trust_env=False) as http:
        for address in api_addresses:
            assert http.get(f"https://{cluster.forward_address(address)}/api/v1/status").status_code == 401
        for address in etcd_addresses:
            for scheme in ("https", "http"):
                with pytest.raises((httpx.NetworkError, httpx.RemoteProtocolError, httpx.HTTPStatusError)):
                    http.get(f"{scheme}://{cluster.forward_address(address)}/version").raise_for_status()
    network = ForwardedNetwork(cluster, [bytes(KEY_SIZE)])
    for address in addresses - etcd_addresses - api_addresses:
        with pytest.raises(AuthenticationError):
            asyncio.run(network.connect(address))
    cluster.wait_until_healthy()


def test_every_udp_listener_ignores_heartbeats_without_the_cluster_key(cluster):
    processes = [process for process in cluster.list_processes() if process.kind != "simulator"]
    addresses = {address for process in processes for address in list_listeners(process.pid, "udp")}
    listening_nodes = [*cluster.spec.list_nodes(NodeKind.CONTROLLER), *cluster.spec.list_nodes(NodeKind.READOUT)]
    assert addresses == {node.address for node in listening_nodes}
    writer_pids = {process.pid for process in processes if process.kind == "readout"}
    node = cluster.spec.list_nodes(NodeKind.ARCHIVER)[-1]

    def get_server_state():
        return cluster.client.describe_server(node.server.name).state

    def collect_states_during_heartbeats(key_file):
        arguments = [cluster.credentials_directory / key_file, node.name, *map(str, addresses)]
        command = [sys.executable, "-P", send_heartbeats.__file__, *arguments]
        states = set()
        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(cluster.run_command, command, check=True, capture_output=True)
            while not wait([sender], 0.1).done:
                states.add(get_server_state())
        assert int(sender.result().stdout) == 0
        return states | {get_server_state()}

    cluster.inject_fault("power-loss", f"server/{node.server.name}")
    wait_until(lambda: get_server_state() == "down")
    assert collect_states_during_heartbeats(FRONTEND_KEY_FILE) == {"down"}
    # The same datagrams with the cluster key are accepted, so the first result is due to authentication.
    assert "ready" in collect_states_during_heartbeats(CLUSTER_KEY_FILE)
    assert writer_pids == {process.pid for process in cluster.list_processes() if process.kind == "readout"}
    cluster.restore(f"server/{node.server.name}")
    cluster.wait_until_healthy()


def is_world_readable(path, root):
    directories = (directory for directory in path.parents if root in directory.parents)
    return path.stat().st_mode & stat.S_IROTH and all(item.stat().st_mode & stat.S_IXOTH for item in directories)


def test_secrets_are_not_in_logs_arguments_or_world_readable_files(cluster):
    user_config_path = cluster.directory / "user.yaml"
    run_cli(cluster, "token", "create", "user", "--role", Role.VIEWER, "--output", user_config_path)
    run_cli(cluster, "run", "start", "--config", user_config_path, expected_code=1)
    secrets = [load_client_settings(path).token.encode() for path in (cluster.client_config_path, user_config_path)]
    for name in KEY_FILES:
        key = (cluster.credentials_directory / name).read_bytes()
        secrets += [key, key.hex().encode(), base64.b64encode(key), repr(key).encode()]
    for path in cluster.credentials_directory.glob("*.pem"):
        secrets.append(path.read_bytes().partition(b"PRIVATE KEY-----\n")[2].splitlines()[1])

    exposed = {"events": repr(cluster.client.list_events()).encode()}
    for process in cluster.list_processes():
        exposed[f"arguments of {process.name}"] = Path(f"/proc/{process.pid}/cmdline").read_bytes()
    for path in cluster.directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and (".log" in path.name or is_world_readable(path, cluster.directory)):
                exposed[path] = path.read_bytes()
    assert any(str(name).endswith(".log") and content for name, content in exposed.items())
    assert [name for name, content in exposed.items() if any(secret in content for secret in secrets)] == []
