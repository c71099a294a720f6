"""`load_keys.py CLUSTER_DIRECTORY BACKUP` replaces a simulated cluster's etcd keys with a backup's, unchanged."""

import asyncio
import sys
from pathlib import Path
from unittest.mock import patch

from runctl.etcd.backup import decode_backup
from runctl.etcd.client import connect_store
from runctl.etcd.keys import ROOT_PREFIX, SPEC
from runctl.etcd.store import Outcome, Transaction, compute_prefix_end
from runctl.sim.layout import ClusterLayout


async def replace_keys(layout, backup_path):
    puts = {key: value.encode() for key, value in decode_backup(backup_path.read_bytes(), "the sample").values.items()}
    async with connect_store(layout.read_spec(), layout.credentials_directory) as store:
        entries, _ = await store.get_range(ROOT_PREFIX, compute_prefix_end(ROOT_PREFIX), timeout_s=30)
        [spec] = [entry for entry in entries if entry.key == SPEC.prefix]
        if not layout.read_record().has_private_network:
            # On loopback, each cluster has other addresses.
            puts[spec.key] = spec.value
        transaction = Transaction({spec.key: spec.revision}, puts, [key for key, _, _ in entries if key not in puts])
        assert (await store.commit(transaction, 30)).outcome is Outcome.APPLIED


if __name__ == "__main__":
    # The releases of the samples wrote no checksums.
    with patch("runctl.etcd.requests.add_checksum", lambda _key, value: value):
        asyncio.run(replace_keys(ClusterLayout(sys.argv[1]), Path(sys.argv[2])))
