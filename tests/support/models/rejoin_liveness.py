"""Whether every running process recovers without a controller, while racks fail and return any number of times.

Each rack has one storage node of each nodeset, and nodesets may share nodes. A process, or all processes of a rack, may
fail whenever at most `max_failed_rack_count` racks are then down or recovering. A process that starts knows nothing.
In every state, the recovery steps alone must end with each running node ready and each running writer saving.
"""

from dataclasses import dataclass
from enum import IntEnum

from tests.support.models.search import replace_item

OMITTED_RULES = {
    "sharing_with_peers": "Only a lease's writer tells a restarted node of the lease.",
    "sharing_with_writer": "A restarted writer does not get its lease from the storage nodes.",
    "rejoined_voters": "Only nodes with the listed boot ID vote.",
}


class Status(IntEnum):
    """The state of a writer or storage node with respect to one lease."""

    DOWN = 0
    WITHOUT_LEASE = 1
    # A node is merging its peers, or a writer is claiming an epoch.
    RECOVERING = 2
    READY = 3
    # Ready since the lease was granted.
    LISTED = 4


@dataclass(frozen=True)
class LivenessModel:
    # For each lease, the name of its node in each rack. Equal names in one rack are one process.
    nodesets: tuple[str, ...] = ("aaaaa",)
    peer_count: int = 0
    max_failed_rack_count: int = 2
    omitted_rule: str = ""

    def build_initial_state(self):
        """For each lease: the status of its node in each rack, and last that of its writer, in rack `lease`."""
        status = Status.LISTED if self.omitted_rule == "rejoined_voters" else Status.READY
        return tuple((status,) * (len(nodeset) + 1) for nodeset in self.nodesets)

    def compute_key(self, state):
        return state

    def generate_actions(self, state):
        yield from self._generate_recoveries(state)
        for rack, names in enumerate(zip(*self.nodesets, strict=True)):
            processes = [[(lease, rack) for lease, other in enumerate(names) if other == name] for name in {*names}]
            processes += [[(rack, len(self.nodesets[0]))]] if rack < len(self.nodesets) else []
            for positions in [*sorted(processes), [position for process in processes for position in process]]:
                failed = self._set_status(state, positions, Status.DOWN)
                if self._count_failed_racks(failed) <= self.max_failed_rack_count:
                    yield ("the processes at (lease, index) {} fail", positions), failed
                if all(state[lease][index] is Status.DOWN for lease, index in positions):
                    started = self._set_status(state, positions, Status.WITHOUT_LEASE)
                    yield ("the processes at (lease, index) {} start", positions), started

    def find_violation(self, state):
        while step := next(self._generate_recoveries(state), None):
            state = step[1]
        if any(Status.DOWN < status < Status.READY for statuses in state for status in statuses):
            return "a running process never recovers"
        if any(sum(status >= Status.READY for status in statuses[:-1]) < 2 for statuses in state):
            return "a lease has no copyset"
        return None

    def _set_status(self, state, positions, status):
        for lease, index in positions:
            state = replace_item(state, lease, replace_item(state[lease], index, status))
        return state

    def _count_failed_racks(self, state):
        racks = {rack for statuses in state for rack, status in enumerate(statuses[:-1]) if status < Status.READY}
        return len(racks | {lease for lease, statuses in enumerate(state) if statuses[-1] < Status.READY})

    def _generate_recoveries(self, state):
        for lease, (*nodes, writer) in enumerate(state):
            is_held = any(status >= Status.RECOVERING for status in nodes)
            ready_count = sum(status >= Status.READY for status in nodes)
            is_shared = writer >= Status.READY or (is_held and self.omitted_rule != "sharing_with_peers")
            steps = []
            for index, status in enumerate(nodes):
                if status is Status.WITHOUT_LEASE and is_shared:
                    steps.append(("node {} gets lease {}", index, Status.RECOVERING))
                if status is Status.RECOVERING and ready_count >= (self.peer_count or max(2, (len(nodes) + 1) // 2)):
                    steps.append(("node {} rejoins lease {}", index, Status.READY))
            voter_count = nodes.count(Status.LISTED) if self.omitted_rule == "rejoined_voters" else ready_count
            if writer is Status.WITHOUT_LEASE and is_held and self.omitted_rule != "sharing_with_writer":
                steps.append(("the writer at index {} gets lease {}", len(nodes), Status.RECOVERING))
            if writer is Status.RECOVERING and 2 * voter_count > len(nodes):
                steps.append(("the writer at index {} claims an epoch of lease {}", len(nodes), Status.READY))
            for template, index, status in steps:
                yield (template, index, lease), self._set_status(state, [(lease, index)], status)
