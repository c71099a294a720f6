"""Replicas whose server cannot keep them."""

import pytest

from tests.support.declared_processes import build_shell_process, declare_processes, wait_for_replicas
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("small", {"processes": []})


def test_drain_does_not_wait_for_an_optional_replica_that_can_run_nowhere_else(cluster):
    declare_processes(cluster, build_shell_process("viewer", "exec sleep 1000", placement={"site": "surface"}))
    wait_for_replicas(cluster)
    servers = [server.name for server in cluster.spec.servers if server.site == "surface"]
    try:
        for server in servers:
            cluster.client.drain_server(server)
            wait_until(lambda server=server: cluster.client.get_drain(server).state == "drained")
        assert cluster.client.get_drain(servers[-1]).remaining_processes == ["viewer-0"]
    finally:
        for server in servers:
            cluster.client.undrain_server(server)
