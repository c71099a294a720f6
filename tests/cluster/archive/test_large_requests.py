from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.archive import MAX_RELEASE_TARGETS, ReleaseRequest, ReleaseResult
from tests.support.run_checks import send_numbered_alert, wait_for_dump
from tests.support.waiting import wait_until


def test_release_that_repeats_a_dump_does_not_stall_the_controller(start_cluster):
    cluster = start_cluster(overrides={"dump.duration_s": 1, "dump.pretrigger_s": 1})
    client = cluster.client

    def release_dumps(numbers):
        try:
            return client.post(
                "/files/release", ReleaseResult, ReleaseRequest(dumps=numbers, reason="r", dry_run=True, force=True)
            )
        except CommandRefusedError as error:
            # Pytest shows this output if the test fails.
            print(error, client.get_status().reasons)
            return None

    wait_for_dump(cluster, send_numbered_alert(client).number)
    expected = wait_until(lambda: release_dumps([1]))
    term = client.get_status().term
    assert release_dumps([1] * MAX_RELEASE_TARGETS).kept.keys() == expected.kept.keys() != set()
    assert client.get_status().term == term
