"""The front-ends that run on a cluster's servers. Each becomes a declared process, so agents supervise it like one."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

import msgspec

from runctl.config.errors import KeyPath, Problem
from runctl.config.schema import ConfigFile, FrontendSection
from runctl.model.addresses import parse_address
from runctl.model.frontend_settings import TRIGGERED_FRAGMENT_S, FrontendSettings, parse_frontend_settings
from runctl.model.names import describe_unknown_name
from runctl.model.spec import FRONTEND_SETTINGS_VARIABLE, format_frontend_process

UDP_COMMAND = ("python3", "-m", "runctl", "frontend", "udp")


def _iterate_frontends(config: ConfigFile) -> Iterator[tuple[KeyPath, FrontendSection]]:
    for module_index, module in enumerate(config.modules):
        for index, frontend in enumerate(module.frontends):
            yield ("modules", module_index, "frontends", index), frontend


def _map_server_hosts(config: ConfigFile) -> dict[str, str]:
    return {server.name: server.host for site in config.sites for rack in site.racks for server in rack.servers}


def _build_settings(config: ConfigFile, frontend: FrontendSection) -> FrontendSettings:
    fields = FrontendSettings.__struct_fields__
    values = config.model_dump(include={*fields}) | frontend.model_dump(include={*fields})
    return parse_frontend_settings(values | {"max_fragment_s": TRIGGERED_FRAGMENT_S if config.trigger_types else None})


def check_frontends(config: ConfigFile) -> Iterator[Problem]:
    hosts, process_names = _map_server_hosts(config), {process.name for process in config.processes}
    entry_counts = Counter(frontend.address for _, frontend in _iterate_frontends(config))
    udp_addresses: set[tuple[str, str, int]] = set()
    for path, frontend in _iterate_frontends(config):
        if frontend.server is not None and frontend.server not in hosts:
            yield Problem((*path, "server"), describe_unknown_name("server", frontend.server, hosts))
        elif not (frontend.command or frontend.udp):
            continue
        elif frontend.server is None:
            yield Problem(path, "with `command` or `udp`, set `server` to the server that runs the front-end")
        elif entry_counts[frontend.address] > 1:
            yield Problem((*path, "address"), "a front-end with `command` or `udp` cannot share its address")
        elif (name := format_frontend_process(frontend.server, parse_address(frontend.address))) in process_names:
            yield Problem((*path, "address"), f"another process is named {name!r}; use another port")
        else:
            process_names.add(name)
            try:
                ports = _build_settings(config, frontend).udp
            except ValueError as error:
                yield Problem((*path, "udp"), str(error)) if frontend.udp else Problem(path, str(error))
                continue
            for port in ports:
                address = frontend.server, port.host or parse_address(frontend.address).host, port.port
                if address in udp_addresses:
                    yield Problem((*path, "udp"), f"another front-end of {frontend.server!r} uses port {port.port}")
                udp_addresses.add(address)


def list_frontend_processes(config: ConfigFile) -> Iterator[dict[str, Any]]:
    """Yield the fields of a ProcessSpec for each front-end that an agent runs. `config` must have passed the check."""
    hosts = _map_server_hosts(config)
    for _, frontend in _iterate_frontends(config):
        if frontend.server and (frontend.command or frontend.udp):
            address, settings = parse_address(frontend.address), _build_settings(config, frontend)
            # It is not `required`: its slots are degraded without it, and a run may start once they are excluded.
            yield {
                "name": format_frontend_process(frontend.server, address),
                "command": frontend.command or UDP_COMMAND,
                "placement": {"server": frontend.server},
                "environment": {FRONTEND_SETTINGS_VARIABLE: msgspec.json.encode(settings).decode()},
                "readiness": {"tcp_port": address.port} if address.host == hosts[frontend.server] else None,
            }
