"""The download of a dump that is still being archived."""

from tests.support.cli import run_cli
from tests.support.waiting import wait_until


def test_download_of_a_partly_archived_dump_copies_its_files_and_fails(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.pretrigger_s": 1, "archive": {"file_duration_s": 1}})
    cluster.client.send_alert()
    [dump] = wait_until(cluster.client.list_dumps)
    [file, *_] = wait_until(lambda: cluster.client.list_files(dump_number=dump.number), 60)
    result = run_cli(cluster, "download", "--dump", dump.number, "--output", tmp_path, expected_code=1)
    assert "completely archived" in result.stderr and (tmp_path / file.name).exists()
