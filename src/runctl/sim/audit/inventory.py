"""The digests of all machines, indexed by log and by node."""

from collections import defaultdict
from collections.abc import Iterable

from runctl.model.archive import ArchiveFile, FileState, iterate_log_ranges
from runctl.model.blocks import LogId
from runctl.model.ticks import TickRange
from runctl.sim.audit.content import ContentRange, merge_content
from runctl.sim.audit.digest import MachineDigest, NodeDigest
from runctl.sim.audit.report import Violation
from runctl.storage.log_format import LOG_SUFFIX


class FileInventory:
    """`violations` are those that one node's files prove by themselves."""

    def __init__(self, digests: list[MachineDigest], catalogue: list[ArchiveFile]) -> None:
        # Any other file is not committed yet, or was left behind by a failed archiver.
        self._catalogued_names = {file.name for file in catalogue if file.state is not FileState.WITHDRAWN}
        self.stored: dict[LogId, dict[str, list[ContentRange]]] = defaultdict(dict)
        self.traced: dict[LogId, list[ContentRange]] = defaultdict(list)
        self.archived: dict[LogId, dict[str, list[ContentRange]]] = defaultdict(dict)
        self.archive_file_ranges: dict[LogId, dict[str, list[TickRange]]] = defaultdict(dict)
        self.released: dict[LogId, list[TickRange]] = defaultdict(list)
        self.violations: list[Violation] = []
        self.compared_bytes = 0
        self._add_released_files(file for file in catalogue if file.state is FileState.RELEASED)
        for digest in digests:
            for log, content in digest.traces:
                self.traced[log] += content
            for node in digest.nodes:
                self._add_node(node)
        for copies in [*self.stored.values(), *self.archived.values()]:
            copies.update({node: merge_content(content) for node, content in copies.items()})

    def _add_node(self, node: NodeDigest) -> None:
        self._add_released_files(node.released_files)
        for file in node.files:
            self.violations += file.violations
            self.compared_bytes += file.compared_bytes
            for log, content in file.logs:
                if file.name.endswith(LOG_SUFFIX):
                    self.stored[log].setdefault(node.node, []).extend(content)
                elif file.name in self._catalogued_names:
                    self.archived[log].setdefault(node.node, []).extend(content)
                    self.archive_file_ranges[log][file.name] = [part[:2] for part in content]

    def _add_released_files(self, files: Iterable[ArchiveFile]) -> None:
        for released in files:
            for slot, stream, start_tick, end_tick in iterate_log_ranges(released.stream, released.ranges):
                self.released[slot, stream].append((start_tick, end_tick))
