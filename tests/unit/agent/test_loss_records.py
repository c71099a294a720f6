"""An agent's copy of the loss index."""

import shutil
from pathlib import Path

from runctl.agent import loss_records
from runctl.agent.loss_records import FILE_NAME, LossRecords
from runctl.etcd.keys import LOSSES
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.loss_records import GetLossRecords, StoreLossRecords
from runctl.transport.connection import Router
from tests.support.storage_node import run_in_loop


def build_losses(*start_ticks):
    return {
        LOSSES.build_key(0, Stream.RAW, tick): Gap(tick, tick + 10, GapReason.FRONTEND_DOWN) for tick in start_ticks
    }


async def call_new_agent(directory, request):
    router = Router()
    LossRecords(directory).add_handlers(router)
    return await router.dispatch_message(None, request)


@run_in_loop
async def test_sample_is_extended_and_keeps_only_the_latest_records(tmp_path, monkeypatch):
    monkeypatch.setattr(loss_records, "MAX_RECORD_COUNT", 2)
    shutil.copy(Path(__file__).parent / "samples/losses_v1.json.gz", tmp_path / FILE_NAME)
    for tick, expected in ((30, build_losses(10, 30)), (50, build_losses(30, 50))):
        await call_new_agent(tmp_path, StoreLossRecords(build_losses(tick)))
        assert (await call_new_agent(tmp_path, GetLossRecords())).losses == expected


@run_in_loop
async def test_no_damaged_byte_changes_a_record(tmp_path):
    await call_new_agent(tmp_path, StoreLossRecords(build_losses(10)))
    content = (tmp_path / FILE_NAME).read_bytes()
    for index in range(len(content)):
        (tmp_path / FILE_NAME).write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        assert (await call_new_agent(tmp_path, GetLossRecords())).losses in ({}, build_losses(10))
