"""Groups the writers' episodes into incidents, and gives each its timeline. There is no I/O here."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime

from runctl.api.schemas.incidents import Incident, IncidentCause, Resource
from runctl.api_server.incidents.causes import find_causes, list_lasting_takeovers
from runctl.api_server.incidents.histories import WriterEpisode
from runctl.model.spec import ClusterSpec
from runctl.protocol.history import DecisionKind, Episode, History

# Episodes that are at most this far apart belong to one incident.
MAX_GAP_S = 1.0
# Without a failed component, a takeover or a loss, it takes this unsaved age to make an incident.
MIN_PEAK_AGE_S = 1.0
# Any busy machine has some stalls, so these are no incident by themselves.
_COMMON_RESOURCES = (Resource.CPU, Resource.UNKNOWN)


def list_incidents(histories: Mapping[str, History | None], spec: ClusterSpec) -> list[Incident]:
    episodes = [
        WriterEpisode(spec.nodes_by_name[name], episode)
        for name, history in histories.items()
        for episode in (history.episodes if history else ())
    ]
    pairs = (
        (_build_incident(group, find_causes(group, histories, spec)), group) for group in _group_episodes(episodes)
    )
    return [incident for incident, group in pairs if _is_notable(incident, group)]


def _group_episodes(episodes: Iterable[WriterEpisode]) -> Iterator[list[WriterEpisode]]:
    group: list[WriterEpisode] = []
    end_time = -math.inf
    for item in sorted(episodes, key=lambda item: item.episode.start_time):
        if group and item.episode.start_time > end_time + MAX_GAP_S:
            yield group
            group = []
        group.append(item)
        end_time = max(end_time, item.episode.end_time)
    if group:
        yield group


def _is_notable(incident: Incident, group: Sequence[WriterEpisode]) -> bool:
    return bool(
        incident.limiting_resource not in _COMMON_RESOURCES
        or list_lasting_takeovers(group)
        or incident.overrun_slots
        or incident.peak_unsaved_age_s >= MIN_PEAK_AGE_S
    )


def _list_slots(episodes: Iterable[WriterEpisode], kind: DecisionKind) -> list[int]:
    return sorted({int(item.subject) for _, episode in episodes for item in episode.decisions if item.kind is kind})


def _compute_fault_time(episode: Episode) -> float:
    """A harmless stall can open an episode seconds before the fault, but no tick has waited beyond `peak_age_s`."""
    if episode.detection_time is None or episode.late_time is not None:
        return episode.start_time
    return max(episode.start_time, episode.detection_time - episode.peak_age_s)


def _build_incident(group: Sequence[WriterEpisode], causes: list[IncidentCause]) -> Incident:
    # A writer that is cut off or frozen sees only waiting ticks, while others save them.
    cuts = (cause for cause in causes if cause.resource is Resource.NETWORK and len(cause.servers) == 1)
    faulty_servers = {server for cause in (*causes[:1], *cuts) for server in cause.servers}
    others = [item for item in group if item.node.server.name not in faulty_servers]
    witnesses = others if _list_slots(others, DecisionKind.TOOK_OVER) else group
    episodes = [item.episode for item in witnesses]
    reacting = [episode for episode in episodes if episode.detection_time is not None] or episodes
    fault_time = min(map(_compute_fault_time, reacting))
    saving = [item for item in witnesses if item.episode.first_save_time is not None]
    successors = [item for item in saving if _list_slots([item], DecisionKind.TOOK_OVER)] or saving
    detection_times = [episode.detection_time for episode in reacting if episode.detection_time is not None]
    save_times = [episode.first_save_time for _, episode in successors if episode.first_save_time is not None]
    late_times = [episode.late_time for episode in episodes if episode.late_time is not None]
    is_ongoing = any(episode.is_open for episode in episodes)
    is_behind = any(episode.is_open and episode.late_time == episode.end_time for episode in episodes)
    worst = max(episodes, key=lambda episode: episode.peak_age_s)
    headroom_s = min(episode.min_headroom_s for episode in episodes)
    return Incident(
        fault_time=datetime.fromtimestamp(fault_time, UTC),
        detection_s=min(detection_times) - fault_time if detection_times else None,
        first_save_s=max(save_times) - fault_time if save_times else None,
        catch_up_s=max(save_times + late_times) - fault_time if save_times + late_times and not is_behind else None,
        end_time=datetime.fromtimestamp(max(item.episode.end_time for item in group), UTC),
        is_ongoing=is_ongoing,
        worst_slot=worst.worst_slot,
        peak_unsaved_age_s=worst.peak_age_s,
        min_ring_headroom_s=headroom_s if headroom_s < math.inf else None,
        limiting_resource=causes[0].resource if causes else Resource.UNKNOWN,
        causes=causes,
        taken_over_slots=_list_slots(witnesses, DecisionKind.TOOK_OVER),
        overrun_slots=_list_slots(witnesses, DecisionKind.LOSS_RECORDED),
    )
