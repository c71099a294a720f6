"""The etcd members, and the restoration of backups."""

from typing import Annotated, Literal

from pydantic import Field

from runctl.api.schemas.base import JsonTick, NormalizedName, RequestModel, ResponseModel

MAX_RESTORED_KEY_COUNT = 5000
MAX_RESTORED_BYTES = 6 * 2**20


class StoreMember(ResponseModel):
    server: str
    # "voter", "learner", "starting", "waiting" or "unreachable".
    state: str
    is_leader: bool = False
    has_leader: bool = False
    reason: str = ""


class RecoverStoreRequest(RequestModel):
    absent_servers: Annotated[list[NormalizedName], Field(min_length=1)]


class RestoreRequest(RequestModel):
    """One page of a backup. The fields are those of the backup file."""

    format_version: int
    cluster: str
    tick: JsonTick
    values: Annotated[dict[str, str], Field(max_length=MAX_RESTORED_KEY_COUNT)]
    dry_run: bool = False


class RenumberedRecord(ResponseModel):
    """A run or dump of a backup, whose number the store uses for a different one, or that it has under another."""

    kind: Literal["run", "dump"]
    backup_number: int
    # A dry run reserves no number, so the restore can give a higher one.
    number: int


class RestoreResult(ResponseModel):
    restored_key_count: int
    renumbered: list[RenumberedRecord] = []


class BackupInfo(ResponseModel):
    file: str
    revision: int
    key_count: int
