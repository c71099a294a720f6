"""Which of the followers' checkpoints a recovery writes back."""

from runctl.etcd.mirror import TableView
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.store import Entry
from runctl.model.followers import Checkpoint
from runctl.model.identifiers import Stream
from runctl.recovery.run.processes import CheckpointCache


def test_checkpoint_is_not_added_to_an_older_one_of_its_process():
    view = TableView(CHECKPOINTS)
    cache, value = CheckpointCache(view), CHECKPOINTS.encode(Checkpoint(Stream.REDUCED, {}, "{}"))
    keys = [CHECKPOINTS.build_key(name, index) for name in ("scaled", "wiped") for index in range(2)]
    for key in keys:
        view.apply_entry(Entry(key, value, 2))
    for key in keys[1:]:
        view.apply_entry(Entry(key, None, 1))
    assert list(cache.list_lost_checkpoints()) == keys[2:]
