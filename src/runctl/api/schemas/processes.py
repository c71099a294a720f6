"""Supervised processes, their output, and restarts."""

import base64
from datetime import datetime
from typing import Literal, Self

from runctl.api.schemas.base import CommandRequest, ExpectedValue, NormalizedName, ResponseModel
from runctl.model.control import PartitionState
from runctl.model.identifiers import NodeKind
from runctl.protocol.processes import ProcessState

DEFAULT_LINE_COUNT = 200


class ProcessInfo(ResponseModel):
    name: str
    kind: NodeKind
    server: str | None
    pid: int | None
    state: ProcessState
    restart_count: int
    last_error: str
    software_version: str
    # The remaining fields are null for built-in daemons. The last two are set only with follows_run_state.
    epoch: int | None
    run_state: PartitionState | None
    run_number: int | None
    ports: dict[str, int] = {}


class ReplicaAddress(ResponseModel):
    """One named port of a ready replica."""

    replica: str
    index: int
    epoch: int
    server: str
    port_name: str
    host: str
    port: int


class ProcessOutput(ResponseModel):
    text: str
    # Pass it to the next request to get what follows `text`.
    cursor: str
    # The exact bytes, if they are not valid UTF-8. `text` then has U+FFFD for the invalid ones.
    data_base64: str | None = None

    @classmethod
    def from_bytes(cls, data: bytes, cursor: str) -> Self:
        text = data.decode(errors="replace")
        data_base64 = None if text.encode() == data else base64.b64encode(data).decode()
        return cls(text=text, cursor=cursor, data_base64=data_base64)

    def to_bytes(self) -> bytes:
        return base64.b64decode(self.data_base64) if self.data_base64 else self.text.encode()


class RestartProcessRequest(CommandRequest):
    """The command is refused unless the process is running, and still has `pid`, if given."""

    pid: int | None = None


class CancelRestartRequest(CommandRequest):
    """The command is refused unless `restart_id` is the `id` of the rolling restart that is running."""

    restart_id: ExpectedValue = None


class RebootRequest(CommandRequest):
    """An empty `racks` means every rack."""

    racks: list[NormalizedName] = []


class RollingRestartInfo(ResponseModel):
    id: str = ""
    state: Literal["running", "finished", "cancelled", "failed"]
    operator: str
    start_time: datetime
    rack_count: int
    remaining_racks: list[str]
    waiting_for: str
    # The servers whose agent was unreachable when their rack's turn came.
    skipped_servers: list[str]
    is_reboot: bool = False
    failure: str = ""
