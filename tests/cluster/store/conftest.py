import asyncio
from contextlib import ExitStack

import pytest

from tests.support.etcd_cluster import EtcdCluster


@pytest.fixture
def start_etcd(tmp_path):
    with ExitStack() as stack:

        def start_cluster(member_count=3, **settings):
            etcd = stack.enter_context(EtcdCluster(tmp_path / "etcd", member_count, **settings))
            etcd.start_members(*etcd.servers)
            asyncio.run(etcd.wait_for_voters())
            return etcd

        yield start_cluster


@pytest.fixture
def etcd(start_etcd):
    return start_etcd()
