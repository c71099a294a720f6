"""Applying the configuration file, and its history."""

from datetime import datetime

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, ResponseModel


class ApplyRequest(CommandRequest):
    """`text` is the YAML file. `filename` appears in error messages."""

    text: str
    filename: str = Field(default="configuration", max_length=4096)
    dry_run: bool = False


class RollbackRequest(CommandRequest):
    """The default `generation` is the one before the current one."""

    generation: int | None = Field(default=None, ge=1, lt=2**63)
    dry_run: bool = False


class ApplyResult(ResponseModel):
    """`generation` is the one in effect after the command, so a dry run does not raise it."""

    generation: int
    changes: list[str]
    dry_run: bool = False


class ConfigVersion(ResponseModel):
    generation: int
    time: datetime
    operator: str
    changes: list[str]


class ConfigText(ResponseModel):
    generation: int
    text: str
