"""Client methods for control locks."""

from runctl.api.schemas.base import generate_request_id
from runctl.api.schemas.locks import AcquireLockRequest, ControlLock, ReleaseLockRequest
from runctl.client.base import ClientBase


class LockMethods(ClientBase):
    def list_locks(self) -> list[ControlLock]:
        return self.get("/locks", list[ControlLock])

    def acquire_lock(
        self, partition: str | None = None, *, force: bool = False, reason: str = "", request_id: str | None = None
    ) -> ControlLock:
        request_id = request_id or generate_request_id()
        body = AcquireLockRequest(partition=partition, force=force, reason=reason, request_id=request_id)
        return self.post("/locks/acquire", ControlLock, body)

    def release_lock(self, partition: str | None = None, *, request_id: str | None = None) -> ControlLock:
        body = ReleaseLockRequest(partition=partition, request_id=request_id or generate_request_id())
        return self.post("/locks/release", ControlLock, body)
