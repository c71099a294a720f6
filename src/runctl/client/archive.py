"""Client methods for the file catalogue."""

from collections.abc import Iterable
from pathlib import Path

from runctl.api.errors import NotFoundError
from runctl.api.schemas.archive import (
    DownloadReport,
    FileInfo,
    MarkCopiedRequest,
    MarkCopiedResult,
    ReleaseRequest,
    ReleaseResult,
)
from runctl.client.base import ClientBase, build_command
from runctl.client.data import ProgressCallback
from runctl.client.download import Download


class ArchiveMethods(ClientBase):
    def list_files(
        self,
        *,
        run_number: int | None = None,
        dump_number: int | None = None,
        search: str | None = None,
        require_archived: bool = False,
    ) -> list[FileInfo]:
        """With `require_archived`, a run or dump that is not completely archived raises CommandRefusedError."""
        files: list[FileInfo] = []
        selection = {
            "run": run_number,
            "dump": dump_number,
            "search": search,
            "require_archived": require_archived or None,
        }
        while page := self.get("/files", list[FileInfo], {**selection, "after": files[-1].name if files else None}):
            files += page
        return files

    def get_file(self, name: str) -> FileInfo:
        for file in self.get("/files", list[FileInfo], {"name": name}):
            return file
        raise NotFoundError(f"{name} has been released or withdrawn; see `runctl get files`")

    def download_files(
        self, files: Iterable[FileInfo], output_directory: Path | str, on_progress: ProgressCallback | None = None
    ) -> DownloadReport:
        """Download `files` and check their SHA-256. Calling it again resumes an interrupted download."""
        unique_files = {file.name: file for file in files}.values()
        report = DownloadReport(files=[], size_bytes=0, transferred_bytes=0)
        total_bytes = sum(file.size_bytes for file in unique_files)

        def report_offset(offset: int) -> None:
            if on_progress:
                on_progress((report.size_bytes + offset) / total_bytes, report.size_bytes + offset)

        for file in unique_files:
            download = Download(self, file, report_offset)
            report.files.append(str(download.write_file(Path(output_directory))))
            report.size_bytes += file.size_bytes
            report.transferred_bytes += download.transferred_bytes
        return report

    def mark_files_copied(
        self,
        location: str,
        *,
        names: Iterable[str] = (),
        run_numbers: Iterable[int] = (),
        dump_numbers: Iterable[int] = (),
        request_id: str | None = None,
    ) -> MarkCopiedResult:
        body = build_command(
            MarkCopiedRequest,
            request_id,
            names=list(names),
            runs=list(run_numbers),
            dumps=list(dump_numbers),
            location=location,
        )
        return self.post("/files/mark-copied", MarkCopiedResult, body)

    def release_files(
        self,
        reason: str,
        *,
        names: Iterable[str] = (),
        run_numbers: Iterable[int] = (),
        dump_numbers: Iterable[int] = (),
        dry_run: bool = False,
        force: bool = False,
        request_id: str | None = None,
    ) -> ReleaseResult:
        """Without `force`, it is refused if a file lacks a required off-site mark, or a check cannot be made."""
        body = build_command(
            ReleaseRequest,
            request_id,
            names=list(names),
            runs=list(run_numbers),
            dumps=list(dump_numbers),
            reason=reason,
            dry_run=dry_run,
            force=force,
        )
        return self.post("/files/release", ReleaseResult, body)
