"""The files that simulated servers and front-ends need before they boot."""

from pathlib import Path

import msgspec

from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec
from runctl.node.credentials import generate_credentials
from runctl.node.files import write_file_atomically
from runctl.sim.documents import Document
from runctl.sim.frontend.settings import parse_traffic_settings, prepare_frontends
from runctl.sim.layout import ClusterLayout


def prepare_hardware(layout: ClusterLayout, spec: ClusterSpec, config: Document) -> dict[Address, Path]:
    """Return the directory of each front-end. Of `config`, only the `simulation` section is used."""
    traffic_settings = parse_traffic_settings(config.get("simulation"))
    frontend_directories = prepare_frontends(spec, traffic_settings, layout.frontends_directory)
    # Storage nodes that have booted keep their kind of disk.
    if traffic_settings.checksum_disks and not layout.spec_path.exists():
        layout.checksum_disks_path.touch()
    generate_credentials(layout.credentials_directory, spec)
    write_file_atomically(layout.spec_path, msgspec.json.encode(spec))
    return frontend_directories
