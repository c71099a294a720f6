"""Finds the causes of one incident. There is no I/O here.

A writer only sees that another process is silent. That process's own history, and its agent's, say why: it has exited,
its server has restarted, it got no CPU time, or it ran all along, in which case the network between them failed.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from runctl.api.schemas.incidents import IncidentCause, Resource
from runctl.api_server.incidents.histories import WriterEpisode
from runctl.model.formatting import format_duration
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.protocol.history import DecisionKind, History
from runctl.protocol.leases import Bottleneck, CaptureState

# An agent records an exit at most this long before the writers' episodes begin, or after they end.
EXIT_TOLERANCE_S = 1.0
BRIEF_SILENCE_S = 0.5
# A takeover whose lease is dropped within this time was part of a move. The eviction of a dead server takes longer.
MAX_MOVE_S = 2.0
# A writer lacked CPU time if its stalls add up to this, and to this fraction of its episode.
MIN_STALLED_S, MIN_STALLED_FRACTION = 0.1, 0.2
_SILENCE_KINDS = (DecisionKind.PEER_LOST, DecisionKind.NODE_AVOIDED)
_STATE_CAUSES = {
    CaptureState.FRONTEND_UNREACHABLE: (Resource.FRONTEND, "could not read slots {} from their front-end"),
    CaptureState.STORAGE_FULL: (Resource.STORAGE_SPACE, "found storage full for slots {}"),
    CaptureState.NO_CAPACITY: (Resource.SLOT_CAPACITY, "had no capacity left for slots {}"),
}
_BOTTLENECK_CAUSES = {
    Bottleneck.READS: (Resource.FRONTEND, "spent most of the time reading from the front-ends"),
    Bottleneck.APPENDS: (Resource.NETWORK, "spent most of the time sending to storage"),
}


def find_causes(
    episodes: Sequence[WriterEpisode], histories: Mapping[str, History | None], spec: ClusterSpec
) -> list[IncidentCause]:
    """Return the causes, the one that the most writers noticed first."""
    return _CauseFinder(episodes, histories, spec).list_causes()


def list_lasting_takeovers(episodes: Iterable[WriterEpisode]) -> set[tuple[str, str]]:
    """Return each pair of a writer's server and a writer from which it took over a slot, other than in a move."""
    takeovers = set()
    for node, episode in episodes:
        drops = [item for item in episode.decisions if item.kind is DecisionKind.LEASE_DROPPED]
        for item in episode.decisions:
            if item.kind is DecisionKind.TOOK_OVER and not any(
                drop.subject == item.subject and 0 <= drop.first_time - item.first_time < MAX_MOVE_S for drop in drops
            ):
                takeovers.add((node.server.name, item.detail))
    return takeovers


class _CauseFinder:
    def __init__(
        self, episodes: Sequence[WriterEpisode], histories: Mapping[str, History | None], spec: ClusterSpec
    ) -> None:
        self._episodes, self._histories, self._spec = episodes, histories, spec
        self._start_time = min(item.episode.start_time for item in episodes)
        self._end_time = max(item.episode.end_time for item in episodes)
        # Each pair of a writer's server and a node that was silent toward it.
        self._silences = self._collect_subjects(*_SILENCE_KINDS)
        self._harmful_silences = self._silences - self._list_harmless_closures()
        self._lasting_silences = self._harmful_silences - self._list_brief_silences()
        self._explained_servers: set[str] = set()

    def list_causes(self) -> list[IncidentCause]:
        causes = []
        for find_next in (self._find_down_servers, self._find_exits, self._find_stalls, self._find_cut_links):
            causes += (found := list(find_next()))
            self._explained_servers.update(server for cause in found for server in cause.servers)
        causes += [*self._find_slow_disks(), *self._find_blocked_writers()]
        return sorted(causes, key=self._count_observations, reverse=True) or list(self._find_bottleneck())

    def _count_observations(self, cause: IncidentCause) -> int:
        for state, (resource, _) in _STATE_CAUSES.items():
            if cause.resource is resource:
                return len(self._list_blocked_slots(state))
        return sum(self._spec.nodes_by_name[node].server.name in cause.servers for _, node in self._silences)

    def _collect_subjects(self, *kinds: DecisionKind, details: Collection[str] = ()) -> set[tuple[str, str]]:
        return {
            (node.server.name, str(decision.subject))
            for node, episode in self._episodes
            for decision in episode.decisions
            if decision.kind in kinds and decision.subject in self._spec.nodes_by_name
            if not details or decision.detail in details
        }

    def _list_servers(self, pairs: Iterable[tuple[str, str]]) -> set[str]:
        return {self._spec.nodes_by_name[node].server.name for _, node in pairs} - self._explained_servers

    def _get_agent_history(self, server: str) -> History | None:
        return self._histories.get(f"{NodeKind.AGENT}-{server}")

    def _describe_servers(self, servers: Collection[str]) -> str:
        """A rack stands for its servers if all of them that save data are among `servers`."""
        members: defaultdict[str, set[str]] = defaultdict(set)
        for node in (*self._spec.list_nodes(NodeKind.READOUT), *self._spec.list_nodes(NodeKind.STORAGE)):
            members[node.server.rack].add(node.server.name)
        racks = sorted(rack for rack, names in members.items() if len(names) > 1 and names.issubset(servers))
        others = sorted(set(servers).difference(*(members[rack] for rack in racks)))
        return format_names([*(f"rack {rack}" for rack in racks), *others])

    def _has_restarted(self, server: str) -> bool:
        """An agent can restart by itself, so the server's writers must have too."""
        writers = [node for node in self._spec.list_nodes(NodeKind.READOUT) if node.server.name == server]
        histories = [self._get_agent_history(server), *(self._histories.get(node.name) for node in writers)]
        return all(history is None or history.start_time > self._start_time for history in histories)

    def _find_down_servers(self) -> Iterator[IncidentCause]:
        down = set(filter(self._has_restarted, self._list_servers(self._lasting_silences)))
        # Nobody watches a server whose writers are all dormant or idle.
        racks = {self._spec.servers_by_name[server].rack for server in down}
        down.update(item.name for item in self._spec.servers if item.rack in racks and self._has_restarted(item.name))
        silent = {server for server in down if self._get_agent_history(server) is None}
        for servers, text in (
            (silent, "went silent, and did not answer this query: no power, or no network"),
            (down - silent, "went down, and booted again"),
        ):
            if servers:
                yield _build_cause(Resource.SERVER, servers, f"{self._describe_servers(servers)} {text}")

    def _find_exits(self) -> Iterator[IncidentCause]:
        silent_nodes = {node for _, node in self._silences}
        for server in sorted(self._list_servers(self._silences)):
            history = self._get_agent_history(server)
            exits = {
                item.name: item.cause
                for item in reversed(history.exits if history else [])
                if item.name in silent_nodes
                and self._start_time - EXIT_TOLERANCE_S <= item.time <= self._end_time + EXIT_TOLERANCE_S
            }
            for name, cause in sorted(exits.items()):
                yield _build_cause(Resource.PROCESS, [server], f"{name} {cause}")

    def _find_stalls(self) -> Iterator[IncidentCause]:
        stalls_s = {
            node.server.name: episode.stalled_s
            for node, episode in sorted(self._episodes, key=lambda item: item.episode.stalled_s)
            if episode.stalled_s >= max(MIN_STALLED_S, MIN_STALLED_FRACTION * (episode.end_time - episode.start_time))
            and node.server.name not in self._explained_servers
        }
        if stalls_s:
            text = f"got no CPU time, or were frozen, for up to {format_duration(max(stalls_s.values()))}"
            yield _build_cause(Resource.CPU, stalls_s, f"the writers on {self._describe_servers(stalls_s)} {text}")
        # A frozen process cannot say so yet, but its agent answers.
        histories = self._histories
        frozen = (pair for pair in self._harmful_silences if pair[1] in histories and not histories[pair[1]])
        if servers := self._list_servers(frozen) - stalls_s.keys():
            text = f"the writers on {self._describe_servers(servers)} do not answer, although their agents do"
            yield _build_cause(Resource.PROCESS, servers, text)

    def _find_slow_disks(self) -> Iterator[IncidentCause]:
        if servers := self._list_servers(self._collect_subjects(DecisionKind.DISK_SLOW)):
            yield _build_cause(Resource.DISK, servers, f"the disks of {self._describe_servers(servers)} were slow")

    def _find_cut_links(self) -> Iterator[IncidentCause]:
        """Both ends of a failed link blame the other, so this names the fewest servers that explain all of them."""
        # A closed connection is no sign of a failed link, and can follow its repair.
        timeouts = self._collect_subjects(*_SILENCE_KINDS, details=("silent", "overdue"))
        timeouts -= self._collect_subjects(DecisionKind.DISK_SLOW)
        links = {
            frozenset((server, self._spec.nodes_by_name[node].server.name))
            for server, node in self._lasting_silences & timeouts
        }
        links = {link for link in links if len(link) == 2 and link.isdisjoint(self._explained_servers)}
        servers = []
        while counts := Counter(server for link in links for server in sorted(link)):
            server = min(counts, key=lambda name: (-counts[name], name))
            if counts[server] == 1:
                break
            servers.append(server)
            links = {link for link in links if server not in link}
        if servers:
            yield _build_cause(Resource.NETWORK, servers, f"{self._describe_servers(servers)} lost the network")
        for first, second in sorted(map(sorted, links)):
            yield _build_cause(Resource.NETWORK, [first, second], f"the link between {first} and {second} failed")

    def _list_harmless_closures(self) -> set[tuple[str, str]]:
        """Return the closed connections without a lasting takeover. Writers that stop sharing slots close theirs."""
        closures = self._collect_subjects(DecisionKind.PEER_LOST, details=("exited",))
        return closures - list_lasting_takeovers(self._episodes)

    def _list_brief_silences(self) -> set[tuple[str, str]]:
        """Return those that ended within BRIEF_SILENCE_S. A process that was only late explains them just as well."""
        brief = set()
        for node, episode in self._episodes:
            start_times = {item.subject: item.first_time for item in episode.decisions if item.kind in _SILENCE_KINDS}
            for item in episode.decisions:
                subject = {DecisionKind.NODE_RECOVERED: item.subject, DecisionKind.YIELDED: item.detail}.get(item.kind)
                if subject in start_times and item.first_time - start_times[subject] < BRIEF_SILENCE_S:
                    brief.add((node.server.name, str(subject)))
        return brief

    def _list_blocked_slots(self, state: CaptureState) -> set[tuple[str, int]]:
        return {
            (node.server.name, int(decision.subject))
            for node, episode in self._episodes
            for decision in episode.decisions
            if (decision.kind, decision.detail) == (DecisionKind.STATE_CHANGED, state)
            and node.server.name not in self._explained_servers
        }

    def _find_blocked_writers(self) -> Iterator[IncidentCause]:
        for state, (resource, text) in _STATE_CAUSES.items():
            pairs = self._list_blocked_slots(state)
            if servers := {server for server, _ in pairs}:
                action = text.format(format_slots(slot for _, slot in pairs))
                yield _build_cause(resource, servers, f"the writers on {self._describe_servers(servers)} {action}")

    def _find_bottleneck(self) -> Iterator[IncidentCause]:
        node, episode = max(self._episodes, key=lambda item: item.episode.peak_age_s)
        if counts := episode.bottleneck_counts:
            resource, text = _BOTTLENECK_CAUSES[max(counts, key=counts.__getitem__)]
            yield _build_cause(resource, [node.server.name], f"no fault was seen, and {node.name} {text}")


def _build_cause(resource: Resource, servers: Iterable[str], description: str) -> IncidentCause:
    return IncidentCause(resource=resource, servers=sorted(servers), description=description)
