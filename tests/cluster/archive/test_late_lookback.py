"""An alert that reaches further back than the drill before it, as each reader sees it."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from runctl.api.schemas.data import DataSelection
from runctl.model.gaps import Gap
from runctl.model.identifiers import Stream
from runctl.model.ticks import convert_tick_to_time, to_ticks
from tests.support.archive import assert_tiling, read_records, wait_until_archived
from tests.support.promises import check_promises
from tests.support.run_checks import send_numbered_alert
from tests.support.waiting import wait_until


def follow_until(records, end_tick):
    """Return the records that start before `end_tick`, in the form of `read_records`."""
    return [
        (record.start_tick, record.end_tick, record.reason if isinstance(record, Gap) else record.payload)
        for record in itertools.takewhile(lambda record: record.start_tick < end_tick, records)
    ]


def test_late_lookback_reaches_followers_exports_and_the_archive(start_cluster, tmp_path):
    cluster = start_cluster(overrides={"dump.duration_s": 2, "dump.pretrigger_s": 1, "ring_depth_s": 15})
    client = cluster.client
    drill = client.send_alert(is_drill=True)
    wait_until(lambda: all(slot.saved_ticks["raw"] > drill.start_tick for slot in client.list_slots()))
    follower = client.follow_slot(0, Stream.RAW, drill.start_tick - to_ticks(3))
    following = ThreadPoolExecutor(1).submit(follow_until, follower, drill.start_tick + to_ticks(1))
    # Slot 0 reads the look-back in a later epoch than that of the data after it.
    client.move_slots([0])
    number = send_numbered_alert(client, trigger_time=convert_tick_to_time(drill.start_tick - to_ticks(2))).number
    wait_until(lambda: client.get_dump(number).state == "complete")
    dump, selection = client.get_dump(number), DataSelection(dump=number)
    assert dump.start_tick == drill.start_tick - to_ticks(3)

    def export_dump(directory_name):
        report = client.verify_data(selection)
        assert (report.violations, report.lost_ticks, report.pending_ticks) == ([], 0, 0)
        check_promises(cluster)
        return read_records(client.export_data(selection, tmp_path / directory_name).files)

    exported = export_dump("first")
    assert len(exported) == len(cluster.spec.slots)
    for records in exported.values():
        assert_tiling(records, dump.start_tick, dump.stop_tick)
        assert all(isinstance(content, bytes) for _, _, content in records)
    followed = following.result(timeout=10)
    assert followed == [record for record in exported[0, "raw"] if record[0] < drill.start_tick + to_ticks(1)]

    wait_until_archived(cluster, dump.stop_tick, dump_number=number)
    wait_until(lambda: not any(disk.backlog_bytes for disk in client.list_storage()))
    archived = read_records(file.copies[0].path for file in client.list_files())
    assert archived.keys() == exported.keys()
    for log, records in archived.items():
        assert_tiling(records, 0, records[-1][1])
        assert [record for record in records if dump.start_tick <= record[0] < dump.stop_tick] == exported[log]
    assert export_dump("second") == exported
