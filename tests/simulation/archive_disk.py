"""An archiver's disk: real files in a temporary directory, with a record of what has been synced."""

import asyncio
import concurrent.futures
import hashlib
import os
import shutil
import stat
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from runctl.archive.manifests import decode_manifest
from runctl.archive.repository import FileRepository
from runctl.model.archive import WRITING_SUFFIX
from tests.simulation.virtual_loop import CURRENT_PROCESS

DIRECTORY_NAMES = (".", "files", "manifests")
CAPACITY_BYTES = 2**34
DEFAULT_LATENCY_S = 0.004


def get_scenario_directory(pid):
    return Path(tempfile.gettempdir()) / f"runctl-simulation-{pid}"


class ArchiveDisk:
    """A snapshot has the content of each file, by its path in `directory`."""

    def __init__(self, name, random):
        self._random = random
        self.directory = get_scenario_directory(os.getpid()) / name
        # It has a hard link to every synced inode, so that no inode number is reused.
        self._link_directory = self.directory.with_name(f"{name}-inodes")
        self._link_directory.mkdir(parents=True)
        self.latency_s = DEFAULT_LATENCY_S
        # By directory name, the inode of each entry at the directory's last sync. By inode, the synced content.
        self._synced_inodes, self._synced_contents = {}, {}
        # The durable files whose copy a fault has since destroyed.
        self.destroyed_files = set()
        self.restore_snapshot({})

    async def run_in_thread(self, function, *arguments, **options):
        """The effect precedes the delay, so a crash can separate it from what the caller does next."""
        try:
            return function(*arguments, **options)
        finally:
            await asyncio.sleep(self._random.random() * self.latency_s)

    def sync_descriptor(self, descriptor):
        path, status = Path(os.readlink(f"/proc/self/fd/{descriptor}")), os.fstat(descriptor)
        if stat.S_ISREG(status.st_mode) and status.st_nlink:
            self._sync_file(path)
        elif path.is_relative_to(self.directory) and stat.S_ISDIR(status.st_mode):
            self._sync_directory(str(path.relative_to(self.directory)))

    def _sync_file(self, path):
        self._synced_contents[self._retain_inode(path)] = path.read_bytes()

    def _sync_directory(self, name):
        self._synced_inodes[name] = inodes = self._list_inodes(name)
        for entry_name, inode in inodes.items():
            if inode not in self._synced_contents:
                self._retain_inode(self.directory / name / entry_name)

    def _retain_inode(self, path):
        if (inode := path.stat().st_ino) not in self._synced_contents:
            os.link(path, self._link_directory / str(inode))
            self._synced_contents[inode] = b""
        return inode

    def _list_inodes(self, name):
        with os.scandir(self.directory / name) as entries:
            return {entry.name: entry.inode() for entry in entries if entry.is_file()}

    def take_snapshot(self):
        """Return what a power loss would certainly leave."""
        return {
            Path(name, entry_name): self._synced_contents[inode]
            for name in DIRECTORY_NAMES
            for entry_name, inode in self._synced_inodes[name].items()
        }

    def restore_snapshot(self, snapshot):
        """Every file gets a new inode, so the open files of a killed process cannot reach it."""
        shutil.rmtree(self.directory, ignore_errors=True)
        for name in DIRECTORY_NAMES:
            (self.directory / name).mkdir(exist_ok=True)
        for path, content in snapshot.items():
            (self.directory / path).write_bytes(content)
            self._sync_file(self.directory / path)
        for name in DIRECTORY_NAMES:
            self._sync_directory(name)

    def lose_power(self, random):
        """Each directory keeps all or none of its unsynced changes. No file keeps its unsynced content."""
        for name in DIRECTORY_NAMES:
            if random.random() < 0.5:
                self._sync_directory(name)
        self.restore_snapshot(self.take_snapshot())

    def list_file_names(self):
        return sorted(self._list_inodes("files"))

    def read_durable_copies(self):
        """Return the path of each intact copy, by its manifest's file, that exists now and after any power loss."""
        inodes, synced_inodes = self._list_inodes("files"), set(self._synced_inodes["files"].values())
        copies = {}
        for name, manifest_inode in sorted(self._list_inodes("manifests").items()):
            if name.endswith(".json") and name in self._synced_inodes["manifests"]:
                file = decode_manifest(self._synced_contents[manifest_inode], name).file
                for file_name in {file.name, file.name + WRITING_SUFFIX} & inodes.keys():
                    inode = inodes[file_name]
                    if inode in synced_inodes and compute_sha256(self._synced_contents[inode]) == file.sha256:
                        copies[file] = self.directory / "files" / file_name
        return copies


def compute_sha256(content):
    return hashlib.sha256(content).hexdigest()


class InlineExecutor:
    def __init__(self, _thread_count):
        pass

    def submit(self, function, *arguments):
        future = concurrent.futures.Future()
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
        return future

    def shutdown(self, wait):
        pass


def virtualize_file_access(disks):
    """Replace the threads, syncs and wall-clock inputs of archivers. `disks` are by process name."""

    def run_in_thread(function, *arguments, **options):
        if (process := CURRENT_PROCESS.get()) and process.name in disks:
            return disks[process.name].run_in_thread(function, *arguments, **options)
        # An agent syncs its alerts in a thread, and has no directory.
        return asyncio.sleep(DEFAULT_LATENCY_S)

    patch("asyncio.to_thread", run_in_thread).start()
    if disks:
        patch("os.fsync", lambda descriptor: disks[CURRENT_PROCESS.get().name].sync_descriptor(descriptor)).start()
        patch("shutil.disk_usage", lambda _: SimpleNamespace(total=CAPACITY_BYTES, free=CAPACITY_BYTES)).start()
        patch.object(FileRepository, "read_check_time", lambda _, name: name).start()
        for module in ("transfers", "file_server"):
            patch(f"runctl.archive.{module}.ThreadPoolExecutor", InlineExecutor).start()
