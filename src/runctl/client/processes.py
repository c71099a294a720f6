"""Client methods for supervised processes."""

from collections.abc import Iterable
from datetime import datetime

from runctl.api.schemas.base import CommandRequest
from runctl.api.schemas.processes import (
    DEFAULT_LINE_COUNT,
    CancelRestartRequest,
    ProcessInfo,
    ProcessOutput,
    RebootRequest,
    ReplicaAddress,
    RestartProcessRequest,
    RollingRestartInfo,
)
from runctl.client.base import ClientBase, build_command, quote_segment
from runctl.client.output_lines import (
    MAX_OUTPUT_PAGE_COUNT,
    OLDEST_OUTPUT_CURSOR,
    OutputLine,
    merge_output_lines,
    parse_output_lines,
)


class ProcessMethods(ClientBase):
    def list_processes(self) -> list[ProcessInfo]:
        return self.get("/processes", list[ProcessInfo])

    def get_process(self, name: str) -> ProcessInfo:
        return self.get(f"/processes/{quote_segment(name)}", ProcessInfo)

    def resolve_process(self, name: str, port_name: str | None = None) -> list[ReplicaAddress]:
        """Return the addresses of a declared process's ready replicas."""
        return self.get(f"/processes/{quote_segment(name)}/addresses", list[ReplicaAddress], {"port_name": port_name})

    def read_process_output(
        self, name: str, *, cursor: str | None = None, line_count: int = DEFAULT_LINE_COUNT
    ) -> ProcessOutput:
        parameters = {"cursor": cursor, "line_count": line_count}
        return self.get(f"/processes/{quote_segment(name)}/logs", ProcessOutput, parameters)

    def list_output_lines(
        self, names: Iterable[str], since: datetime | None = None, until: datetime | None = None
    ) -> list[OutputLine]:
        """Return the retained lines of the processes `names` in that range, merged in the order of their times."""

        def read_lines(name: str) -> list[OutputLine]:
            pages = [self.read_process_output(name, cursor=OLDEST_OUTPUT_CURSOR)]
            while pages[-1].text and len(pages) < MAX_OUTPUT_PAGE_COUNT:
                pages.append(self.read_process_output(name, cursor=pages[-1].cursor))
            return parse_output_lines(name, "".join(page.text for page in pages))

        return merge_output_lines(map(read_lines, names), since, until)

    def restart_process(self, name: str, pid: int | None = None, *, request_id: str | None = None) -> ProcessInfo:
        body = build_command(RestartProcessRequest, request_id, pid=pid)
        return self.post(f"/processes/{quote_segment(name)}/restart", ProcessInfo, body)

    def get_rolling_restart(self) -> RollingRestartInfo:
        return self.get("/restart", RollingRestartInfo)

    def start_rolling_restart(self, *, request_id: str | None = None) -> RollingRestartInfo:
        body = build_command(CommandRequest, request_id)
        return self.post("/restart", RollingRestartInfo, body)

    def start_rolling_reboot(self, racks: Iterable[str] = (), *, request_id: str | None = None) -> RollingRestartInfo:
        """Reboot `racks`, or all. It is followed and cancelled like a rolling restart."""
        return self.post("/reboot", RollingRestartInfo, build_command(RebootRequest, request_id, racks=list(racks)))

    def cancel_rolling_restart(
        self, *, restart_id: str | None = None, request_id: str | None = None
    ) -> RollingRestartInfo:
        body = build_command(CancelRestartRequest, request_id, restart_id=restart_id)
        return self.post("/restart/cancel", RollingRestartInfo, body)
