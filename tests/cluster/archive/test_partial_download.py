"""The download of a run or dump that is still being archived."""

from tests.support.cli import run_cli
from tests.support.waiting import wait_until


def test_download_of_a_partly_archived_run_or_dump_copies_its_files_and_fails(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.pretrigger_s": 1, "archive": {"file_duration_s": 1}})

    def check_download(kind, number):
        [file, *_] = wait_until(lambda: cluster.client.list_files(**{f"{kind}_number": number}), 60)
        result = run_cli(cluster, "download", f"--{kind}", number, "--output", tmp_path, expected_code=1)
        assert "completely archived" in result.stderr and (tmp_path / file.name).exists()

    check_download("run", cluster.client.start_run().number)
    cluster.client.stop_run()
    cluster.client.send_alert()
    [dump] = wait_until(cluster.client.list_dumps)
    check_download("dump", dump.number)
