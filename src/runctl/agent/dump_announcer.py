"""The supervisor's side of the dump events of docs/processes.md, without I/O."""

from msgspec.structs import replace

from runctl.agent.monitor_protocol import ActiveDump, encode_line


class DumpAnnouncer:
    """It ends a dump by its own deadline, so that a process does not wait for an agent that has died."""

    def __init__(self) -> None:
        # The dump whose start the process has been told.
        self._announced: ActiveDump | None = None

    @property
    def deadline(self) -> float | None:
        return self._announced.end_time if self._announced else None

    def build_event(self, dump: ActiveDump | None, now: float) -> bytes | None:
        """Return the line to send, if a dump has started or ended. A further alert only moves the end."""
        previous = self._announced
        if dump and now < dump.end_time:
            self._announced = replace(dump, start_tick=min(dump.start_tick, (previous or dump).start_tick))
            return None if previous else _encode_event("dump_start", dump)
        self._announced = None
        return _encode_event("dump_end", previous) if previous else None


def _encode_event(name: str, dump: ActiveDump) -> bytes:
    return encode_line({"event": name, "start_tick": str(dump.start_tick), "stop_tick": str(dump.stop_tick)})
