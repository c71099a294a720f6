"""Compares the dumps with the windows that API servers acknowledged, which a wrong record in etcd cannot shorten."""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from runctl.agent.output import get_output_path, list_rotated_paths
from runctl.api_server.alert_dispatch import LOG_PREFIX, Acknowledgement
from runctl.model.control import Alert, DumpRecord
from runctl.model.health import format_slots
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import subtract_ranges
from runctl.runs.exclusions import collect_slots, is_later_exclusion
from runctl.sim.layout import ClusterLayout


def read_acknowledged_alerts(layout: ClusterLayout) -> list[Alert]:
    """Return the acceptances in the output of the API servers."""
    alerts = []
    for directory in layout.servers_directory.iterdir():
        output_path = get_output_path(directory, f"{NodeKind.API}-{directory.name}")
        for path in filter(Path.exists, list_rotated_paths(output_path)):
            for line in path.read_bytes().splitlines():
                # Other lines have no prefix, and a power loss can truncate one.
                with contextlib.suppress(msgspec.DecodeError):
                    content = line.partition(LOG_PREFIX.encode())[2]
                    alerts.append(msgspec.json.decode(content, type=Acknowledgement).alert)
    return list(dict.fromkeys(alerts))


def check_acknowledged_alerts(alerts: Iterable[Alert], dumps: Sequence[DumpRecord], grid_ticks: int) -> Iterator[str]:
    """Yield a message for each window that the dumps do not request in full. A drill may be cut short."""
    for alert in (alert for alert in alerts if not alert.is_drill):
        overlapping = [
            dump
            for dump in dumps
            if not dump.is_drill and dump.start_tick < alert.stop_tick and alert.start_tick < dump.stop_tick
        ]
        covered = [(dump.start_tick, dump.stop_tick) for dump in overlapping]
        for start_tick, end_tick in subtract_ranges([(alert.start_tick, alert.stop_tick)], covered):
            yield f"alert {alert.id} was acknowledged, but no dump covers [{start_tick}, {end_tick})"
        exclusions = [
            exclusion for dump in overlapping for exclusion in dump.exclusions if exclusion.start_tick < alert.stop_tick
        ]
        later = [exclusion for exclusion in exclusions if is_later_exclusion(exclusion, alert, grid_ticks)]
        earlier = [
            exclusion
            for exclusion in exclusions
            if exclusion not in later and exclusion.stop_tick > alert.accepted_tick
        ]
        if slots := collect_slots(later) - collect_slots(earlier):
            yield f"slots {format_slots(slots)} were excluded from the dump of alert {alert.id} after its acceptance"
