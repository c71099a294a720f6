"""The agent's entry point, for `runctl agent` and for simulated servers."""

import contextlib
import importlib
import logging
import socket
from logging.handlers import RotatingFileHandler
from pathlib import Path

import uvloop
from msgspec.structs import replace

from runctl.agent.cache import AgentCache
from runctl.agent.daemon import Agent
from runctl.agent.fork_server import ForkServer
from runctl.agent.launcher import AgentSettings
from runctl.agent.monitor_protocol import build_socket_address
from runctl.agent.output import BACKUP_COUNT, MAX_FILE_BYTES, get_output_path
from runctl.agent.spec_gossip import adopt_peer_spec
from runctl.agent.startup import AGENT_LOCK_NAME, StartupError, describe_loopback_hosts, find_port_conflicts
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec, iterate_server_nodes
from runctl.node.directories import ROOT_DIRECTORY
from runctl.node.main import DAEMON_MODULES, LOG_FORMAT, build_context, set_process_title
from runctl.transport.peers import PeerPool

# The other kinds run on few servers and have heavy imports, which each loads after the fork.
PRELOADED_KINDS = (NodeKind.READOUT, NodeKind.STORAGE)
# The standard library imports these on first use.
LAZY_MODULES = ("concurrent.futures.thread", "encodings.idna")
STARTUP_PEER_COUNT = 8


def preload_modules(*sdk_programs: str) -> None:
    """A declared `python -m MODULE` is forked instead of executed if MODULE is one of `sdk_programs`."""
    for module_name in (*sdk_programs, *LAZY_MODULES, *(DAEMON_MODULES[kind] for kind in PRELOADED_KINDS)):
        importlib.import_module(module_name)


def run_agent(
    server_name: str,
    spec: ClusterSpec,
    server_directory: Path,
    credentials_directory: Path,
    root_directory: Path = ROOT_DIRECTORY,
    program: tuple[str, ...] = (),
) -> bool:
    """Run the agent in this process, which must have no other thread, or raise StartupError.

    Return False after SIGTERM or SIGINT, which stop the server's processes. Return True if the agent must be
    restarted, as after SIGHUP; its processes then keep running.
    """
    if server_name not in spec.servers_by_name:
        raise StartupError(f"the configuration of cluster {spec.name!r} has no server {server_name!r}")
    node = next(iterate_server_nodes(spec.servers_by_name[server_name]))
    settings = AgentSettings(
        server_name, spec, server_directory.resolve(), credentials_directory.absolute(), root_directory, program
    )
    preload_modules()
    with contextlib.closing(ForkServer(settings)) as fork_server, socket.socket(socket.AF_UNIX) as directory_lock:
        set_process_title(node.kind, node.name)
        try:
            directory_lock.bind(build_socket_address(settings.server_directory, AGENT_LOCK_NAME))
        except OSError as error:
            raise StartupError(f"another agent is already using {server_directory}") from error
        _configure_logging(get_output_path(settings.server_directory, node.name))
        return uvloop.run(_run_daemon(node, settings, fork_server))


async def _run_daemon(bootstrap_node: NodeSpec, settings: AgentSettings, fork_server: ForkServer) -> bool:
    cache = AgentCache(settings)
    if not cache.record.marks.spec_generation:
        await _fetch_applied_spec(bootstrap_node, settings, cache)
    node = cache.spec.nodes_by_name.get(bootstrap_node.name, bootstrap_node)
    if (address := cache.record.working_address) and (
        find_port_conflicts([node]) or describe_loopback_hosts(cache.spec, [node])
    ):
        # The declared address may be mistyped, and only a running agent can fetch its correction.
        node = next(iterate_server_nodes(replace(node.server, host=address.host, base_port=address.port)))
    context = build_context(node, cache.spec, settings.server_directory, settings.credentials_directory)
    return await Agent(context, settings, cache, fork_server).run()


async def _fetch_applied_spec(node: NodeSpec, settings: AgentSettings, cache: AgentCache) -> None:
    """The bundle of a wiped server can name etcd members and controllers that were replaced long ago."""
    network = build_context(node, cache.spec, settings.server_directory, settings.credentials_directory).network
    with contextlib.closing(PeerPool(network)) as peers:
        await adopt_peer_spec(peers, cache, node, node.name, STARTUP_PEER_COUNT)


def _configure_logging(path: Path) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    file_handler = RotatingFileHandler(path, maxBytes=MAX_FILE_BYTES, backupCount=BACKUP_COUNT, delay=True)
    logging.basicConfig(
        level=logging.INFO, format=LOG_FORMAT, handlers=[logging.StreamHandler(), file_handler], force=True
    )
