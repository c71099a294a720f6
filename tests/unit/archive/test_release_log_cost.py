"""The work of one request to an archiver does not grow with its release log."""

from unittest.mock import Mock

import pytest

from runctl.archive import repository
from runctl.archive.history_server import HistoryServer
from runctl.archive.manifests import encode_manifest
from runctl.protocol.archive_history import ExtendReleaseLog, ReadReleaseLog
from runctl.transport.connection import Router
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import open_repository
from tests.unit.archive_control.test_archive_copies import build_file

RECORD_COUNT = 5000


def build_numbered_file(index):
    return build_file(f"file{index}.hdf5", 100 * index, 100 * (index + 1))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^one request decoded the whole release log"),
    reason="the first page and every extension call read_release_records",
)
@pytest.mark.parametrize(
    "message", [ReadReleaseLog(0), ExtendReleaseLog([build_numbered_file(RECORD_COUNT)])], ids=["read", "extend"]
)
@run_in_loop
async def test_repeated_request_decodes_only_a_part_of_the_release_log(tmp_path, monkeypatch, message):
    lines = [encode_manifest(build_numbered_file(index)) + b"\n" for index in range(RECORD_COUNT)]
    (tmp_path / repository.RELEASE_LOG_NAME).write_bytes(b"".join(lines))
    router = Router()
    HistoryServer(open_repository(tmp_path), None).add_handlers(router)
    # The first request may build an index.
    await router.dispatch_message(None, message)
    monkeypatch.setattr(repository, "decode_manifest", decode_manifest := Mock(wraps=repository.decode_manifest))
    await router.dispatch_message(None, message)
    assert decode_manifest.call_count < RECORD_COUNT, "one request decoded the whole release log"
