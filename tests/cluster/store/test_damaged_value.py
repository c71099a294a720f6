"""One inverted bit in the database of a running etcd member."""

import os
import re

from runctl.etcd.addresses import get_client_url
from runctl.etcd.keys import TRIMS
from runctl.etcd.requests import find_damaged_key
from runctl.etcd.rpc import RangeResponse, RpcError
from tests.support.etcd_cluster import WAIT_TIMEOUT_S, poll_until, put_value, read_value, run_with_store

KEY, VALUE = TRIMS.build_key(5, "reduced"), b"112476134932500000"


def invert_stored_bit(database_path):
    """The file can also have free copies of the value's page."""
    with database_path.open("r+b", buffering=0) as file:
        for match in re.finditer(VALUE, file.read()):
            os.pwrite(file.fileno(), bytes([VALUE[5] ^ 1]), match.start() + 5)


def test_damaged_value_is_not_believed_and_its_member_rejoins(etcd):
    @run_with_store(etcd)
    async def check_damage(store):
        await put_value(store, KEY, VALUE)
        leader = await poll_until(store.get_leader_server)

        async def fetch_state(server):
            url, request = (
                get_client_url(etcd.spec.servers_by_name[server]),
                {"key": KEY.encode(), "serializable": True},
            )
            try:
                response = await store.rpc.call(url, "KV/Range", request, RangeResponse, WAIT_TIMEOUT_S)
            except RpcError:
                return "unavailable"
            return "damaged" if find_damaged_key(response) else "intact" if response.kvs else "absent"

        async def damage_leader():
            # etcd writes its database up to 2 s after its log.
            invert_stored_bit(etcd.get_data_directory(leader) / "member" / "snap" / "db")
            return await fetch_state(leader) == "damaged"

        async def are_members_intact():
            assert await read_value(store, KEY) == VALUE
            return {await fetch_state(server) for server in etcd.servers} == {"intact"}

        await poll_until(damage_leader)
        await poll_until(are_members_intact)
        await etcd.wait_for_voters()
