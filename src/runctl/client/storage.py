"""Client methods for disks, drains and lost storage servers."""

from runctl.api.schemas.storage import CapacityInfo, DiskInfo, DrainInfo, LossDeclaration, ServerRequest
from runctl.client.base import ClientBase, build_command, quote_segment


def _build_request(server: str, reason: str, request_id: str | None) -> ServerRequest:
    return build_command(ServerRequest, request_id, server=server, reason=reason)


class StorageMethods(ClientBase):
    def list_storage(self) -> list[DiskInfo]:
        return self.get("/storage", list[DiskInfo])

    def list_capacity(self) -> list[CapacityInfo]:
        return self.get("/capacity", list[CapacityInfo])

    def get_drain(self, server: str) -> DrainInfo:
        return self.get(f"/drains/{quote_segment(server)}", DrainInfo)

    def drain_server(self, server: str, reason: str = "", *, request_id: str | None = None) -> DrainInfo:
        """Return once the drain is recorded. `get_drain` says when the server can be rebooted."""
        return self.post("/servers/drain", DrainInfo, _build_request(server, reason, request_id))

    def undrain_server(self, server: str, reason: str = "", *, request_id: str | None = None) -> DrainInfo:
        return self.post("/servers/undrain", DrainInfo, _build_request(server, reason, request_id))

    def declare_lost(self, server: str, reason: str = "", *, request_id: str | None = None) -> LossDeclaration:
        return self.post("/servers/declare-lost", LossDeclaration, _build_request(server, reason, request_id))
