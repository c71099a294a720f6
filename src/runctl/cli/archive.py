"""Commands for the file catalogue."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from runctl.api.errors import BadInputError, CommandRefusedError, UnavailableError
from runctl.cli.data import DumpOption, RunOption
from runctl.cli.options import RequestIdOption, SearchOption, create_client
from runctl.cli.output import print_result, print_table
from runctl.cli.progress import show_transfer_progress
from runctl.model.formatting import format_bytes, format_count
from runctl.model.health import format_names

NamesArgument = Annotated[list[str] | None, typer.Argument(metavar="[FILE]...", help="Names from `get files`.")]
RunsOption = Annotated[list[int] | None, typer.Option(metavar="N", help="Every file of this run. Repeatable.")]
DumpsOption = Annotated[list[int] | None, typer.Option(metavar="N", help="Every file of this dump. Repeatable.")]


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
            ("copied_to", lambda file: file.offsite_copy and file.offsite_copy.location),
        ],
    )


def download_files(
    output: Annotated[Path, typer.Option(metavar="DIR", help="The output directory. No file in it is overwritten.")],
    names: NamesArgument = None,
    run: RunsOption = None,
    dump: DumpsOption = None,
) -> None:
    """Copy archive files to this machine, and check their SHA-256. Repeat the command to resume it."""
    if not (names or run or dump):
        raise BadInputError("give file names, --run N or --dump N")
    client = create_client()
    queries = {f"run {number}": partial(client.list_files, run_number=number) for number in run or ()}
    queries |= {f"dump {number}": partial(client.list_files, dump_number=number) for number in dump or ()}
    # A later `mark-copied` or `release` of a run or dump would also select the files that are missing now.
    groups, incomplete_labels = {}, []
    for label, list_group in queries.items():
        try:
            groups[label] = list_group(require_archived=True)
        except (CommandRefusedError, UnavailableError):
            groups[label] = list_group()
            incomplete_labels.append(label)
    files = [client.get_file(name) for name in names or ()]
    for label, group in groups.items():
        if not group:
            raise CommandRefusedError(f"{label} has no archive files: it is released, or not archived yet")
        if names := [file.name for file in group if file.overlapping_files]:
            raise CommandRefusedError(
                f"{format_names(names)} of {label} share ticks with other files, so fragments could be copied twice; "
                "try again once they have been rewritten, or download them by name"
            )
        files += group
    with show_transfer_progress("Downloading") as on_progress:
        report = client.download_files(files, output, on_progress)
    if incomplete_labels:
        raise CommandRefusedError(
            f"downloaded {format_count(len(report.files), 'file')}, but {incomplete_labels[0]} is not known to be "
            "completely archived; repeat this command until it succeeds, before `runctl mark-copied` or `release`"
        )
    summary = f"Checked the SHA-256 of {format_count(len(report.files), 'file')} with {format_bytes(report.size_bytes)}"
    print_result(
        report, "\n".join([*report.files, f"{summary}; transferred {format_bytes(report.transferred_bytes)}."])
    )


def mark_files_copied(
    location: Annotated[str, typer.Option(help="Where the copy is, such as a URL or a tape's label.")],
    names: NamesArgument = None,
    run: RunsOption = None,
    dump: DumpsOption = None,
    request_id: RequestIdOption = None,
) -> None:
    """Record that archive files have been copied off site."""
    result = create_client().mark_files_copied(
        location, names=names or (), run_numbers=run or (), dump_numbers=dump or (), request_id=request_id
    )
    print_result(result, "\n".join([*result.marked, f"Marked {format_count(len(result.marked), 'file')} as copied."]))


def release_files(
    reason: Annotated[str, typer.Option(help="For the event log, such as 'copied to tape' or 'test run'.")],
    names: NamesArgument = None,
    run: RunsOption = None,
    dump: DumpsOption = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would be released.")] = False,
    force: Annotated[
        bool,
        typer.Option(
            "--force", help="Release files that lack a required off-site mark, or skip a check that cannot be made."
        ),
    ] = False,
    request_id: RequestIdOption = None,
) -> None:
    """Permanently delete archive files that have been copied off site or are only tests."""
    result = create_client().release_files(
        reason,
        names=names or (),
        run_numbers=run or (),
        dump_numbers=dump or (),
        dry_run=dry_run,
        force=force,
        request_id=request_id,
    )
    kept_lines = [f"Kept {name}: {cause}." for name, cause in result.kept.items()]
    if kept_lines and not result.released:
        raise CommandRefusedError("\n".join(["no file was released", *kept_lines]))
    verb = "Would release" if dry_run else "Released"
    summary = f"{verb} {format_count(len(result.released), 'file')} with {format_bytes(result.released_bytes)}."
    print_result(result, "\n".join([*result.released, *kept_lines, summary]))
