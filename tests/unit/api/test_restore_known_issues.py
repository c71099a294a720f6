"""Open bugs of a restore."""

import pytest

from runctl.etcd.store import Transaction
from tests.unit.api.test_restored_history import build_run, put_runs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore revives a tag that was removed before 0.3.1")
def test_restore_does_not_revive_a_tag_that_an_earlier_release_removed(api, tmp_path):
    put_runs(api, build_run(1))
    api.client.tag_run(1, "bad", "noise")
    api.client.back_up_store(tmp_path / "backup")
    api.client.tag_run(1, "none", "mistake")
    # Releases up to 0.3.0 wrote no key for a removal.
    [removal_key] = [key for key in api.store.entries.copy() if "/removed-run-tags/" in key]
    api.run_coroutine(api.store.commit(Transaction({}, deletes=[removal_key])))
    api.client.restore_store(tmp_path / "backup")
    assert api.client.get_run(1).tag is None
