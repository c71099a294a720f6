"""A wall clock for each simulated server.

Time namespaces do not cover CLOCK_REALTIME, and reading it is not a system call, so neither the kernel nor seccomp can
shift it. The daemons are forks of the server's init process, which replaces Python's accessors before they start.
"""

import ctypes
import gc
import mmap
import time
from datetime import datetime, tzinfo

_read_real_time_ns = time.time_ns


class WallClock:
    def __init__(self) -> None:
        """Shift `time.time`, `time.time_ns` and `datetime.now` in this process and in its future forks."""
        offset_ns = self._offset_ns = ctypes.c_int64.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int64)))

        def read_time_ns() -> int:
            return _read_real_time_ns() + offset_ns.value

        def read_time() -> float:
            return read_time_ns() / 1e9

        def read_datetime(cls: type[datetime], tz: tzinfo | None = None) -> datetime:
            return cls.fromtimestamp(read_time(), tz)

        time.time_ns, time.time = read_time_ns, read_time
        # `datetime` refuses assignment, and a subclass would fail the exact type checks of serializers.
        (attributes,) = gc.get_referents(datetime.__dict__)
        attributes["now"] = classmethod(read_datetime)
        ctypes.pythonapi.PyType_Modified(ctypes.py_object(datetime))

    def set_offset(self, offset_s: float) -> None:
        self._offset_ns.value = round(offset_s * 1e9)
