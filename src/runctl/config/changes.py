"""The differences between two specs, and those that a running cluster cannot make safely."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import asdict, replace

from runctl.model.default_run_type import get_default_run_type
from runctl.model.equality import is_same_json
from runctl.model.formatting import format_count
from runctl.model.health import format_slots
from runctl.model.identifiers import Address, NodeKind, SlotId, select_declared_streams
from runctl.model.leases import SlotRecord
from runctl.model.spec import ClusterSpec, NodeSpec, SpecOrigin

KeyT = TypeVar("KeyT")

# `apply` sets these, and no file has them.
_DERIVED_FIELDS = ("generation", "assigned_cells", "applied_time", "origin", "departures")
_SEPARATELY_COMPARED_FIELDS = ("servers", "slots", "partitions", "processes", "run_types", "trigger_types")
# Their values may hold secrets, and every viewer can read the changes.
_CONFIDENTIAL_FIELDS = (
    "command",
    "environment",
    "readiness",
    "liveness",
    "notifications",
    "alarm_webhook_url",
    "reboot_command",
)


def describe_changes(old: ClusterSpec | None, new: ClusterSpec) -> list[str]:
    """Return one line per difference. The order of a file's entries is one only where it selects a default."""
    if old is None:
        return [
            f"cluster {new.name} created with {format_count(len(new.servers), 'server')} "
            f"and {format_count(len(new.slots), 'slot')}"
        ]
    changes = list(_compare_fields(old, new))
    if old.origin is SpecOrigin.MERGED and new.origin is SpecOrigin.APPLIED:
        changes.append("replaces the configuration that a recovery has merged")
    fields = {"server": "servers", "partition": "partitions", "process": "processes", "run type": "run_types"}
    for noun, field in (fields | {"trigger type": "trigger_types"}).items():
        old_items, new_items = ({item.name: item for item in getattr(spec, field)} for spec in (old, new))
        changes += (f"{noun} {name}{change}" for name, change in _compare_items(old_items, new_items))
    changes += _compare_defaults(old, new)
    slots_by_change: dict[str, list[SlotId]] = defaultdict(list)
    for slot, change in _compare_items(old.slots_by_id, new.slots_by_id):
        slots_by_change[change].append(slot)
    return changes + [f"slot {format_slots(slots)}{change}" for change, slots in slots_by_change.items()]


def list_affected_partitions(old: ClusterSpec, new: ClusterSpec) -> list[str]:
    """Return every partition of `old`, unless the only changes are to processes that name their partition."""
    old_processes, new_processes = ({process.name: process for process in spec.processes} for spec in (old, new))
    partitions = {
        process.partition
        for process in (*old.processes, *new.processes)
        if old_processes.get(process.name) != new_processes.get(process.name)
    }
    affects_all = None in partitions or describe_changes(old, replace(new, processes=old.processes))
    return [partition.name for partition in old.partitions if affects_all or partition.name in partitions]


def _compare_defaults(old: ClusterSpec, new: ClusterSpec) -> Iterator[str]:
    old_type, new_type = get_default_run_type(old), get_default_run_type(new)
    if old_type != new_type and old_type in new.run_types_by_name:
        yield f"default run type {old_type} -> {new_type}"
    if old.partitions and new.partitions and old.partitions[0].name != new.partitions[0].name:
        old_names = {process.name for process in old.processes}
        for process in new.processes:
            if process.name in old_names and process.follows_run_state and process.partition is None:
                yield f"process {process.name}: follows partition {old.partitions[0].name} -> {new.partitions[0].name}"


def _compare_items(old: Mapping[KeyT, Struct], new: Mapping[KeyT, Struct]) -> Iterator[tuple[KeyT, str]]:
    for key in {**old, **new}:
        if key not in new:
            yield key, " removed"
        elif key not in old:
            yield key, " added"
        elif changes := list(_compare_fields(old[key], new[key])):
            yield key, f": {'; '.join(changes)}"


def _compare_fields(old: Struct, new: Struct) -> Iterator[str]:
    for field in old.__struct_fields__:
        old_value, new_value = getattr(old, field), getattr(new, field)
        if field == "streams":
            old_value, new_value = select_declared_streams(old_value), select_declared_streams(new_value)
        is_equal = is_same_json(old_value, new_value) if field == "parameters" else old_value == new_value
        if field in _DERIVED_FIELDS or field in _SEPARATELY_COMPARED_FIELDS or is_equal:
            continue
        if field in _CONFIDENTIAL_FIELDS:
            yield f"{field} changed"
        elif isinstance(old_value, Struct) and isinstance(new_value, Struct):
            yield from (f"{field}.{change}" for change in _compare_fields(old_value, new_value))
        else:
            yield f"{field} {_format_value(old_value)} -> {_format_value(new_value)}"


def _format_value(value: object) -> str:
    """Write `value` as the file would, without the keys that are not set."""
    if isinstance(value, Struct):
        value = {key: field for key, field in asdict(value).items() if field not in (None, (), {})}
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key}: {_format_value(field)}" for key, field in value.items()) + "}"
    if isinstance(value, tuple | list) and not isinstance(value, Address):
        return f"[{', '.join(map(_format_value, value))}]"
    if isinstance(value, bool):
        return "true" if value else "false"
    return "null" if value is None else str(value)


def list_unsafe_changes(old: ClusterSpec, new: ClusterSpec, removed_slots: Iterable[SlotRecord] = ()) -> Iterator[str]:
    """Yield the cause and the remedy of each change that is unsafe in any state of the cluster.

    `removed_slots` holds the records that earlier configurations left of the slots that `new` adds.
    """
    if new.name != old.name:
        yield f"the file describes cluster {new.name!r}, but this is cluster {old.name!r}; check --config and the file"
    if new.grid_ticks != old.grid_ticks:
        yield f"grid_ticks must stay {old.grid_ticks}, because stored fragments and windows are aligned to it"
    logs = {record.slot: set(select_declared_streams(record.logs)) for record in removed_slots if record.logs}
    logs |= {slot.slot: set(slot.declared_streams) for slot in old.slots}
    streams = {slot.slot: set(slot.declared_streams) for slot in new.slots}
    if slots := [slot for slot in streams if logs.get(slot, streams[slot]) != streams[slot]]:
        yield f"the streams of slot {format_slots(slots)} cannot change, because each has a log; use new slot numbers"
    for node in new.list_nodes(NodeKind.STORAGE):
        if (old_node := old.nodes_by_name.get(node.name)) and old_node.disk.path != node.disk.path:
            yield (
                f"the path of {node.name} cannot change from {old_node.disk.path!r} to {node.disk.path!r}, because "
                "its data is in the old directory; drain the server, remove the disk, apply, and add it again"
            )
    old_members, new_members = (_list_endpoints(spec, NodeKind.ETCD) for spec in (old, new))
    removed, added = dict(old_members - new_members), dict(new_members - old_members)
    for name in sorted(removed.keys() & added.keys()):
        yield f"the address of {name} cannot change; remove the etcd role, apply, and add it again"
    for kind in (NodeKind.CONTROLLER, NodeKind.API):
        if not _list_endpoints(old, kind) & _list_endpoints(new, kind):
            yield f"at least one {kind} must keep its server and address; replace them in separate applies"


def _list_endpoints(spec: ClusterSpec, kind: NodeKind) -> set[tuple[str, Address]]:
    return {(node.name, node.address) for node in spec.list_nodes(kind)}


def list_removed_data_nodes(old: ClusterSpec, new: ClusterSpec) -> list[NodeSpec]:
    nodes = old.list_nodes(NodeKind.STORAGE) + old.list_nodes(NodeKind.ARCHIVER)
    return [node for node in nodes if node.name not in new.nodes_by_name]


def is_truncated_copy(applied_text: str, applied: ClusterSpec, text: str, spec: ClusterSpec) -> bool:
    """Return whether `text`, although valid, is evidently the applied file without its end.

    Deleting the last process or server is an ordinary edit that also gives a prefix, so that alone is not evidence.
    """
    applied_text, text = (content.replace("\r\n", "\n").rstrip() for content in (applied_text, text))
    if text == applied_text or not applied_text.startswith(text):
        return False
    ends_inside_line = bool(applied_text[len(text) :].partition("\n")[0].strip())
    removes_hardware = spec.slots != applied.slots or len(spec.servers) < len(applied.servers) - 1
    alters_server = any(server != applied.servers_by_name.get(server.name) for server in spec.servers)
    return ends_inside_line or removes_hardware or alters_server or applied_text.endswith("\n...")
