"""Storage nodes that restart any number of times, with any older disk, and rejoin the leases of one slot.

`replica_count` is 2, and each node is a rack. The rules are:

1. A node admits and votes for a lease only when it is ready: it has the listed boot ID, or has merged, in its present
   boot, the fences and grants of `peer_count` nodes of that lease's nodeset that were ready.
2. A controller or claimant that has its answers asks those nodes again, and counts only unchanged boot IDs.
3. A fence needs the answers of F3, which trusts only listed boot IDs. A claim needs a majority.

Both models check lease 0. The other leases have other nodesets, and share each node's table of fences and grants.
A request and its reply are one step, and the reply is used at any later time.
"""

from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from tests.support.models.search import replace_item

OMITTED_RULES = {
    "recovery": "A restarted node is ready at once.",
    "volatile_state": "Instead of rule 1, fences and grants are synced to the disk.",
    "ready_peers": "A peer counts although it is not ready.",
    "readiness_per_lease": "A node that has rejoined one lease is ready for all.",
    "confirmation": "Rule 2 is omitted.",
    "confirmation_order": "A node is asked again before the other nodes have answered.",
    "listed_boot": "F3 trusts a node that has rejoined like one with the listed boot ID.",
    "ready_voters": "A node votes before it is ready.",
}
EMPTY = frozenset()
# A node's `lock` is (highest epoch, its claimant). A fence is a lock without a claimant, like a merged grant.
NO_CLAIMANT = -1
UNLOCKED, FENCED = (0, NO_CLAIMANT), (1, NO_CLAIMANT)


class Disk(IntEnum):
    NOT_ADMITTED = 0
    HELD = 1
    ERASED = 2


class Answer(IntEnum):
    NONE = 0
    UNTRUSTED = 1
    TRUSTED = 2
    CONFIRMED_UNTRUSTED = 3
    CONFIRMED_TRUSTED = 4

    @property
    def is_confirmed(self):
        return self >= Answer.CONFIRMED_UNTRUSTED

    @property
    def is_trusted(self):
        return self in (Answer.TRUSTED, Answer.CONFIRMED_TRUSTED)

    def confirm_answer(self):
        return Answer.CONFIRMED_TRUSTED if self.is_trusted else Answer.CONFIRMED_UNTRUSTED


class Phase(IntEnum):
    COLLECTING = 0
    CONFIRMING = 1
    COMPLETE = 2


class Node(NamedTuple):
    # By lease.
    memberships: tuple[bool, ...]
    is_in_copyset: bool
    is_declared_lost: bool
    has_listed_boot: bool
    # By lease.
    readiness: tuple[bool, ...]
    lock: tuple[int, int]
    disk: Disk
    # By requester.
    answers: tuple[Answer, ...]
    # By lease, the indexes of the peers that it has merged.
    peers: tuple[frozenset, ...]


class State(NamedTuple):
    nodes: tuple[Node, ...]
    # By requester.
    phases: tuple[Phase, ...]
    epochs: tuple[int, ...]
    # No node had admitted the tick when the fence was complete.
    was_unadmitted: bool = False


def update_node(state, index, **fields):
    return state._replace(nodes=replace_item(state.nodes, index, state.nodes[index]._replace(**fields)))


def set_answer(state, index, requester, answer, **fields):
    return update_node(state, index, answers=replace_item(state.nodes[index].answers, requester, answer), **fields)


def start_phase(state, requester, phase):
    """Discard the answers of `requester`."""
    nodes = tuple(node._replace(answers=replace_item(node.answers, requester, Answer.NONE)) for node in state.nodes)
    return state._replace(nodes=nodes, phases=replace_item(state.phases, requester, phase))


def mark_fenced_nodes_ready(state):
    """Such a node admits nothing and can only pass the fence on, so this adds no violation, and removes many states."""
    for index, node in enumerate(state.nodes):
        if node.lock == FENCED and node.readiness != node.memberships:
            state = update_node(state, index, readiness=node.memberships, peers=(EMPTY,) * len(node.peers))
    return state


@lru_cache(maxsize=2**18)
def encode_node(node, order):
    values = [*node.memberships, *node[1:4], *node.readiness, node.lock[0], node.lock[1] + 1, node.disk, *node.answers]
    return bytes([*values, *(sum(1 << order.index(peer) for peer in peers) for peers in node.peers)])


@dataclass(frozen=True)
class RejoinModel:
    # Each lease's node indexes, as digits.
    nodesets: tuple[str, ...] = ("0123",)
    # 0 selects half of the nodeset, rounded up, and at least `replica_count`.
    peer_count: int = 0
    omitted_rule: str = ""

    def __post_init__(self):
        if self.omitted_rule not in ("", *OMITTED_RULES):
            raise ValueError(f"omitted_rule={self.omitted_rule!r} is not one of {list(OMITTED_RULES)}")

    def build_state(self, requester_count, copyset="", lost_nodes=""):
        nodes = []
        for name in sorted(set("".join(self.nodesets))):
            memberships, is_lost = tuple(name in nodeset for nodeset in self.nodesets), name in lost_nodes
            readiness = tuple(is_member and not is_lost for is_member in memberships)
            fields = UNLOCKED, Disk.NOT_ADMITTED, (Answer.NONE,) * requester_count, (EMPTY,) * len(memberships)
            nodes.append(Node(memberships, name in copyset, is_lost, not is_lost, readiness, *fields))
        return State(tuple(nodes), (Phase.COLLECTING,) * requester_count, (1,) * requester_count)

    def compute_key(self, state):
        nodes = state.nodes
        order = tuple(sorted(range(len(nodes)), key=lambda index: (nodes[index][:8], *map(len, nodes[index].peers))))
        header = bytes([*state.phases, *state.epochs, state.was_unadmitted])
        return header + b"".join([encode_node(nodes[index], order) for index in order])

    def generate_actions(self, state):
        for requester, phase in enumerate(state.phases):
            if phase is not Phase.COMPLETE:
                yield from self._generate_requests(state, requester)
        for index, node in enumerate(state.nodes):
            yield from self._generate_restarts(state, index)
            for lease, is_member in enumerate(node.memberships):
                if is_member and not node.readiness[lease]:
                    yield from self._generate_merges(state, index, lease)

    def _has_quorum(self, state, requester, min_answer=Answer.UNTRUSTED):
        members = [node for node in state.nodes if node.memberships[0]]
        answers = [node.answers[requester] for node in members]
        return self.is_quorum(members, [answer if answer >= min_answer else Answer.NONE for answer in answers])

    def _complete_request(self, state, requester):
        if not self._has_quorum(state, requester, Answer.CONFIRMED_UNTRUSTED):
            return state
        was_unadmitted = all(node.disk is Disk.NOT_ADMITTED for node in state.nodes)
        return start_phase(state, requester, Phase.COMPLETE)._replace(was_unadmitted=was_unadmitted)

    def _generate_requests(self, state, requester):
        phase = state.phases[requester]
        for index, node in enumerate(state.nodes):
            if phase is Phase.COLLECTING and (reply := self.answer_request(node, requester, state.epochs[requester])):
                lock, answer = reply
                answer = answer.confirm_answer() if answer and self.omitted_rule == "confirmation" else answer
                successor = set_answer(state, index, requester, answer, lock=lock)
                yield ("n{} answers r{}", index, requester), self._complete_request(successor, requester)
            is_asked_again = phase is Phase.CONFIRMING or self.omitted_rule == "confirmation_order"
            if is_asked_again and node.answers[requester] and not node.answers[requester].is_confirmed:
                successor = set_answer(state, index, requester, node.answers[requester].confirm_answer())
                yield ("n{} confirms to r{}", index, requester), self._complete_request(successor, requester)
        if phase is Phase.COLLECTING and self._has_quorum(state, requester):
            phases = replace_item(state.phases, requester, Phase.CONFIRMING)
            yield ("r{} starts to confirm", requester), state._replace(phases=phases)
        if any(node.answers[requester] for node in state.nodes):
            yield ("r{} discards its answers", requester), start_phase(state, requester, Phase.COLLECTING)

    def _count_required_peers(self, lease):
        return self.peer_count or max(2, (len(self.nodesets[lease]) + 1) // 2)

    def _generate_merges(self, state, index, lease):
        node = state.nodes[index]
        for peer_index, peer in enumerate(state.nodes):
            if peer_index == index or not peer.memberships[lease]:
                continue
            lock = (peer.lock[0], NO_CLAIMANT) if peer.lock[0] > node.lock[0] else node.lock
            counts = peer.readiness[lease] or self.omitted_rule == "ready_peers"
            peers, readiness = node.peers[lease] | ({peer_index} if counts else EMPTY), node.readiness
            if len(peers) >= self._count_required_peers(lease):
                is_shared = self.omitted_rule == "readiness_per_lease"
                peers, readiness = EMPTY, node.memberships if is_shared else replace_item(readiness, lease, True)
            if (lock, peers, readiness) != (node.lock, node.peers[lease], node.readiness):
                fields = {"lock": lock, "readiness": readiness, "peers": replace_item(node.peers, lease, peers)}
                yield ("n{} merges n{} for lease {}", index, peer_index, lease), update_node(state, index, **fields)

    def _generate_restarts(self, state, index):
        """Boots need no numbers: an unconfirmed answer is dropped, because its confirmation would fail."""
        node, lease_count = state.nodes[index], len(self.nodesets)
        is_ready = self.omitted_rule in ("recovery", "volatile_state")
        restarted = update_node(
            state,
            index,
            has_listed_boot=False,
            readiness=node.memberships if is_ready else (False,) * lease_count,
            lock=UNLOCKED,
            answers=tuple(answer if answer.is_confirmed else Answer.NONE for answer in node.answers),
            peers=(EMPTY,) * lease_count,
        )
        for requester, phase in enumerate(state.phases):
            if phase is Phase.CONFIRMING and not self._has_quorum(restarted, requester):
                restarted = start_phase(restarted, requester, Phase.COLLECTING)
        is_synced = self.omitted_rule == "volatile_state"
        yield ("n{} restarts", index), update_node(restarted, index, lock=node.lock) if is_synced else restarted
        if node.disk is Disk.HELD or is_synced:
            older_disk = Disk.ERASED if node.disk is Disk.HELD else node.disk
            yield ("n{} restarts with an older disk", index), update_node(restarted, index, disk=older_disk)


@dataclass(frozen=True)
class FenceModel(RejoinModel):
    """F1 and F4 for one tick on nodes 0 and 1, and one fence, which stands for a retired epoch or a fence tick."""

    # They are declared lost, never answer the controller, and may start again at any time.
    lost_nodes: str = ""

    def build_initial_state(self):
        return self.build_state(1, "01", self.lost_nodes)

    def generate_actions(self, state):
        for label, successor in super().generate_actions(state):
            yield label, successor if self.omitted_rule == "listed_boot" else mark_fenced_nodes_ready(successor)
        for index, node in enumerate(state.nodes):
            if node.is_in_copyset and node.readiness[0] and node.lock == UNLOCKED:
                yield ("n{} admits the tick", index), update_node(state, index, disk=Disk.HELD)

    def answer_request(self, node, _requester, _epoch):
        """An answer that holds the tick rules out a gap. It is omitted, so that a complete fence implies a gap."""
        if node.is_declared_lost:
            return None
        if node.disk is Disk.HELD or not node.memberships[0]:
            return FENCED, Answer.NONE
        is_trusted = node.has_listed_boot or (node.readiness[0] and self.omitted_rule == "listed_boot")
        return FENCED, Answer.TRUSTED if is_trusted else Answer.UNTRUSTED

    def is_quorum(self, members, answers):
        has_all = all(answer or node.is_declared_lost for node, answer in zip(members, answers, strict=True))
        return has_all or sum(answer.is_trusted for answer in answers) >= len(members) - 1

    def find_violation(self, state):
        """Neither rule applies to a copyset of which every node is declared lost."""
        copyset = [node for node in state.nodes if node.is_in_copyset]
        if any(node.disk is Disk.NOT_ADMITTED for node in copyset) or all(node.is_declared_lost for node in copyset):
            return None
        has_copy = any(node.disk is Disk.HELD and not node.is_declared_lost for node in copyset)
        return "F4" if state.was_unadmitted else "F1" if state.phases == (Phase.COMPLETE,) and has_copy else None


@dataclass(frozen=True)
class ClaimModel(RejoinModel):
    """P2 for incarnations of one writer. None knows of the others, and each may go on to a higher epoch at any time."""

    claimant_count: int = 2
    epoch_count: int = 1

    def build_initial_state(self):
        return self.build_state(self.claimant_count)

    def generate_actions(self, state):
        yield from super().generate_actions(state)
        for claimant, epoch in enumerate(state.epochs):
            if state.phases[claimant] is not Phase.COMPLETE and epoch < self.epoch_count:
                successor = start_phase(state, claimant, Phase.COLLECTING)
                epochs = replace_item(state.epochs, claimant, epoch + 1)
                yield ("r{} goes on to epoch {}", claimant, epoch + 1), successor._replace(epochs=epochs)

    def answer_request(self, node, claimant, epoch):
        if not node.memberships[0] or (epoch <= node.lock[0] and node.lock != (epoch, claimant)):
            return None
        if node.readiness[0] or self.omitted_rule == "ready_voters":
            return (epoch, claimant), Answer.UNTRUSTED
        return None

    def is_quorum(self, members, answers):
        return 2 * sum(map(bool, answers)) > len(members)

    def find_violation(self, state):
        epochs = [epoch for epoch, phase in zip(state.epochs, state.phases, strict=True) if phase is Phase.COMPLETE]
        return "P2" if len(set(epochs)) < len(epochs) else None
