"""An archive file does not store `alert_late`. Readers take it from the loss index, and a recovery from the windows."""

from datetime import UTC, datetime, timedelta

from runctl.agent import loss_records
from runctl.api.schemas.data import DataSelection
from runctl.model.identifiers import NodeKind
from runctl.sim.faults import list_process_targets
from tests.cluster.store.test_archive_recovery import wait_for_archive_recovery, wait_for_new_epochs, wait_until_trimmed
from tests.cluster.store.test_history_after_recovery import build_config
from tests.cluster.store.test_older_store import read_epochs
from tests.support.archive import read_records
from tests.support.run_checks import send_numbered_alert, wait_for_dump


def read_loss_reasons(paths):
    contents = {content for records in read_records(paths).values() for *_, content in records}
    return {content for content in contents if isinstance(content, str)} - {"not_requested"}


def test_late_alert_keeps_its_reason_although_its_file_and_the_store_lack_it(start_cluster, tmp_path):
    cluster = start_cluster(build_config())
    client = cluster.client
    alert = send_numbered_alert(client, trigger_time=datetime.now(UTC) - timedelta(seconds=10.5))
    dump = wait_for_dump(cluster, alert.number)
    wait_until_trimmed(cluster, dump.stop_tick, dump_number=dump.number)
    gaps, epochs = client.list_gaps(dump_number=dump.number), read_epochs(cluster)
    assert {gap.reason for gap in gaps} == {"alert_late"}
    download = client.download_files(client.list_files(dump_number=dump.number), tmp_path / "files")
    assert read_loss_reasons(download.files) == {"cause_unknown"}

    cluster.inject_fault("power-loss", "all")
    cluster.inject_fault("wipe-disk", *list_process_targets(cluster.spec, NodeKind.ETCD, NodeKind.CONTROLLER))
    for path in cluster.layout.directory.glob(f"servers/**/{loss_records.FILE_NAME}"):
        path.unlink()
    cluster.restore("all")
    wait_for_new_epochs(cluster, epochs)
    wait_for_archive_recovery(cluster)
    assert client.list_gaps(dump_number=dump.number) == gaps
    export = client.export_data(DataSelection(dump=dump.number), tmp_path / "export")
    assert read_loss_reasons(export.files) == {"alert_late"}
