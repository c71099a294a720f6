"""An agent's copy of the latest entries of its cell's loss index."""

import asyncio
import gzip
import logging
import zlib
from pathlib import Path

import msgspec

from runctl.model.formats import UnsupportedFormatError, decode_versioned
from runctl.model.gaps import Gap
from runctl.node.files import write_file_atomically
from runctl.protocol.loss_records import GetLossRecords, LossRecordList, StoreLossRecords
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

FILE_NAME = "losses.json.gz"
FORMAT_VERSION = 1
MAX_RECORD_COUNT = 10_000


class _LossFile(msgspec.Struct):
    format_version: int
    # By etcd key, oldest first.
    losses: dict[str, Gap]


class LossRecords:
    def __init__(self, directory: Path) -> None:
        self._path = directory / FILE_NAME
        self._lock = asyncio.Lock()

    def add_handlers(self, router: Router) -> None:
        router.add(StoreLossRecords, self._store_records)
        router.add(GetLossRecords, self._get_records)

    async def _store_records(self, _: Connection, request: StoreLossRecords) -> None:
        async with self._lock:
            try:
                await asyncio.to_thread(self._extend_file, request.losses)
            except OSError as error:
                raise RefusedError(f"cannot write {self._path}: {error}") from error

    async def _get_records(self, _: Connection, _request: GetLossRecords) -> LossRecordList:
        return LossRecordList(await asyncio.to_thread(self._read_file))

    def _extend_file(self, losses: dict[str, Gap]) -> None:
        merged = dict(list((self._read_file() | losses).items())[-MAX_RECORD_COUNT:])
        content = msgspec.json.encode(_LossFile(FORMAT_VERSION, merged))
        write_file_atomically(self._path, gzip.compress(content, compresslevel=1))

    def _read_file(self) -> dict[str, Gap]:
        try:
            content = gzip.decompress(self._path.read_bytes())
            return decode_versioned(content, _LossFile, FORMAT_VERSION, self._path).losses
        except FileNotFoundError:
            return {}
        except UnsupportedFormatError as error:
            raise RefusedError(str(error)) from error
        except (OSError, EOFError, zlib.error, ValueError) as error:
            logger.warning("ignoring the unreadable %s: %s", self._path, error)
            return {}
