"""Finds the archive files that have fewer than `replica_count` recently confirmed copies.

A repair waits for a silent or failed archiver. Health does not, because one more fault could destroy those files.
"""

import asyncio

from runctl.archive_control.run.archivers import ArchiverView
from runctl.model.archive import ArchiveFile
from runctl.protocol.archive import CopyState
from runctl.reconciliation.servers.membership import Membership

# After its latest report, an archiver's copies count for this long, which outlasts a restart of its process.
UNREACHABLE_TIMEOUT_S = 3.0
# The same while it sends heartbeats. It answers a poll only after the poll's deletions and syncs.
REPORT_TIMEOUT_S = 10.0


def _is_unavailable(view: ArchiverView, membership: Membership) -> bool:
    member = view.member
    if view.has_failed_volume or (view.report is None and not member.is_alive and membership.is_state_known(member)):
        return True
    timeout_s = REPORT_TIMEOUT_S if member.is_reachable or view.report is None else UNREACHABLE_TIMEOUT_S
    return asyncio.get_running_loop().time() - view.last_heartbeat_time >= timeout_s


class CopyShortages:
    """The result of one pass. Call `add_file` for each file that may lack a copy and cannot be archived again."""

    def __init__(self, views: list[ArchiverView], membership: Membership) -> None:
        self._replica_count = membership.spec.replica_count
        self.unavailable_views = {view for view in views if _is_unavailable(view, membership)}
        # An archiver that has sent no inventory in this term may hold any file.
        unknown_views = {view for view in views if view.report is None}
        self._unknown_count = len(unknown_views)
        # Until its timeout, such an archiver causes no shortage. The previous controller's alarms stay instead.
        self.awaited_count = len(unknown_views - self.unavailable_views)
        # By file name, the error of a copy that may be the last one.
        self.read_errors: dict[str, str] = {}
        self.lost_names: list[str] = []
        # The files that may have all their copies, if those on `unavailable_views` are intact.
        self.unconfirmed_count = 0
        self.missing_count = 0

    def has_shortage(self, file: ArchiveFile, holders: list[ArchiverView]) -> bool:
        confirmed_count = sum(view.has_intact_copy(file) and view not in self.unavailable_views for view in holders)
        return confirmed_count + self.awaited_count < self._replica_count

    def add_file(self, file: ArchiveFile, holders: list[ArchiverView]) -> None:
        """`holders` are the archivers whose last inventory has a copy of `file` in any state."""
        intact_count = sum(view.has_intact_copy(file) for view in holders)
        copies = {view.member.node.server.name: view.copies.get(file.name) for view in holders}
        errors = [f"on {server}, {copy.read_error}" for server, copy in copies.items() if copy and copy.read_error]
        has_copy = intact_count or any(copy and copy.state is CopyState.STAGED for copy in copies.values())
        if errors and not has_copy:
            self.read_errors[file.name] = errors[-1]
        elif not has_copy and not self._unknown_count:
            self.lost_names.append(file.name)
        elif self.unavailable_views and (not has_copy or intact_count + self._unknown_count >= self._replica_count):
            self.unconfirmed_count += 1
        else:
            self.missing_count += 1
