"""Evidence from a cluster that is about to be deleted."""

import tarfile
from pathlib import Path

from runctl.readout.trace import TRACE_SUFFIX
from runctl.sim.cluster import SimulatedCluster

MAX_LINE_COUNT = 20_000


def save_evidence(cluster: SimulatedCluster) -> Path:
    """Write the end of every process's output to one file beside the cluster's directory, and return its path.

    An archive of the same name gets the configuration, the save traces and the front-ends' ledgers.
    """
    layout = cluster.layout
    paths = [
        *layout.simulator_directory.glob("*.log"),
        *sorted(layout.logs_directory.glob("*.log")),
        *sorted(layout.servers_directory.glob("*/logs/*.log")),
    ]
    output_path = cluster.directory.with_suffix(".log")
    with output_path.open("w") as output:
        for path in paths:
            lines = path.read_text(errors="replace").splitlines()[-MAX_LINE_COUNT:]
            output.writelines(f"{path.stem} {line}\n" for line in lines)
    with tarfile.open(cluster.directory.with_suffix(".tar"), "w") as archive:
        for path in (layout.config_path, layout.frontends_directory, *layout.logs_directory.glob("*" + TRACE_SUFFIX)):
            archive.add(path, path.relative_to(cluster.directory))
    return output_path
