"""A disk whose `path` is its mount point, and which is not mounted at the next start."""

import contextlib
import os
from unittest.mock import patch

import pytest

from runctl.config import load_config
from runctl.model.identifiers import NodeKind
from runctl.node.credentials import generate_credentials
from runctl.node.main import build_context
from tests.support.api_server import CONFIG_TEXT


@pytest.mark.xfail(
    reason="a disk's path only has to be a directory",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the node uses the system disk"),
)
def test_path_that_is_no_longer_a_mount_point_is_refused(tmp_path):
    spec = load_config(CONFIG_TEXT.replace("s3.invalid,", "s3.invalid, disks: [{path: /disk}],"))
    [node] = [node for node in spec.list_nodes(NodeKind.STORAGE) if node.server.name == "s3"]
    mount_point, server_directory, credentials_directory = (tmp_path / name for name in ("disk", "s3", "credentials"))
    generate_credentials(credentials_directory, spec)
    server_directory.mkdir()
    mount_point.mkdir()
    with patch("os.path.ismount", lambda path: os.fspath(path) == str(mount_point)):
        context = build_context(node, spec, server_directory, credentials_directory, tmp_path)
    assert context.directory.parent == mount_point

    # Without its file system, the mount point is an empty directory.
    mount_point.rename(tmp_path / "unmounted")
    mount_point.mkdir()
    with contextlib.suppress(SystemExit):
        build_context(node, spec, server_directory, credentials_directory, tmp_path)
    assert not context.directory.exists(), "the node uses the system disk"
