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
    RenumberedRecord,
    RestoreRequest,
    RestoreResult,
    StoreMember,
)
from runctl.client.base import ClientBase
from runctl.etcd.backup import decode_backup
from runctl.etcd.keys import STATE_PREFIX
from runctl.model.formats import UnsupportedFormatError
from runctl.node.files import write_new_file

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
            write_new_file(path, content)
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

        def send_pages(is_dry_run: bool, conflicts: Sequence[RenumberedRecord]) -> RestoreResult:
            key_count = 0
            renumbered: dict[tuple[str, int], RenumberedRecord] = {}
            for page in _split_pages(values, conflicts):
                body = RestoreRequest(
                    format_version=backup.format_version,
                    cluster=backup.cluster,
                    tick=backup.tick,
                    values=page,
                    dry_run=is_dry_run,
                )
                applied_part = "the restore is partly applied and safe to repeat"
                with translate_late_refusals(applied_part) if key_count and not is_dry_run else nullcontext():
                    result = self.post("/store/restore", RestoreResult, body, is_idempotent=True)
                key_count += result.restored_key_count
                renumbered |= {(item.kind, item.backup_number): item for item in result.renumbered}
            return RestoreResult(restored_key_count=key_count, renumbered=list(renumbered.values()))

        # The first pass has every page validated before any is written.
        result = send_pages(True, ())
        return result if dry_run else send_pages(False, result.renumbered)


def _split_pages(values: dict[str, str], conflicts: Sequence[RenumberedRecord]) -> Iterator[dict[str, str]]:
    """A restore can end after any page, so the counters come first, and runs and dumps follow their losses and tags.

    The generations precede their files, because they can make the store renumber its own. The API server renumbers each
    page by itself, so a page that refers to a run or dump in `conflicts` also has that record.
    """
    from runctl.etcd.shift_tables import CONFIGS, RUN_TAGS
    from runctl.runs.renumbering import list_referenced_keys
    from runctl.runs.tables import DUMPS, RUNS

    conflict_keys = {(RUNS if item.kind == "run" else DUMPS).build_key(item.backup_number) for item in conflicts}
    required_keys: dict[str, set[str]] = {}
    if conflict_keys:
        required_keys = {key: conflict_keys & {*list_referenced_keys(key, value)} for key, value in values.items()}

    def rank_key(key: str) -> tuple[bool, bool, bool, bool, str]:
        has_record = key.startswith((RUNS.prefix, DUMPS.prefix)) or bool(required_keys.get(key))
        follows_tags = has_record and not key.startswith(RUN_TAGS.prefix)
        return not key.startswith(STATE_PREFIX), not key.startswith(CONFIGS.prefix), has_record, follows_tags, key

    page: dict[str, str] = {}
    page_bytes = 0
    for key in sorted(values, key=rank_key):
        entries = {entry_key: values[entry_key] for entry_key in (key, *sorted(required_keys.get(key, ())))}
        byte_counts = {entry_key: len((entry_key + value).encode()) for entry_key, value in entries.items()}
        added_keys = entries.keys() - page.keys()
        added_bytes = sum(byte_counts[added_key] for added_key in added_keys)
        if len(page) + len(added_keys) > MAX_RESTORED_KEY_COUNT or page_bytes + added_bytes > MAX_RESTORED_BYTES:
            yield page
            page, page_bytes, added_bytes = {}, 0, sum(byte_counts.values())
        page |= entries
        page_bytes += added_bytes
    yield page
