"""What the cluster has committed to: logs, runs and dumps from etcd, and the layouts that it gives to readers."""

import contextlib
from collections import defaultdict
from dataclasses import dataclass, field

from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.keys import (
    DIRECTIVES,
    EVENTS,
    EXTENTS,
    LIVE_PREFIX,
    LOSSES,
    SLOTS,
    SPEC,
    TRIMS,
    Table,
    ValueT,
    parse_log_key,
)
from runctl.etcd.store import Entry, Store, compute_prefix_end
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import LogId
from runctl.model.control import Alert, ControlRecord, DumpRecord, RunRecord
from runctl.model.extents import Extent
from runctl.model.gaps import Gap
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import SlotRecord
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import Tick
from runctl.node.cell_client import CellClient
from runctl.node.controller_client import DEFAULT_CALL_TIMEOUT_S
from runctl.protocol.queries import GetLogLayouts, LogLayout
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.sim.audit.report import AuditError
from runctl.transport.errors import TransportError

READ_TIMEOUT_S = 15.0


@dataclass(kw_only=True)
class ClusterState:
    spec: ClusterSpec
    slot_records: dict[SlotId, SlotRecord] = field(default_factory=dict)
    extents: dict[LogId, list[Extent]] = field(default_factory=dict)
    losses: dict[LogId, list[Gap]] = field(default_factory=dict)
    trimmed_ticks: dict[LogId, Tick] = field(default_factory=dict)
    catalogue: list[ArchiveFile] = field(default_factory=list)
    layouts: dict[LogId, LogLayout] = field(default_factory=dict)
    # Every node that was declared lost, even if it has been readmitted since.
    lost_nodes: frozenset[str] = frozenset()
    control: ControlRecord = field(default_factory=ControlRecord)
    runs: list[RunRecord] = field(default_factory=list)
    dumps: list[DumpRecord] = field(default_factory=list)
    acknowledged_alerts: list[Alert] = field(default_factory=list)


async def read_cluster_state(store: Store, cells: CellClient) -> ClusterState:
    """Layouts, runs and dumps are read before the logs, so the logs are at least as recent while capture goes on."""
    layouts: list[LogLayout] = []
    # Without an active controller, only the traces show saves that are not committed.
    with contextlib.suppress(TransportError):
        layouts = (await cells.get_log_layouts(GetLogLayouts(), DEFAULT_CALL_TIMEOUT_S)).layouts
    runs, dumps = await read_table(store, RUNS), await read_table(store, DUMPS)
    entries, _ = await store.get_range(LIVE_PREFIX, compute_prefix_end(LIVE_PREFIX), timeout_s=READ_TIMEOUT_S)
    spec = _decode_table(entries, SPEC).get(SPEC.build_key())
    if spec is None:
        raise AuditError("etcd holds no configuration; apply one first")
    lost_nodes = {node for directives in _decode_table(entries, DIRECTIVES).values() for node in directives.lost_nodes}
    lost_nodes = {node for node in lost_nodes if node.startswith(NodeKind.STORAGE)}
    for event in (await read_table(store, EVENTS)).values():
        if event.kind == "storage_readmitted":
            lost_nodes.update(f"{NodeKind.STORAGE}-{server}" for server in event.servers)
    return ClusterState(
        spec=spec,
        slot_records={record.slot: record for record in _decode_table(entries, SLOTS).values()},
        extents={
            log: [extent for page in pages for extent in page] for log, pages in _group_by_log(entries, EXTENTS).items()
        },
        losses=_group_by_log(entries, LOSSES),
        trimmed_ticks={parse_log_key(TRIMS, key): tick for key, tick in _decode_table(entries, TRIMS).items()},
        catalogue=list((await read_table(store, CATALOGUE)).values()),
        layouts={(layout.slot, layout.stream): layout for layout in layouts},
        lost_nodes=frozenset(lost_nodes),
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
