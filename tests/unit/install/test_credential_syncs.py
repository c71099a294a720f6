"""The credentials that `init` writes must survive a power loss once it has returned."""

import os
from contextlib import ExitStack

import pytest

from runctl.install.bundles import CREDENTIALS_DIRECTORY, write_installation
from tests.support.bundles import build_loopback_config, write_config, write_worker_bundle


@pytest.mark.xfail(
    reason="the credentials are copied with `shutil.copytree`",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the bundle has unsynced credentials"),
)
def test_credentials_of_a_bundle_are_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    with ExitStack() as descriptors:

        def record_sync(descriptor):
            # An open descriptor prevents the reuse of the inode's number.
            descriptors.callback(os.close, os.dup(descriptor))
            synced_inodes.add(os.fstat(descriptor).st_ino)

        monkeypatch.setattr(os, "fsync", record_sync)
        paths = list((write_worker_bundle(tmp_path) / CREDENTIALS_DIRECTORY).iterdir())
    assert paths and synced_inodes
    unsynced_names = [path.name for path in paths if path.stat().st_ino not in synced_inodes]
    assert not unsynced_names, f"the bundle has unsynced credentials: {unsynced_names}"


@pytest.mark.xfail(
    reason="the phase `activate` ends with a rename, and no sync of the directory follows",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the last rename of the rotation is not synced"),
)
def test_activation_of_new_credentials_is_synced(tmp_path, monkeypatch):
    config_path, output_directory = write_config(tmp_path, build_loopback_config()), tmp_path / "installation"
    credentials_directory, synced_listings = output_directory / CREDENTIALS_DIRECTORY, []
    write_installation(config_path, output_directory, {}, rotate_credentials=False)

    def record_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), credentials_directory.stat()):
            synced_listings.append(set(credentials_directory.iterdir()))

    monkeypatch.setattr(os, "fsync", record_sync)
    for expected_phase in ("prepare", "activate"):
        _, phase = write_installation(config_path, output_directory, {}, rotate_credentials=True, force=True)
        assert phase == expected_phase
    assert synced_listings[-1] == set(credentials_directory.iterdir()), "the last rename of the rotation is not synced"
