"""Reads and changes a simulated cluster's live etcd keys, by running this file on the cluster's network."""

import asyncio
import subprocess
import sys

import msgspec

from runctl.etcd.client import connect_store
from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.store import ABSENT_REVISION, Outcome, Transaction, compute_prefix_end
from runctl.sim.layout import ClusterLayout

TIMEOUT_S = 30


def update_live_keys(cluster, changes):
    """`changes` maps keys to values, or to None for a deletion. Return the previous values of all live keys."""
    command = [sys.executable, "-P", __file__, cluster.directory]
    result = cluster.run_command(command, input=msgspec.msgpack.encode(changes), stdout=subprocess.PIPE)
    result.check_returncode()
    return msgspec.msgpack.decode(result.stdout)


def read_live_table(cluster, table, *key_parts):
    """Return the decoded values of the keys of `table` that start with `key_parts`, by key."""
    prefix = table.build_key(*key_parts)
    return {key: table.decode(value) for key, value in update_live_keys(cluster, {}).items() if key.startswith(prefix)}


async def commit_changes(layout, changes):
    async with connect_store(layout.read_spec(), layout.credentials_directory) as store:
        entries, _ = await store.get_range(LIVE_PREFIX, compute_prefix_end(LIVE_PREFIX), timeout_s=TIMEOUT_S)
        if changes:
            revisions = {entry.key: entry.revision for entry in entries}
            compares = {key: revisions.get(key, ABSENT_REVISION) for key in changes}
            puts = {key: value for key, value in changes.items() if value is not None}
            transaction = Transaction(compares, puts, [key for key in changes if key not in puts])
            assert (await store.commit(transaction, TIMEOUT_S)).outcome is Outcome.APPLIED
        return {entry.key: entry.value for entry in entries}


if __name__ == "__main__":
    requested_changes = msgspec.msgpack.decode(sys.stdin.buffer.read())
    previous_values = asyncio.run(commit_changes(ClusterLayout(sys.argv[1]), requested_changes))
    sys.stdout.buffer.write(msgspec.msgpack.encode(previous_values))
