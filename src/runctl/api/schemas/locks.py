"""Control locks."""

from datetime import datetime

from runctl.api.schemas.base import CommandRequest, ExpectedValue, ResponseModel, UserText


class ControlLock(ResponseModel):
    """`holder` is null while the lock is free."""

    partition: str
    holder: str | None = None
    acquired_time: datetime | None = None
    reason: str = ""


class ReleaseLockRequest(CommandRequest):
    partition: str | None = None


class AcquireLockRequest(ReleaseLockRequest):
    """`force` takes the lock over from another holder, and requires a `reason`.

    A takeover is refused unless `expected_holder` holds the lock.
    """

    force: bool = False
    reason: UserText = ""
    expected_holder: ExpectedValue = None
