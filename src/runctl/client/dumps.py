"""Client methods for dumps and alert sources."""

import msgspec

from runctl.api.schemas.dumps import (
    CancelDrillRequest,
    DumpDescription,
    DumpInfo,
    MutedSources,
    MuteRequest,
    UnmuteRequest,
)
from runctl.api.schemas.runs import StoredRecord
from runctl.client.base import ClientBase, build_command
from runctl.model.control import DumpRecord


class DumpMethods(ClientBase):
    def list_dumps(
        self, *, limit: int | None = None, before: int | None = None, search: str | None = None
    ) -> list[DumpInfo]:
        return self.get("/dumps", list[DumpInfo], {"limit": limit, "before": before, "search": search})

    def get_dump(self, number: int) -> DumpDescription:
        return self.get(f"/dumps/{number}", DumpDescription)

    def get_dump_record(self, number: int) -> DumpRecord:
        return msgspec.json.decode(self.get(f"/dumps/{number}/record", StoredRecord).record, type=DumpRecord)

    def cancel_drill(self, number: int, *, request_id: str | None = None) -> DumpDescription:
        return self.post("/dumps/cancel", DumpDescription, build_command(CancelDrillRequest, request_id, number=number))

    def mute_source(self, source: str, reason: str, *, request_id: str | None = None) -> MutedSources:
        body = build_command(MuteRequest, request_id, source=source, reason=reason)
        return self.post("/alerts/mute", MutedSources, body)

    def unmute_source(self, source: str, *, request_id: str | None = None) -> MutedSources:
        return self.post("/alerts/unmute", MutedSources, build_command(UnmuteRequest, request_id, source=source))
