"""Client methods for the etcd members and for backups."""

from collections.abc import Iterator, Sequence
from contextlib import nullcontext
from pathlib import Path

from runctl.api.errors import BadInputError, translate_late_refusals
from runctl.api.schemas.store import (
    MAX_RESTORED_BYTES,
    MAX_RESTORED_KEY_COUNT,
    BackupInfo,
    RecoverStoreRequest,
    RestoreRequest,
    RestoreResult,
    StoreMember,
)
from runctl.client.base import ClientBase
from runctl.etcd.backup import decode_backup
from runctl.etcd.keys import STATE_PREFIX
from runctl.model.formats import UnsupportedFormatError
from runctl.node.files import write_file_atomically

BACKUP_TIMEOUT_S = 300.0


class StoreMethods(ClientBase):
    def list_store_members(self) -> list[StoreMember]:
        return self.get("/store/members", list[StoreMember])

    def recover_store(self, absent_servers: Sequence[str]) -> list[StoreMember]:
        return self.post("/store/recover", list[StoreMember], RecoverStoreRequest(absent_servers=list(absent_servers)))

    def back_up_store(self, path: Path) -> BackupInfo:
        """Write a backup to the new file `path`, with mode 0600."""
        if path.exists():
            raise BadInputError(f"{path} already exists; a backup never replaces a file")
        content = self.get_bytes("/store/backup", timeout_s=BACKUP_TIMEOUT_S)
        try:
            backup = decode_backup(content, "the API's response")
            write_file_atomically(path, content)
        except (OSError, ValueError, UnsupportedFormatError) as error:
            raise BadInputError(f"cannot write {path}: {error}") from error
        return BackupInfo(file=str(path), revision=backup.revision, key_count=len(backup.values))

    def restore_store(self, path: Path, *, dry_run: bool = False) -> RestoreResult:
        """Add the records of the backup `path` that the store lacks. An interrupted restore can be repeated."""
        from runctl.etcd.migration import migrate_backup

        try:
            backup = decode_backup(path.read_bytes(), str(path))
            # The API server migrates each page too, but one slot's keys can span pages.
            values = migrate_backup(backup.values)
        except (OSError, ValueError, UnsupportedFormatError) as error:
            raise BadInputError(str(error)) from error

        def send_pages(is_dry_run: bool) -> RestoreResult:
            key_count = 0
            for page in _split_pages(values):
                body = RestoreRequest(
                    format_version=backup.format_version,
                    cluster=backup.cluster,
                    tick=backup.tick,
                    values=page,
                    dry_run=is_dry_run,
                )
                applied_part = "the restore is partly applied and safe to repeat"
                with translate_late_refusals(applied_part) if key_count and not is_dry_run else nullcontext():
                    key_count += self.post("/store/restore", RestoreResult, body, is_idempotent=True).restored_key_count
            return RestoreResult(restored_key_count=key_count)

        # The first pass has every page validated before any is written.
        result = send_pages(True)
        return result if dry_run else send_pages(False)


def _split_pages(values: dict[str, str]) -> Iterator[dict[str, str]]:
    """A restore can end after any page, so the counters come first, and runs and dumps follow their losses and tags.

    The generations precede their files, because they can make the store renumber its own.
    """
    from runctl.etcd.shift_tables import CONFIGS
    from runctl.runs.tables import DUMPS, RUNS

    def rank_key(key: str) -> tuple[bool, bool, bool, str]:
        is_record = key.startswith((RUNS.prefix, DUMPS.prefix))
        return not key.startswith(STATE_PREFIX), not key.startswith(CONFIGS.prefix), is_record, key

    page: dict[str, str] = {}
    page_bytes = 0
    for key in sorted(values, key=rank_key):
        byte_count = len((key + values[key]).encode())
        if len(page) == MAX_RESTORED_KEY_COUNT or page_bytes + byte_count > MAX_RESTORED_BYTES:
            yield page
            page, page_bytes = {}, 0
        page[key] = values[key]
        page_bytes += byte_count
    yield page
