"""Notices when an ordinary `apply` declares slots, servers, disks or cables that are not simulated yet."""

from ipaddress import IPv4Network

from runctl.agent.cache import FILE_NAME, AgentCache
from runctl.agent.launcher import AgentSettings
from runctl.model.spec import ClusterSpec
from runctl.sim.addresses import is_host_usable
from runctl.sim.layout import ClusterLayout


class SpecWatcher:
    """Reads the caches of the agents beside the controllers, so it needs no connection that a fault could cut."""

    def __init__(self, layout: ClusterLayout, subnet: IPv4Network) -> None:
        self._layout = layout
        self._subnet = subnet
        self._modification_times: dict[str, int] = {}
        self._existing_hardware: set[object] = set()
        self._generation = 0

    def record_hardware(self, spec: ClusterSpec) -> None:
        self._existing_hardware |= _list_hardware(spec)

    def find_extended_spec(self, spec: ClusterSpec) -> ClusterSpec | None:
        """Raise ValueError, once per change, if the new hardware has an address that cannot be simulated."""
        for node in spec.list_controllers():
            name = node.server.name
            directory = self._layout.servers_directory / name
            try:
                modification_time = (directory / FILE_NAME).stat().st_mtime_ns
            except FileNotFoundError:
                continue
            if modification_time != self._modification_times.get(name):
                self._modification_times[name] = modification_time
                applied = AgentCache(AgentSettings(name, spec, directory, self._layout.credentials_directory)).spec
                is_recabled = applied.generation > self._generation and applied.cabled_servers != spec.cabled_servers
                self._generation = max(self._generation, applied.generation)
                if is_recabled or not _list_hardware(applied) <= self._existing_hardware:
                    self._check_hosts(applied)
                    return applied
        return None

    def _check_hosts(self, spec: ClusterSpec) -> None:
        for host in {slot.frontend.host for slot in spec.slots}.union(*(server.hosts for server in spec.servers)):
            if not is_host_usable(host, self._subnet):
                raise ValueError(f"host={host} cannot be simulated; use an address in {self._subnet}")


def _list_hardware(spec: ClusterSpec) -> set[object]:
    servers = ((server.name, server.data_host, server.disks) for server in spec.servers)
    return {*servers, *((slot.slot, slot.frontend, slot.streams) for slot in spec.slots)}
