"""Commands for the etcd members and for backups."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from runctl.api.schemas.store import StoreMember
from runctl.cli.options import create_client
from runctl.cli.output import print_result, print_table
from runctl.model.formatting import format_count


def _print_members(members: list[StoreMember]) -> None:
    print_table(members, ["server", "state", "is_leader", "has_leader", "reason"])


def list_members() -> None:
    """List the etcd members, and what each is waiting for. This works without a quorum."""
    _print_members(create_client().list_store_members())


def recover_store(
    absent_servers: Annotated[list[str], typer.Argument(help="Every server that etcd or its recovery waits for.")],
) -> None:
    """Start or recover etcd without waiting for the named servers. Writes that only they hold are lost."""
    _print_members(create_client().recover_store(absent_servers))


def back_up_store(
    file: Annotated[Path | None, typer.Argument(help="A new file. The default is runctl-store-TIME.json.gz.")] = None,
) -> None:
    """Write every key of the store to a file. It holds the configuration, and so any secrets in it."""
    info = create_client().back_up_store(file or Path(f"runctl-store-{datetime.now(UTC):%Y%m%dT%H%M%SZ}.json.gz"))
    print_result(info, f"Wrote {format_count(info.key_count, 'key')} of revision {info.revision} to {info.file}.")


def restore_store(
    file: Annotated[Path, typer.Argument(help="A file from `runctl store backup`.")],
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Check the file, and change nothing.")] = False,
) -> None:
    """Add the records of a backup that the store lacks. Newer records are kept, and capture goes on."""
    result = create_client().restore_store(file, dry_run=dry_run)
    verb = "Would restore" if dry_run else "Restored"
    lines = [f"{verb} {format_count(result.restored_key_count, 'key')}. Records that the store already has are kept."]
    for item in result.renumbered:
        outcome = "would be listed under another number" if dry_run else f"is {item.kind} {item.number}"
        cause = f"The store has a different {item.kind} {item.backup_number}, or has this one under another number"
        lines.append(f"{cause}, so that of the backup {outcome}.")
    print_result(result, "\n".join(lines))
