import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from runctl.client.settings import load_client_settings
from runctl.install.bundles import load_bundle
from tests.support.bundles import build_loopback_config, write_config
from tests.support.cli import run_cli

SAMPLE_DIRECTORY = Path(__file__).with_name("samples")


def run_init(tmp_path, config, *options, expected_code=0):
    arguments = ["init", "-f", write_config(tmp_path, config), "--output", tmp_path / "output", *options]
    return run_cli(None, *arguments, expected_code=expected_code)


def test_bundles_are_private_and_lack_the_authority_key(tmp_path):
    run_init(tmp_path, build_loopback_config())
    files = [path for path in (tmp_path / "output").rglob("*") if path.is_file()]
    assert [path for path in files if path.stat().st_mode & 0o077] == []
    assert [path.parent for path in files if path.name == "ca.pem"] == [tmp_path / "output" / "credentials"]


def test_a_second_init_keeps_credentials_and_options_and_follows_the_server_list(tmp_path):
    config, output = build_loopback_config(), tmp_path / "output"
    run_init(tmp_path, config, "--user", "daq")
    expected_settings = load_client_settings(output / "client.yaml")
    expected_key = (output / "credentials" / "cluster.key").read_bytes()
    config["sites"][0]["racks"][1]["servers"][0]["name"] = "renamed"
    run_init(tmp_path, config)
    assert sorted(path.name for path in (output / "servers").iterdir()) == ["control", "renamed"]
    assert (output / "servers/renamed/credentials/cluster.key").read_bytes() == expected_key
    assert "User=daq\n" in (output / "servers/renamed/runctl-agent.service").read_text()
    assert "belongs to cluster 'pair'" in run_init(tmp_path, config | {"name": "other"}, expected_code=1).stderr
    assert load_client_settings(output / "client.yaml") == expected_settings


def test_init_does_not_overwrite_files_that_it_did_not_write(tmp_path):
    (tmp_path / "output").mkdir()
    (tmp_path / "output" / "client.yaml").write_text("mine")
    assert "would overwrite" in run_init(tmp_path, build_loopback_config(), expected_code=1).stderr
    assert (tmp_path / "output" / "client.yaml").read_text() == "mine"


@pytest.mark.parametrize("options", [["--data-directory", "data"], ["--user", "a\nb"], ["--rotate-credentials"]])
def test_a_bad_option_writes_nothing(tmp_path, options):
    run_init(tmp_path, build_loopback_config(), *options, expected_code=2)
    assert not (tmp_path / "output").exists()


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_unit(tmp_path):
    run_init(tmp_path, build_loopback_config(), "--executable", sys.executable, "--data-directory", "/data/run control")
    unit_paths = [tmp_path / f"output/servers/worker/runctl-{name}.service" for name in ("agent", "cleanup")]
    for unit_path in unit_paths:
        unit_path.chmod(0o644)
    result = subprocess.run(["systemd-analyze", "verify", *unit_paths], capture_output=True, text=True, check=True)
    assert not any(unit_path.name in result.stderr for unit_path in unit_paths)


def test_version_1_files_are_read(tmp_path):
    run_init(tmp_path, build_loopback_config())
    bundle_directory = min((tmp_path / "output" / "servers").iterdir())
    shutil.copy(SAMPLE_DIRECTORY / "installation_v1.json", tmp_path / "output" / "installation.json")
    run_init(tmp_path, build_loopback_config())
    assert "User=daq" in (bundle_directory / "runctl-agent.service").read_text()
    shutil.copy(SAMPLE_DIRECTORY / "server_v1.json", bundle_directory / "server.json")
    assert load_bundle(bundle_directory).data_directory == Path("/data/sample")


def test_newer_files_are_refused_and_kept(tmp_path):
    run_init(tmp_path, build_loopback_config())
    bundle_directory = min((tmp_path / "output" / "servers").iterdir())
    paths = [tmp_path / "output" / "installation.json", bundle_directory / "server.json"]
    for path in paths:
        path.write_text('{"format_version": 2}')
    assert (
        "installation.json has format_version=2" in run_init(tmp_path, build_loopback_config(), expected_code=1).stderr
    )
    result = run_cli(None, "agent", "--bundle", bundle_directory, expected_code=1)
    assert "server.json has format_version=2" in result.stderr
    assert {path.read_text() for path in paths} == {'{"format_version": 2}'}
