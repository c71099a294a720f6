"""Fetches the histories of all writers and agents. It needs neither etcd nor a controller."""

import asyncio
import time
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.protocol.history import Episode, GetHistory, History
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

FETCH_TIMEOUT_S = 2.0


class WriterEpisode(NamedTuple):
    node: NodeSpec
    episode: Episode


async def fetch_histories(spec: ClusterSpec, peers: PeerPool, max_age_s: float) -> dict[str, History | None]:
    """Return each node's history, in seconds since the Unix epoch on this server's clock, or None if it is silent."""
    nodes = [*spec.list_nodes(NodeKind.READOUT), *spec.list_nodes(NodeKind.AGENT)]
    loop = asyncio.get_running_loop()
    wall_offset_s = time.time() - loop.time()

    async def fetch_history(node: NodeSpec) -> History | None:
        with suppress(TransportError):
            history = await peers.call(node.address, GetHistory(max_age_s), FETCH_TIMEOUT_S)
            return shift_history(history, wall_offset_s + loop.time() - history.present_time)
        return None

    return dict(zip((node.name for node in nodes), await asyncio.gather(*map(fetch_history, nodes)), strict=True))


def shift_history(history: History, offset_s: float) -> History:
    def shift_time(value: float | None) -> float | None:
        return None if value is None else value + offset_s

    def shift_episode(episode: Episode) -> Episode:
        return replace(
            episode,
            start_time=episode.start_time + offset_s,
            end_time=episode.end_time + offset_s,
            detection_time=shift_time(episode.detection_time),
            first_save_time=shift_time(episode.first_save_time),
            late_time=shift_time(episode.late_time),
            decisions=[
                replace(item, first_time=item.first_time + offset_s, last_time=item.last_time + offset_s)
                for item in episode.decisions
            ],
        )

    return History(
        history.present_time + offset_s,
        history.start_time + offset_s,
        list(map(shift_episode, history.episodes)),
        [replace(item, time=item.time + offset_s) for item in history.exits],
    )
