import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from runctl.etcd_supervisor.binary import EtcdBinaryError, resolve_etcd_binary
from tests.support.cli import run_cli


def write_executable(directory, version):
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    return path


@pytest.fixture(autouse=True)
def isolate_environment(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.mark.parametrize("version", ["3.4.16", "3.5.3", "3.6.9"])
def test_supported_etcd_on_path_is_used(tmp_path, version):
    path = write_executable(tmp_path, version)
    assert resolve_etcd_binary() == path


@pytest.mark.parametrize("version", ["3.3.27", "3.5.1", "3.7.0"])
def test_unsupported_etcd_on_path_is_refused(tmp_path, version):
    write_executable(tmp_path, version)
    with pytest.raises(EtcdBinaryError, match=version):
        resolve_etcd_binary()


@pytest.mark.parametrize(
    ("version", "expected_faults"),
    [
        ("3.4.16", ["defragmentation", "stale", "received snapshot", "defragmented"]),
        ("3.4.38", ["stale", "received snapshot", "defragmented"]),
        ("3.4.45", ["received snapshot", "defragmented"]),
        ("3.5.19", ["defragmentation", "promotion", "stale", "received snapshot", "defragmented"]),
        ("3.5.20", ["defragmentation", "stale", "received snapshot", "defragmented"]),
        ("3.5.23", ["stale", "received snapshot", "defragmented"]),
        ("3.5.34", ["received snapshot", "defragmented"]),
        ("3.5.36", ["defragmented"]),
        ("3.5.37", []),
        ("3.6.4", ["defragmentation", "stale", "received snapshot", "defragmented"]),
        ("3.6.5", ["stale", "received snapshot", "defragmented"]),
        ("3.6.14", ["received snapshot", "defragmented"]),
        ("3.6.17", ["defragmented"]),
        ("3.6.18", []),
    ],
)
def test_doctor_fails_a_version_with_a_known_fault(tmp_path, version, expected_faults):
    write_executable(tmp_path, version)
    report = run_cli(None, "doctor", expected_code=1 if expected_faults else 0).stdout
    faults = ("defragmentation", "promotion", "stale", "received snapshot", "defragmented")
    assert [fault for fault in faults if fault in report] == expected_faults


def test_failed_installation_is_repeated_once_by_concurrent_callers(monkeypatch):
    run_command, installed_prefixes = subprocess.run, []

    def run_with_fake_installer(command, **options):
        if "runctl.etcd_supervisor.binary" not in command:
            return run_command(command, **options)
        installed_prefixes.append(prefix := Path(command[-1]))
        write_executable(prefix / "bin", "3.4.16")
        time.sleep(0.05)
        if len(installed_prefixes) > 1:
            (prefix / "installed").touch()
        return subprocess.CompletedProcess(command, 0, "", "Traceback\nconnection refused")

    monkeypatch.setattr(subprocess, "run", run_with_fake_installer)
    with pytest.raises(EtcdBinaryError, match=r"failed \(connection refused\)"):
        resolve_etcd_binary()
    with ThreadPoolExecutor(4) as pool:
        paths = set(pool.map(lambda _: resolve_etcd_binary(), range(4)))
    assert (len(installed_prefixes), paths) == (2, {installed_prefixes[0] / "bin" / "etcd"})
