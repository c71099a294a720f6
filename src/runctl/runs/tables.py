"""The etcd tables of run control."""

import hashlib

from msgspec import Struct

from runctl.etcd.keys import HISTORY_PREFIX, STATE_PREFIX, Table
from runctl.model.control import AlertRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.ticks import Tick


class LossReview(Struct, frozen=True):
    """The losses whose alarms an older store may have forgotten."""

    # Those that were written after this revision.
    revision: int
    # And all those of the runs and dumps with these keys, which that store had not settled.
    record_keys: tuple[str, ...] = ()


CONTROL = Table(STATE_PREFIX + "control", ControlRecord)
# While the logs of an older store are rebuilt: the tick from which even settled records may lack their losses.
REBUILD = Table(STATE_PREFIX + "rebuild", Tick)
# From a recovery until it has raised the alarms of all losses that it restores.
LOSS_REVIEW = Table(STATE_PREFIX + "loss_review", LossReview)
# Keyed by number. They are written with every change, so they hold open runs and dumps too.
RUNS = Table(HISTORY_PREFIX + "runs/", RunRecord)
DUMPS = Table(HISTORY_PREFIX + "dumps/", DumpRecord)
# A random value. Each transaction that adds or replaces settled records writes a new one, which invalidates all caches.
REGISTRY_VERSION = Table(STATE_PREFIX + "registry_version", str)
# Keyed by a digest of the alert's ID.
ALERTS = Table(HISTORY_PREFIX + "alerts/", AlertRecord)


def build_alert_key(alert_id: str, is_drill: bool) -> str:
    """Drills have their own keys, so that a drill never suppresses a real alert with the same ID."""
    return ALERTS.build_key("drill" if is_drill else "real", hashlib.sha256(alert_id.encode()).hexdigest()[:32])
