"""Which machine has which role, and the cluster's configuration."""

from dataclasses import dataclass

from runctl.model.health import format_slots
from runctl.sim.documents import Document

FRONTEND_PORT = 7300
SLOTS_PER_SERVER = 4
BUSY_SLOT_INTERVAL = 12
BUSY_RATE_FACTOR = 3
PRETRIGGER_S = 5
CONTROL_SERVER = "control"


@dataclass(frozen=True)
class Layout:
    """`hosts` lists the servers rack by rack, then the front-ends, and last the control plane's machine."""

    hosts: list[str]
    rack_count: int
    rack_size: int
    failed_rack: int

    @property
    def servers(self) -> range:
        return range(self.rack_count * self.rack_size)

    @property
    def frontends(self) -> range:
        return range(len(self.servers), self.control)

    @property
    def control(self) -> int:
        return len(self.hosts) - 1

    @property
    def survivors(self) -> list[int]:
        return [index for index in self.servers if index // self.rack_size != self.failed_rack]

    def get_server_name(self, index: int) -> str:
        return CONTROL_SERVER if index == self.control else f"r{index // self.rack_size}-s{index % self.rack_size}"

    def build_config(self, bytes_per_s: float, dump_s: float, disk_bytes: int, seed: int) -> Document:
        slots = range(SLOTS_PER_SERVER * len(self.servers))
        busy_slots = set(slots[::BUSY_SLOT_INTERVAL])
        typical_rate = round(bytes_per_s / (len(slots) + (BUSY_RATE_FACTOR - 1) * len(busy_slots)))
        frontends = []
        for number, index in enumerate(self.frontends):
            own_slots = {slot for slot in slots if slot * len(self.frontends) // len(slots) == number}
            frontends += [
                {
                    "address": f"{self.hosts[index]}:{FRONTEND_PORT}",
                    "slots": format_slots(class_slots),
                    "reduced_bytes_per_s": 1000,
                    "raw_bytes_per_s": factor * typical_rate,
                }
                for class_slots, factor in ((own_slots - busy_slots, 1), (own_slots & busy_slots, BUSY_RATE_FACTOR))
                if class_slots
            ]
        settings = {"roles": ["storage"], "slot_capacity": 2 * SLOTS_PER_SERVER, "disk_capacity_bytes": disk_bytes}
        servers = [{"name": self.get_server_name(index), "host": self.hosts[index]} for index in self.servers]
        racks = [
            {
                "name": f"r{rack}",
                "servers": [server | settings for server in servers[rack * self.rack_size :][: self.rack_size]],
            }
            for rack in range(self.rack_count)
        ]
        control = {"name": CONTROL_SERVER, "host": self.hosts[self.control], "roles": ["etcd", "controller", "api"]}
        return {
            "name": "separate-machines",
            "dump": {"pretrigger_s": PRETRIGGER_S, "duration_s": dump_s},
            "sites": [{"name": "underground", "racks": [*racks, {"name": "control", "servers": [control]}]}],
            "modules": [{"name": "m1", "frontends": frontends}],
            "simulation": {"seed": seed},
        }
