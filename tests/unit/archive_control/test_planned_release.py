"""The controller's part of a release whose files the API server has committed."""

import pytest

from runctl.etcd.shift_tables import COMMANDS, CommandRecord
from runctl.etcd.store import Transaction
from runctl.model.archive import FileState
from runctl.protocol.archive import CopyState, FilePlan, FileSelection, ReleaseArchiveFiles
from runctl.transport.errors import RefusedError
from tests.unit.archive_control.test_archive_copies import FILE, Surface, run_in_loop


@run_in_loop
async def test_only_an_unfinished_command_releases_its_remaining_files():
    surface, key = Surface(), COMMANDS.build_key("digest")
    await surface.catalogue.load_files()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    plan = FilePlan(key, ["deleted-by-an-earlier-attempt.hdf5", FILE.name])
    request = ReleaseArchiveFiles(FileSelection(run_numbers=(1,)), "admin", "test", plan=plan)

    async def send_request(record):
        await surface.catalogue._store.commit(Transaction({}, {key: COMMANDS.encode(record)}))
        await surface.router.dispatch_message(None, request)

    with pytest.raises(RefusedError, match="no unfinished command"):
        await send_request(CommandRecord("fingerprint", "{}", final_response="{}"))
    assert surface.catalogue.files[FILE.name].state is FileState.STORED
    await send_request(CommandRecord("fingerprint", "{}"))
    assert surface.catalogue.files[FILE.name].state is FileState.RELEASED
