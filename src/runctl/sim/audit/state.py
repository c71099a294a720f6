"""What the cluster has committed to: chains, runs and dumps from etcd, and the saved ticks that it reports."""

import contextlib
from collections import defaultdict
from dataclasses import dataclass, field

from runctl.controller.archive.catalogue import CATALOGUE
from runctl.etcd.keys import DIRECTIVES, LIVE_PREFIX, LOSSES, SEGMENTS, SLOTS, SPEC, TRIMS, Table, ValueT, parse_log_key
from runctl.etcd.store import Entry, Store, compute_prefix_end
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import LogId
from runctl.model.control import Alert, ControlRecord, DumpRecord, RunRecord
from runctl.model.gaps import Gap
from runctl.model.segments import Segment
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick, TickRange
from runctl.node.controller_client import ControllerClient
from runctl.protocol.queries import GetLogLayouts, LogLayout
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.audit.report import AuditError
from runctl.transport.errors import TransportError

READ_TIMEOUT_S = 15.0


@dataclass(kw_only=True)
class ClusterState:
    spec: ClusterSpec
    # The linked segments of each log, in order. Only the last may be open.
    chains: dict[LogId, list[Segment]]
    losses: dict[LogId, list[Gap]] = field(default_factory=dict)
    trimmed_ticks: dict[LogId, Tick] = field(default_factory=dict)
    catalogue: list[ArchiveFile] = field(default_factory=list)
    reported_saved_ticks: dict[LogId, Tick] = field(default_factory=dict)
    reported_pending: dict[LogId, list[TickRange]] = field(default_factory=dict)
    lost_nodes: frozenset[str] = frozenset()
    control: ControlRecord = field(default_factory=ControlRecord)
    runs: list[RunRecord] = field(default_factory=list)
    dumps: list[DumpRecord] = field(default_factory=list)
    acknowledged_alerts: list[Alert] = field(default_factory=list)


async def read_cluster_state(store: Store, controller: ControllerClient) -> ClusterState:
    """Claims are read before the chains, so the chains contain all that is claimed even while capture goes on."""
    layouts: list[LogLayout] = []
    # Without an active controller, nobody reports a saved tick.
    with contextlib.suppress(TransportError):
        layouts = (await controller.call(GetLogLayouts(start_tick=MAX_TICK))).layouts
    layouts += [layout.backfill for layout in layouts if layout.backfill]
    runs, dumps = await read_table(store, RUNS), await read_table(store, DUMPS)
    entries, _ = await store.get_range(LIVE_PREFIX, compute_prefix_end(LIVE_PREFIX), timeout_s=READ_TIMEOUT_S)
    spec = _decode_table(entries, SPEC).get(SPEC.build_key())
    if spec is None:
        raise AuditError("etcd holds no configuration; apply one first")
    chains = _group_by_log(entries, SEGMENTS)
    for record in _decode_table(entries, SLOTS).values():
        for stream, chain in record.chains.items():
            chains.setdefault((record.slot, stream), []).append(chain.linked_segment)
    return ClusterState(
        spec=spec,
        chains=chains,
        losses=_group_by_log(entries, LOSSES),
        trimmed_ticks={parse_log_key(TRIMS, key): tick for key, tick in _decode_table(entries, TRIMS).items()},
        catalogue=list((await read_table(store, CATALOGUE)).values()),
        reported_saved_ticks={(layout.slot, layout.stream): layout.saved_tick for layout in layouts},
        reported_pending={(layout.slot, layout.stream): layout.pending for layout in layouts},
        lost_nodes=frozenset(node for item in _decode_table(entries, DIRECTIVES).values() for node in item.lost_nodes),
        control=_decode_table(entries, CONTROL).get(CONTROL.build_key(), ControlRecord()),
        runs=list(runs.values()),
        dumps=list(dumps.values()),
    )


async def read_table(store: Store, table: Table[ValueT]) -> dict[str, ValueT]:
    entries, _ = await store.get_range(table.prefix, table.prefix_end, timeout_s=READ_TIMEOUT_S)
    return _decode_table(entries, table)


def _decode_table(entries: list[Entry], table: Table[ValueT]) -> dict[str, ValueT]:
    return {key: table.decode(value) for key, value, _ in entries if value and key.startswith(table.prefix)}


def _group_by_log(entries: list[Entry], table: Table[ValueT]) -> dict[LogId, list[ValueT]]:
    values: dict[LogId, list[ValueT]] = defaultdict(list)
    for key, value in _decode_table(entries, table).items():
        values[parse_log_key(table, key)].append(value)
    return dict(values)
