"""The conventions that all commands share."""

import subprocess
import sys

import pytest

from runctl.cli.main import main
from runctl.cli.registry import COMMANDS
from tests.support.api_server import CONFIG_TEXT
from tests.support.command_results import get_state_entries


@pytest.mark.parametrize(
    "template",
    ["--json --config {} get events", "get --config={} events --json", "get events --json --config {}"],
)
def test_global_options_are_accepted_at_any_position(api, run_command, monkeypatch, template):
    monkeypatch.delenv("RUNCTL_CONFIG")
    (event,) = run_command(*(word.format(api.client_config_path) for word in template.split())).parse_json()
    assert event["kind"] == "config_applied"


@pytest.mark.parametrize(
    ("arguments", "expected_hint"),
    [
        (["move", "1", "2"], "extra argument"),
        (["move", ""], "such as 0-3,7"),
        (["move", "3-1"], "first <= last"),
        (["move", "15-16"], "the slots are 0-15"),
        (["move", "1", "--to", "s22"], "did you mean 's2'?"),
        (["move", "1", "--to", ""], "expected one of: s1, s2, s3"),
        (["rebalance", "s1"], "extra argument"),
        (["lock", "take", "--partition", "mian"], "did you mean 'main'?"),
        (["lock", "take", "--partition", ""], "expected one of: main"),
        (["lock", "tkae"], "extra argument"),
        (["logbook", "add", " "], "must not be blank"),
        (["token", "revoke", "admn"], "did you mean 'admin'?"),
        (["token", "create", "../x", "--role", "viewer"], "invalid name"),
        (["alarm", "acknowledge", "x"], "unknown alarm"),
        (["apply", "-f", "no-such-file.yaml"], "No such file"),
        (["get", "events", "--since", "yesterday"], "ISO 8601"),
        (["get", "runs", "--partition", "mian"], "did you mean 'main'?"),
        (["get", "files", "--run", 2**70], "run: Input should be less than"),
        (["release", "--dump", 2**70, "--reason", "test"], "dumps.0: Input should be less than"),
        (["get", "slot"], "Did you mean 'slots'"),
        (["stauts"], "Did you mean 'status'"),
    ],
)
def test_surplus_misspelt_or_empty_target_fails_with_a_hint(api, run_command, arguments, expected_hint):
    entries = get_state_entries(api.store)
    result = run_command(*arguments)
    assert (result.exit_code, result.stdout) == (2, "")
    assert expected_hint in result.stderr
    assert get_state_entries(api.store) == entries


@pytest.mark.parametrize(
    "content",
    [
        "",
        "endpoints: [",
        "endpoints: [http://a]\ntoken: t\nca_certificate: c",
        "endpoints: ['https://a.invalid:74020']\ntoken: t\nca_certificate: c",
    ],
)
def test_invalid_client_configuration_is_bad_input(run_command, tmp_path, content):
    path = tmp_path / "invalid.yaml"
    path.write_text(content)
    result = run_command("status", "--config", path)
    assert result.exit_code == 2
    assert f"{path} is not a valid client configuration" in result.stderr


@pytest.mark.parametrize("name", ["", *COMMANDS])
def test_every_command_has_help(name, capsys):
    with pytest.raises(SystemExit) as exit_info:
        main([*name.split(), "--help"])
    output = capsys.readouterr()
    assert exit_info.value.code == 0, output.err
    assert f"Usage: runctl {name}" in output.out and "--json" in output.out


def test_retry_during_an_outage_does_not_report_that_nothing_changed(api, run_command):
    arguments = "logbook", "add", "text", "--request-id", "r1"
    assert run_command(*arguments).exit_code == 0
    api.store.is_available = False
    result = run_command(*arguments)
    assert result.exit_code == 3
    assert "--request-id r1" in result.stderr


def test_json_configuration_is_equivalent_to_the_applied_file(api, run_command):
    api.client.apply_config(CONFIG_TEXT.replace("[sleep, 1000]", "[echo, no, 010, 1.10, 12:30]"))
    result = run_command("get", "config", "--json")
    (process,) = result.parse_json()["processes"]
    assert (process["command"], process["replicas"]) == (["echo", "no", "010", "1.10", "12:30"], 12)
    assert api.client.apply_config(result.stdout).changes == []


def test_notice_with_an_unpaired_surrogate_starts_a_dump(run_command, tmp_path):
    path = tmp_path / "notice.json"
    path.write_text(r'{"id": "n1", "alert_type": "initial", "comment": "truncated \ud83d"}')
    assert run_command("alert", "--file", path, "--json").parse_json()["number"] == 1


def test_applied_command_that_cannot_write_its_output_does_not_report_a_refusal(api):
    command = [sys.executable, "-E", "-m", "runctl", "--config", api.client_config_path, "logbook", "add", "text"]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert len(api.client.list_notes()) == 1
    assert result.returncode == 3, result.stderr
