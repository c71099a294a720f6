"""Resolving the partitions, servers and slots that a request names."""

from collections.abc import Iterable
from unicodedata import normalize

from runctl.api.errors import BadInputError, NotFoundError
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.names import parse_slots
from runctl.model.spec import ClusterSpec, PartitionSpec, ServerSpec


def resolve_partition(spec: ClusterSpec, name: str | None) -> PartitionSpec:
    """A `name` of None means the only partition."""
    partitions = {partition.name: partition for partition in spec.partitions}
    if name is None:
        if len(partitions) != 1:
            raise BadInputError(f"--partition is required; expected one of: {', '.join(partitions)}")
        return spec.partitions[0]
    if partition := partitions.get(normalize("NFC", name)):
        return partition
    raise NotFoundError.from_name("partition", name, partitions)


def resolve_server(spec: ClusterSpec, name: str) -> ServerSpec:
    if server := spec.servers_by_name.get(normalize("NFC", name)):
        return server
    raise NotFoundError.from_name("server", name, spec.servers_by_name)


def check_slots_exist(spec: ClusterSpec, slots: Iterable[SlotId]) -> None:
    if unknown := [slot for slot in slots if slot not in spec.slots_by_id]:
        raise NotFoundError(f"unknown slot {format_slots(unknown)}; the slots are {format_slots(spec.slots_by_id)}")


def parse_slots_argument(text: str) -> list[SlotId]:
    try:
        return sorted(set(parse_slots(text)))
    except ValueError as error:
        raise BadInputError(str(error)) from error


def list_slot_partitions(spec: ClusterSpec, slots: Iterable[SlotId]) -> list[str]:
    modules = {spec.slots_by_id[slot].module for slot in slots}
    return [partition.name for partition in spec.partitions if modules.intersection(partition.modules)]
