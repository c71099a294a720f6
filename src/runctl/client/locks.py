"""Client methods for control locks."""

from runctl.api.schemas.locks import AcquireLockRequest, ControlLock, ReleaseLockRequest
from runctl.client.base import ClientBase, build_command


class LockMethods(ClientBase):
    def list_locks(self) -> list[ControlLock]:
        return self.get("/locks", list[ControlLock])

    def acquire_lock(
        self,
        partition: str | None = None,
        *,
        force: bool = False,
        reason: str = "",
        expected_holder: str | None = None,
        request_id: str | None = None,
    ) -> ControlLock:
        body = build_command(
            AcquireLockRequest,
            request_id,
            partition=partition,
            force=force,
            reason=reason,
            expected_holder=expected_holder,
        )
        return self.post("/locks/acquire", ControlLock, body)

    def release_lock(self, partition: str | None = None, *, request_id: str | None = None) -> ControlLock:
        body = build_command(ReleaseLockRequest, request_id, partition=partition)
        return self.post("/locks/release", ControlLock, body)
