"""Commands for the file catalogue."""

from typing import Annotated

import typer

from runctl.api.errors import CommandRefusedError
from runctl.cli.data import DumpOption, RunOption
from runctl.cli.options import SearchOption, create_client
from runctl.cli.output import format_bytes, print_result, print_table


def list_files(
    run: RunOption = None,
    dump: DumpOption = None,
    search: SearchOption = None,
    checksums: Annotated[bool, typer.Option("--checksums", help="Print the input of `sha256sum --check`.")] = False,
) -> None:
    """List the archive files at the surface."""
    files = create_client().list_files(run_number=run, dump_number=dump, search=search)
    if checksums:
        print_result(files, "\n".join(f"{file.sha256}  {file.name}" for file in files))
        return
    print_table(
        files,
        [
            "name",
            "slots",
            "start_tick",
            "stop_tick",
            ("size", lambda file: format_bytes(file.size_bytes)),
            ("servers", lambda file: [copy.server for copy in file.copies]),
        ],
    )


def release_files(
    reason: Annotated[str, typer.Option(help="For the event log, such as 'copied to tape' or 'test run'.")],
    names: Annotated[list[str] | None, typer.Argument(metavar="[FILE]...", help="Names from `get files`.")] = None,
    run: Annotated[list[int] | None, typer.Option(metavar="N", help="Every file of this run. Repeatable.")] = None,
    dump: Annotated[list[int] | None, typer.Option(metavar="N", help="Every file of this dump. Repeatable.")] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would be released.")] = False,
) -> None:
    """Permanently delete archive files that have been copied off site or are only tests."""
    result = create_client().release_files(
        reason, names=names or (), run_numbers=run or (), dump_numbers=dump or (), dry_run=dry_run
    )
    kept_lines = [f"Kept {name}: {cause}." for name, cause in result.kept.items()]
    if kept_lines and not result.released:
        raise CommandRefusedError("\n".join(["no file was released", *kept_lines]))
    verb = "Would release" if dry_run else "Released"
    summary = f"{verb} {len(result.released)} files with {format_bytes(result.released_bytes)}."
    print_result(result, "\n".join([*result.released, *kept_lines, summary]))
