"""Commands for control locks."""

from typing import Annotated

import typer

from runctl.cli.options import PartitionOption, RequestIdOption, create_client
from runctl.cli.output import print_result, print_table


def list_locks() -> None:
    """Show who holds each partition's control lock."""
    print_table(create_client().list_locks(), ["partition", "holder", "acquired_time", "reason"])


def acquire_lock(
    partition: PartitionOption = None,
    force: Annotated[bool, typer.Option("--force", help="Take the lock over from its holder.")] = False,
    reason: Annotated[str, typer.Option(help="Recorded in the event log. Required with --force.")] = "",
    holder: Annotated[
        str | None, typer.Option("--from", metavar="NAME", help="The present holder. A takeover requires it.")
    ] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Take a partition's control lock, so that other operators' commands are refused."""
    lock = create_client().acquire_lock(
        partition, force=force, reason=reason, expected_holder=holder, request_id=request_id
    )
    print_result(lock, f"{lock.holder} holds the control lock of partition {lock.partition}.")


def release_lock(partition: PartitionOption = None, request_id: RequestIdOption = None) -> None:
    """Release your control lock."""
    lock = create_client().release_lock(partition, request_id=request_id)
    print_result(lock, f"The control lock of partition {lock.partition} is free.")
