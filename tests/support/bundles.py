"""Installations of a two-server cluster on loopback, of which tests start at most the server `worker`."""

import yaml

from runctl.install.bundles import write_installation
from tests.support.loopback import reserve_loopback_subnet


def build_loopback_config(name="pair"):
    subnet = reserve_loopback_subnet()
    servers = [
        {"name": "control", "host": f"{subnet}.1", "roles": ["etcd", "controller", "api", "storage"]},
        {"name": "worker", "host": f"{subnet}.2", "roles": ["storage"], "slot_capacity": 2, "readout_process_count": 2},
    ]
    racks = [{"name": f"r{index}", "servers": [server]} for index, server in enumerate(servers)]
    return {
        "name": name,
        "sites": [{"name": "underground", "racks": racks}],
        "modules": [{"name": "m1", "frontends": [{"address": f"{subnet}.100:7300", "slots": "0-1"}]}],
    }


def write_config(directory, config):
    directory.mkdir(exist_ok=True)
    (directory / "cluster.yaml").write_text(yaml.safe_dump(config))
    return directory / "cluster.yaml"


def write_worker_bundle(directory, config=None):
    config_path = write_config(directory, config or build_loopback_config())
    write_installation(config_path, directory / "installation", {}, rotate_credentials=False)
    return directory / "installation" / "servers" / "worker"
