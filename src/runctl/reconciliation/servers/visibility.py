"""Whether this controller can judge the servers. Time is passed in; nothing here does I/O.

Silence proves a failure only if the controller could have heard the sender. It could not while it was cut off, starved
or stalled, or before it started. Afterwards the daemons reconnect one by one, so the last ones would look like failed
servers. During an interruption and for RECONNECT_TIMEOUT_S after it, the state of a silent server is therefore unknown.
"""

import math
from collections.abc import Mapping, Set

RECONNECT_TIMEOUT_S = 3.0
# After a longer stall, the daemons' requests have timed out and the socket's buffer has dropped heartbeats.
MAX_STALL_S = 1.0
# Starvation or stalls that recur for this long are reported. A single pause of the process is not.
MIN_OVERLOAD_S = 1.0


class Visibility:
    """Times are on the observer's clock, which starts at 0 with the process."""

    def __init__(self) -> None:
        self.is_cut_off = self.is_starved = False
        self.interruption_time = 0.0
        self._overload_start_time = self._overload_time = -math.inf

    def record_check(self, now: float, stall_s: float) -> None:
        if self.is_cut_off:
            self.interruption_time = now
        if self.is_starved or stall_s > MAX_STALL_S:
            if now - self._overload_time >= RECONNECT_TIMEOUT_S:
                self._overload_start_time = now
            self.interruption_time = self._overload_time = now

    def is_overloaded(self, now: float) -> bool:
        is_recent = now - self._overload_time < RECONNECT_TIMEOUT_S
        return is_recent and self._overload_time - self._overload_start_time >= MIN_OVERLOAD_S

    def is_silence_conclusive(self, now: float) -> bool:
        return now - self.interruption_time >= RECONNECT_TIMEOUT_S


def is_silence_widespread(racks_by_server: Mapping[str, str], heard_servers: Set[str]) -> bool:
    """Return whether most servers of `racks_by_server` are silent, with some in every rack but at most one.

    One failed link to the controller explains that better than a failure in each rack. If the servers have really
    lost power, the controller cannot tell, so their state is unknown either way.
    """
    silent_servers = racks_by_server.keys() - heard_servers
    intact_racks = set(racks_by_server.values()) - {racks_by_server[server] for server in silent_servers}
    return 2 * len(silent_servers) > len(racks_by_server) and len(intact_racks) <= 1
