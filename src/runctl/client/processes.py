"""Client methods for supervised processes."""

from runctl.api.schemas.base import CommandRequest
from runctl.api.schemas.processes import (
    DEFAULT_LINE_COUNT,
    ProcessInfo,
    ProcessOutput,
    RestartProcessRequest,
    RollingRestartInfo,
)
from runctl.client.base import ClientBase, build_command, quote_segment


class ProcessMethods(ClientBase):
    def list_processes(self) -> list[ProcessInfo]:
        return self.get("/processes", list[ProcessInfo])

    def get_process(self, name: str) -> ProcessInfo:
        return self.get(f"/processes/{quote_segment(name)}", ProcessInfo)

    def read_process_output(
        self, name: str, *, cursor: str | None = None, line_count: int = DEFAULT_LINE_COUNT
    ) -> ProcessOutput:
        parameters = {"cursor": cursor, "line_count": line_count}
        return self.get(f"/processes/{quote_segment(name)}/logs", ProcessOutput, parameters)

    def restart_process(self, name: str, pid: int) -> ProcessInfo:
        body = RestartProcessRequest(pid=pid)
        return self.post(f"/processes/{quote_segment(name)}/restart", ProcessInfo, body, is_idempotent=True)

    def get_rolling_restart(self) -> RollingRestartInfo:
        return self.get("/restart", RollingRestartInfo)

    def start_rolling_restart(self, *, request_id: str | None = None) -> RollingRestartInfo:
        body = build_command(CommandRequest, request_id)
        return self.post("/restart", RollingRestartInfo, body)

    def cancel_rolling_restart(self, *, request_id: str | None = None) -> RollingRestartInfo:
        body = build_command(CommandRequest, request_id)
        return self.post("/restart/cancel", RollingRestartInfo, body)
