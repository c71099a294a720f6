"""Client methods for the file catalogue."""

from collections.abc import Iterable

from runctl.api.schemas.archive import FileInfo, ReleaseRequest, ReleaseResult
from runctl.client.base import ClientBase


class ArchiveMethods(ClientBase):
    def list_files(
        self, *, run_number: int | None = None, dump_number: int | None = None, search: str | None = None
    ) -> list[FileInfo]:
        files: list[FileInfo] = []
        selection = {"run": run_number, "dump": dump_number, "search": search}
        while page := self.get("/files", list[FileInfo], {**selection, "after": files[-1].name if files else None}):
            files += page
        return files

    def release_files(
        self,
        reason: str,
        *,
        names: Iterable[str] = (),
        run_numbers: Iterable[int] = (),
        dump_numbers: Iterable[int] = (),
        dry_run: bool = False,
    ) -> ReleaseResult:
        body = ReleaseRequest(
            names=list(names), runs=list(run_numbers), dumps=list(dump_numbers), reason=reason, dry_run=dry_run
        )
        return self.post("/files/release", ReleaseResult, body, is_idempotent=True)
