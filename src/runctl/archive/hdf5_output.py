"""The file object through which HDF5 writes.

After a failed write, the HDF5 library can end the process with SIGSEGV when a dataset or the file is closed. So it
never sees a failure: this object keeps the first error and discards all later writes, and the writer raises that error.
"""

import io
from pathlib import Path
from typing import Any


class DeferredErrorFile(io.FileIO):
    def __init__(self, path: Path) -> None:
        super().__init__(path, "x+")
        self._error: OSError | None = None

    def raise_write_error(self) -> None:
        if self._error:
            raise self._error

    def write(self, data: Any, /) -> int:
        with memoryview(data) as view:
            offset = 0
            try:
                while offset < view.nbytes and not self._error:
                    offset += super().write(view[offset:])
            except OSError as error:
                # The traceback would keep `data`, which refers to memory of the HDF5 library.
                self._error = error.with_traceback(None)
            return view.nbytes

    def truncate(self, size: int | None = None, /) -> int:
        try:
            return 0 if self._error else super().truncate(size)
        except OSError as error:
            self._error = error
            return 0
