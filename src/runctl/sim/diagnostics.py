"""Evidence from a cluster that is about to be deleted."""

from pathlib import Path

from runctl.sim.cluster import SimulatedCluster


def save_logs(cluster: SimulatedCluster, max_line_count: int = 400) -> Path:
    """Write the end of every process's output to one file beside the cluster's directory, and return its path."""
    paths = [
        *cluster.layout.simulator_directory.glob("*.log"),
        *sorted(cluster.layout.logs_directory.glob("*.log")),
        *sorted(cluster.layout.servers_directory.glob("*/logs/*.log")),
    ]
    output_path = cluster.directory.with_suffix(".log")
    with output_path.open("w") as output:
        for path in paths:
            lines = path.read_text(errors="replace").splitlines()[-max_line_count:]
            output.writelines(f"{path.stem} {line}\n" for line in lines)
    return output_path
