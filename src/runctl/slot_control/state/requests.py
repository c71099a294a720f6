"""What the published schedule asks of each log. Slots with the same requests share one computation."""

from collections import deque
from collections.abc import Callable

from runctl.log.requests import LogRequest
from runctl.model.identifiers import SlotId, Stream
from runctl.model.schedule import Schedule
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import TickRange, to_ticks

MAX_PUBLICATION_COUNT = 100


class RequestIndex:
    def __init__(self, schedule: Schedule, spec: ClusterSpec) -> None:
        # The times and versions of the most recently published schedules.
        self._publications: deque[tuple[float, int]] = deque(maxlen=MAX_PUBLICATION_COUNT)
        # Each is called with the old and the new schedule when the requests may have changed.
        self.listeners: list[Callable[[Schedule, Schedule], None]] = []
        self.schedule = schedule
        self.set_inputs(schedule, spec, 0.0)

    def set_inputs(self, schedule: Schedule, spec: ClusterSpec, now: float) -> None:
        self._publications.append((now, schedule.version))
        old_schedule, self.schedule, self._spec = self.schedule, schedule, spec
        self._requests: dict[tuple[object, ...], LogRequest] = {}
        for listener in self.listeners:
            listener(old_schedule, schedule)

    def find_version(self, time: float) -> int:
        """Return the version of a schedule that had been published at `time`."""
        return next((version for published, version in reversed(self._publications) if published <= time), 0)

    def get_request(self, slot: SlotSpec, stream: Stream) -> LogRequest:
        if request := self._requests.get((slot.slot, stream)):
            return request
        schedule, spec = self.schedule, self._spec
        key = (stream, slot.module, slot.streams, *[slot.slot in exclusion.slots for exclusion in schedule.exclusions])
        if key not in self._requests:
            self._requests[key] = LogRequest(schedule, slot, stream, to_ticks(spec.ring_depth_s), spec.grid_ticks)
        return self._requests.setdefault((slot.slot, stream), self._requests[key])

    def find_request(self, slot: SlotId, stream: Stream) -> LogRequest | None:
        """Return None if the spec of this index lacks `slot`."""
        spec = self._spec.slots_by_id.get(slot)
        return self.get_request(spec, stream) if spec else None

    def list_ranges(self, slot: SlotId, stream: Stream) -> list[TickRange]:
        request = self.find_request(slot, stream)
        return request.ranges if request else []
