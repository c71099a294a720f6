"""Applying the configuration file, and its history."""

from datetime import datetime
from typing import Annotated

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, ResponseModel

# The command is refused unless this, if given, is the current generation.
ExpectedGeneration = Annotated[int | None, Field(ge=0, exclude_if=lambda value: value is None)]


class ApplyRequest(CommandRequest):
    """`text` is the YAML file. `filename` appears in error messages."""

    text: str
    filename: str = Field(default="configuration", max_length=4096)
    expected_generation: ExpectedGeneration = None
    dry_run: bool = False


class RollbackRequest(CommandRequest):
    """The default `generation` is the one before `expected_generation`. Only a dry run may omit both."""

    generation: int | None = Field(default=None, ge=1, lt=2**63)
    expected_generation: ExpectedGeneration = None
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
