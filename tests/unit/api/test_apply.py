"""`apply` and `get config`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from runctl.api.errors import BadInputError, CommandRefusedError
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import Transaction
from runctl.model.identifiers import Stream
from runctl.model.leases import LogState, SlotRecord
from runctl.protocol.maintenance import DrainState, DrainStatus, GetDrainStatus
from tests.support.api_server import CONFIG_TEXT
from tests.support.command_results import get_state_entries


def get_server(config, index):
    return config["sites"][0]["racks"][index]["servers"][0]


def test_apply_lists_the_changes_and_keeps_every_generation(api):
    def edit_config(config):
        config["dump"] = {"duration_s": 50}
        config["processes"][0] |= {"replicas": 2, "environment": {"PASSWORD": "confidential"}}
        config["modules"][1]["frontends"][0]["slots"] = "4-17"

    expected = [
        "dump.duration_s 100.0 -> 50.0",
        "process dqm: replicas 12 -> 2; environment changed",
        "slot 16-17 added",
    ]
    revision = api.store.revision
    preview = api.apply_edit(edit_config, dry_run=True)
    assert (preview.generation, preview.changes, api.store.revision) == (1, expected, revision)

    result = api.apply_edit(edit_config)

    assert (result.generation, result.changes) == (2, expected)
    assert api.client.get_status().generation == 2
    assert api.client.get_config(1).text == CONFIG_TEXT
    assert [(item.generation, item.operator) for item in api.client.list_config_versions()] == [
        (1, "admin"),
        (2, "admin"),
    ]
    assert "confidential" not in repr(api.client.list_events())


def test_output_of_get_config_applies_without_changes(run_command, tmp_path):
    path = tmp_path / "copy.yaml"
    for arguments in ([], ["--json"]):
        path.write_text(run_command("get", "config", *arguments).stdout)
        result = run_command("apply", "-f", path, "--json").parse_json()
        assert (result["generation"], result["changes"]) == (1, [])


def test_concurrent_applies_get_distinct_generations(api):
    texts = [f"ring_depth_s: {20 + index}\n{CONFIG_TEXT}" for index in range(6)]
    with ThreadPoolExecutor(len(texts)) as executor:
        generations = [result.generation for result in executor.map(api.client.apply_config, texts)]
    assert sorted(generations) == list(range(2, 8))
    assert [api.client.get_config(generation).text for generation in generations] == texts


@pytest.mark.parametrize(
    ("edit_config", "expected_cause"),
    [
        (lambda config: config.update(grid_ticks=625_000), "grid_ticks must stay 1250000"),
        (lambda config: config.update(name="other"), "this is cluster 'test'"),
        (lambda config: config["modules"][0]["frontends"][0].update(streams=["raw"]), "streams of slot 0-3"),
        (lambda config: get_server(config, 0).update(base_port=8000), "address of etcd-s1"),
        (lambda config: get_server(config, 1)["roles"].append(get_server(config, 0)["roles"].pop(0)), "etcd needs 1"),
    ],
)
def test_unsafe_change_is_refused(api, edit_config, expected_cause):
    entries = get_state_entries(api.store)
    for dry_run in (True, False):
        with pytest.raises(CommandRefusedError, match=expected_cause):
            api.apply_edit(edit_config, dry_run=dry_run)
    assert get_state_entries(api.store) == entries


def test_removed_slot_returns_only_with_its_old_streams(api):
    def add_slot(streams):
        frontend = {"address": "frontend.invalid:7300", "slots": "99", "streams": streams}
        return api.apply_edit(lambda config: config["modules"][0]["frontends"].append(frontend))

    record = SlotRecord(99, last_epoch=2, logs={Stream.REDUCED: LogState()})
    api.store.apply_transaction(Transaction({}, {SLOTS.build_key(99): SLOTS.encode(record)}))
    with pytest.raises(CommandRefusedError, match="streams of slot 99"):
        add_slot(["reduced", "raw"])
    assert add_slot(["reduced"]).changes == ["slot 99 added"]


def test_storage_server_can_be_removed_only_when_drained(api):
    # This sorts the keys, so the server to remove becomes the end of the applied file.
    api.apply_edit(lambda config: None)
    drain = DrainStatus("s3", DrainState.DRAINING, [])
    api.router.add(GetDrainStatus, lambda *_: drain)
    with pytest.raises(CommandRefusedError, match="storage-s3 may hold data"):
        api.apply_edit(lambda config: config["sites"][0]["racks"].pop())
    drain.state = DrainState.DRAINED
    assert api.apply_edit(lambda config: config["sites"][0]["racks"].pop()).changes == ["server s3 removed"]


@pytest.mark.parametrize("last_text", ["replicas: 1", "slots: 4", "slots: 0-3\n"])
def test_truncated_copy_that_is_still_valid_yaml_is_refused(api, last_text):
    text = CONFIG_TEXT[: CONFIG_TEXT.index(last_text)] + last_text
    with pytest.raises(BadInputError, match=rf"lab.yaml:{len(text.splitlines())}: .*truncated"):
        api.client.apply_config(text, "lab.yaml")
    assert api.client.get_config().text == CONFIG_TEXT


def test_deleting_the_last_process_is_not_a_truncation(api):
    assert api.client.apply_config(CONFIG_TEXT.partition("processes:")[0]).changes == ["process dqm removed"]


def test_invalid_file_exits_with_file_line_and_cause(api, run_command, tmp_path):
    path = tmp_path / "lab.yaml"
    path.write_text(CONFIG_TEXT.replace("replicas", "replicsa"))
    revision = api.store.revision
    result = run_command("apply", "-f", path)
    assert result.exit_code == 2
    assert f"{path}:26: " in result.stderr and "did you mean 'replicas'?" in result.stderr
    assert api.store.revision == revision


@pytest.mark.parametrize("new_path", ["mnt/nvme0-runctl", "/mnt/nvme0/runctl"])
def test_disk_cannot_move_to_a_path_that_gives_the_same_name(api, new_path):
    def set_disk_path(path):
        api.apply_edit(lambda config: get_server(config, 1).update(disks=[{"path": "."}, {"path": path}]))

    set_disk_path("mnt/nvme0/runctl")
    with pytest.raises(CommandRefusedError, match="its data is in the old directory"):
        set_disk_path(new_path)
