"""Downloads one archive file. It has its final name only once it is synced and matches the catalogue's SHA-256."""

import contextlib
import errno
import fcntl
import hashlib
import os
import secrets
from collections.abc import Callable, Iterator
from io import BufferedRandom
from pathlib import Path

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.archive import FileInfo
from runctl.client.base import ClientBase, quote_segment
from runctl.node.files import sync_directory, sync_if_supported

PARTIAL_SUFFIX = ".partial"
_REQUEST_BYTES = 16 * 2**20


@contextlib.contextmanager
def _open_partial_file(partial_path: Path) -> Iterator[BufferedRandom]:
    """Yield a file to which no other download appends. Raise BlockingIOError if another one has locked it.

    Some file systems have no locks. The file then has a name of its own until the download ends.
    """
    with partial_path.open("a+b") as output:
        try:
            fcntl.flock(output, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise
        except OSError:
            pass
        else:
            yield output
            return
    private_path = partial_path.with_suffix(f".{secrets.token_hex(4)}{PARTIAL_SUFFIX}")
    try:
        with contextlib.suppress(FileNotFoundError):
            partial_path.rename(private_path)
        with private_path.open("a+b") as output:
            yield output
    finally:
        with contextlib.suppress(FileNotFoundError):
            private_path.rename(partial_path)


def _evict_cached_pages(descriptor: int) -> None:
    """Make the next read return what the disk holds. After a failed sync, the page cache has bytes that it lacks."""
    try:
        sync_if_supported(descriptor)
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def _delete_on_error(path: Path) -> Iterator[None]:
    """A failed sync is reported only once, so a later attempt must not find the bytes that it covered."""
    try:
        yield
    except OSError:
        with contextlib.suppress(OSError):
            path.unlink()
        raise


class Download:
    def __init__(self, client: ClientBase, file: FileInfo, report_offset: Callable[[int], None]) -> None:
        self._client = client
        self._file = file
        self._url_path = f"/files/{quote_segment(file.name)}/content"
        self._report_offset = report_offset
        self.transferred_bytes = 0

    def write_file(self, output_directory: Path) -> Path:
        """Continue an earlier attempt. A complete file is only verified."""
        path = output_directory.absolute() / self._file.name
        try:
            if os.path.lexists(path):
                self._verify_existing_file(path)
            else:
                output_directory.mkdir(parents=True, exist_ok=True)
                self._complete_partial_file(path)
        except BlockingIOError as error:
            raise CommandRefusedError(f"another process is downloading {path}; wait until it has ended") from error
        except OSError as error:
            raise CommandRefusedError(f"cannot write {path}: {error}") from error
        return path

    def _verify_existing_file(self, path: Path) -> None:
        with path.open("rb") as existing:
            _evict_cached_pages(existing.fileno())
            if hashlib.file_digest(existing, "sha256").hexdigest() != self._file.sha256:
                raise CommandRefusedError(
                    f"{path} exists and does not match its SHA-256; remove it or choose another output directory"
                )

    def _complete_partial_file(self, path: Path) -> None:
        with _open_partial_file(Path(f"{path}{PARTIAL_SUFFIX}")) as output:
            partial_path = Path(output.name)
            with _delete_on_error(partial_path):
                _evict_cached_pages(output.fileno())
            # The earlier attempt's bytes, or one archiver's copy, may be damaged.
            for server in [None, *(copy.server for copy in self._file.copies)]:
                if self._append_missing_bytes(output, server) == self._file.sha256:
                    output.flush()
                    with _delete_on_error(partial_path):
                        os.fsync(output.fileno())
                    partial_path.rename(path)
                    with _delete_on_error(path):
                        sync_directory(path.parent)
                    return
                output.truncate(0)
            partial_path.unlink()
        raise CommandRefusedError(
            f"no copy of {self._file.name} matches sha256={self._file.sha256}; run `runctl verify`"
        )

    def _append_missing_bytes(self, output: BufferedRandom, server: str | None) -> str:
        """Return the SHA-256 of the whole of `output`."""
        output.seek(0)
        digest = hashlib.file_digest(output, "sha256")
        while (offset := output.tell()) < self._file.size_bytes:
            self._report_offset(offset)
            parameters = {"offset": offset, "length": _REQUEST_BYTES, "server": server}
            data = self._client.get_bytes(self._url_path, parameters)
            output.write(data)
            digest.update(data)
            self.transferred_bytes += len(data)
        return digest.hexdigest()
