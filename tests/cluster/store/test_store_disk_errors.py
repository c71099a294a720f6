"""Errors that leave the logs intact cost no acknowledged write."""

import os

from runctl.etcd_supervisor.binary import resolve_etcd_binary
from runctl.etcd_supervisor.daemon import FAILING_EXIT_COUNT
from runctl.etcd_supervisor.wal import WAL_DIRECTORY
from tests.support.etcd_cluster import poll_until, put_value, read_value, run_with_store

VALUE = b"acknowledged by s1 and s2"


async def stop_after_write_without_s3(etcd, store):
    await etcd.wait_for_voters()
    etcd.kill_members("s3")
    await put_value(store, "/key", VALUE)
    etcd.kill_members("s1", "s2")


def make_log_unreadable(etcd, server):
    """Return a function that undoes it. A read of a process's memory at address 0 fails with EIO, for root too."""
    [path] = (etcd.get_data_directory(server) / WAL_DIRECTORY).glob("*.wal")
    saved_path = path.rename(etcd.directory / f"{server}.saved")
    path.symlink_to("/proc/self/mem")
    return lambda: saved_path.replace(path)


def test_logs_survive_repeated_exits_beside_a_member_that_is_behind(etcd, tmp_path, monkeypatch):
    exits_path, wrapper_path = tmp_path / "exits", tmp_path / "bin" / "etcd"
    wrapper_path.parent.mkdir()
    wrapper_path.write_text(
        f'#!/bin/sh\ncase "$*" in --name=s[12]*) [ -e {tmp_path}/fails ] && echo >> {exits_path} && exit 1;; esac\n'
        f'exec {resolve_etcd_binary()} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    exits_path.touch()
    (tmp_path / "fails").touch()

    @run_with_store(etcd)
    async def check_recovery(store):
        await stop_after_write_without_s3(etcd, store)
        monkeypatch.setenv("PATH", str(wrapper_path.parent), prepend=os.pathsep)
        etcd.start_members(*etcd.servers)
        await poll_until(lambda: exits_path.stat().st_size >= 2 * FAILING_EXIT_COUNT + 2)
        (tmp_path / "fails").unlink()
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == VALUE


def test_member_with_an_unreadable_log_is_absent_until_it_is_readable(etcd, capfd):
    output_parts = []

    def read_output():
        output_parts.append(capfd.readouterr().err)
        return "".join(output_parts)

    @run_with_store(etcd)
    async def check_recovery(store):
        await stop_after_write_without_s3(etcd, store)
        restore_functions = [make_log_unreadable(etcd, server) for server in ("s1", "s2")]
        etcd.start_members(*etcd.servers)
        for server in ("s1", "s2"):
            await poll_until(lambda server=server: f"{server} cannot read the log" in read_output())
        await etcd.wait_for_reports(["s3"], lambda report: "waiting for s1, s2" in report.reason)
        for restore_log in restore_functions:
            restore_log()
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == VALUE


def test_member_with_an_unreadable_log_rejoins_a_quorum(etcd):
    @run_with_store(etcd)
    async def check_rejoin(store):
        await etcd.wait_for_voters()
        etcd.kill_members("s1")
        make_log_unreadable(etcd, "s1")
        etcd.start_members("s1")
        await etcd.wait_for_voters()
