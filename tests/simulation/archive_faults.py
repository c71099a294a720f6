"""Seeded faults of the archivers and their controller, and an operator who releases files."""

import asyncio
import contextlib
import logging
from pathlib import Path

from runctl.model.identifiers import NodeKind
from runctl.protocol.archive import FileSelection, ReleaseArchiveFiles
from runctl.transport.errors import TransportError
from tests.simulation import faults
from tests.simulation.archive_disk import DEFAULT_LATENCY_S

logger = logging.getLogger(__name__)

# The longest outlasts the 10 s after which the file of a silent archiver is archived again.
FAULT_DURATIONS_S = (0.05, 0.5, 2.0, 4.0, 4.0, 14.0)
ARCHIVING_TIMEOUT_S = 60.0


class ArchiveFaults:
    """Each fault is a coroutine method that returns once it has been repaired."""

    def __init__(self, cluster, oracle, operator):
        self._cluster, self._oracle, self._operator, self._random = cluster, oracle, operator, cluster.random
        self._names = cluster.list_names(NodeKind.ARCHIVER)
        # Only these ever lose a copy, so no data is lost.
        self._damaged_names = self._names[: cluster.spec.replica_count - 1]
        self._archiver_faults = [
            self.fail_archivers,
            self.fail_archivers,
            self.slow_down_disk,
            self.wipe_disk,
            self.roll_back_disk,
            self.damage_copy,
            self.unmount_only_copies,
            self.release_files,
            self.release_files,
        ]

    async def inject_faults(self, includes_controller, max_duration_s):
        """A fault of the controller would be a second one for capture, so it needs `includes_controller`."""
        choices = self._archiver_faults + [self.fail_run_controller] * 3 * includes_controller
        async with asyncio.TaskGroup() as group:
            for _ in range(self._random.randint(1, 4) if self._names else 0):
                await asyncio.sleep(self._random.uniform(0, 2.5))
                fault, duration_s = self._random.choice(choices), self._random.choice(FAULT_DURATIONS_S)
                logger.info("fault %s begins, for %.2f s", fault.__name__, min(duration_s, max_duration_s))
                group.create_task(fault(min(duration_s, max_duration_s)))

    async def finish_archiving(self, fragments):
        """Archive the backlog under further faults, and check the result against the logs' `fragments`."""
        if not self._names:
            return
        await self.inject_faults(includes_controller=True, max_duration_s=max(FAULT_DURATIONS_S))
        await self.wait_until_archived(fragments)

    async def wait_until_archived(self, fragments):
        deadline = self._cluster.loop.time() + ARCHIVING_TIMEOUT_S
        while work := self._oracle.describe_remaining_work(fragments):
            assert self._cluster.loop.time() < deadline, f"F8: {work}, although every fault has ended"
            await asyncio.sleep(0.5)
        self._oracle.check_records(fragments)

    @contextlib.contextmanager
    def stop_archivers(self, names=None):
        for name in (names := self._names if names is None else names):
            self._cluster.kill_node(name)
        yield
        for name in names:
            self._cluster.start_node(name)

    async def fail_archivers(self, duration_s):
        cluster, names = self._cluster, self._random.sample(self._names, self._random.choice([1, 1, 2, 3]))
        fault = self._random.choice([faults.kill_nodes, faults.pause_nodes, faults.cut_power, isolate_nodes])
        logger.info("the fault is %s of %s", fault.__name__, names)
        await hold_generator(fault(cluster, names), duration_s)

    async def fail_run_controller(self, duration_s):
        fault = self._random.choice([faults.kill_nodes, faults.pause_nodes])
        await hold_generator(fault(self._cluster, [self._cluster.read_term(None).node]), min(duration_s, 2.0))

    async def slow_down_disk(self, duration_s):
        disk = self._cluster.archive_disks[self._random.choice(self._names)]
        disk.latency_s = self._random.choice([0.1, 1.0, 3.0])
        await asyncio.sleep(duration_s)
        disk.latency_s = DEFAULT_LATENCY_S

    async def wipe_disk(self, _duration_s):
        self._replace_disk(self._random.choice(self._damaged_names), {})

    async def roll_back_disk(self, duration_s):
        name = self._random.choice(self._damaged_names)
        snapshot = self._cluster.archive_disks[name].take_snapshot()
        await asyncio.sleep(duration_s)
        self._replace_disk(name, snapshot)

    async def damage_copy(self, _duration_s):
        name = self._random.choice(self._damaged_names)
        snapshot = self._cluster.archive_disks[name].take_snapshot()
        if paths := sorted(path for path in snapshot if path.parent == Path("files") and snapshot[path]):
            path = self._random.choice(paths)
            content = bytearray(snapshot[path])
            content[self._random.randrange(len(content))] ^= 1
            self._replace_disk(name, snapshot | {path: bytes(content)})

    async def unmount_only_copies(self, duration_s):
        """One archiver works alone, loses its volume, and gets it back after its files have been archived again."""
        name = self._random.choice(self._damaged_names)
        with self.stop_archivers([other for other in self._names if other != name]):
            await asyncio.sleep(2.5)
            snapshot = self._cluster.archive_disks[name].take_snapshot()
            self._replace_disk(name, {})
        await asyncio.sleep(duration_s)
        self._replace_disk(name, snapshot)

    async def release_files(self, _duration_s):
        files = self._oracle.list_stored_files()
        files = self._random.sample(files, min(len(files), self._random.randint(1, 6)))
        if names := tuple(file.name for file in files if self._oracle.download_file(file)):
            with contextlib.suppress(TransportError):
                request = ReleaseArchiveFiles(FileSelection(names), "operator", "downloaded", is_forced=True)
                await self._operator.controller.call(request, 2.0)

    def _replace_disk(self, name, snapshot):
        disk = self._cluster.archive_disks[name]
        self._oracle.has_disk_returned |= bool(snapshot)
        disk.destroyed_files.update(disk.read_durable_copies())
        with self.stop_archivers([name]):
            disk.restore_snapshot(snapshot)


def isolate_nodes(cluster, names):
    hosts = [faults.get_host(cluster, name) for name in names]
    return faults.cut_links(cluster, hosts, faults.list_hosts(cluster), cluster.random.random() < 0.5)


async def hold_generator(fault, duration_s):
    for _ in fault:
        await asyncio.sleep(duration_s)
