"""Finds the active run controller and the active controller of each cell, as targets of faults."""

from runctl.sim.leaders import list_active_controllers
from tests.support.waiting import wait_until


def wait_for_active_controllers(cluster, replaced_nodes=()):
    """Return the active run controller and then each cell's, once all exist and none is in `replaced_nodes`."""

    def find_controllers():
        nodes = list_active_controllers(cluster.spec, cluster.client.get_status())
        nodes = [node for node in nodes if node not in replaced_nodes]
        return len(nodes) == 1 + len(cluster.spec.cells) and nodes

    return wait_until(find_controllers)


def format_targets(nodes):
    return [f"process/{node.name}" for node in nodes]


def list_active_controller_targets(cluster):
    return format_targets(wait_for_active_controllers(cluster))


def colocate_active_controllers(cluster):
    """Force elections until all active controllers are on the server of the first cell's, and return that server."""
    nodes = wait_for_active_controllers(cluster)
    server = nodes[1].server
    groups = [cluster.spec.list_controllers(node.controlled_cell) for node in nodes if node.server != server]
    if paused_nodes := [node for group in groups for node in group if node.server != server]:
        cluster.inject_fault("pause", *format_targets(paused_nodes))
        wait_for_active_controllers(cluster, paused_nodes)
        cluster.restore(*format_targets(paused_nodes))
        cluster.wait_until_healthy()
    return server
