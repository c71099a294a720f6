"""Where no loss is expected, every fragment is saved before it leaves the ring.

At test rates a writer's queue holds minutes of data, and at the detector's it holds 39 ms. A fragment that only the
queue preserved would have been lost.
"""

import math

from runctl.model.gaps import GapReason
from runctl.sim.properties.evidence import CaptureEvidence, SavedRange


def check_ring_headroom(min_ring_headroom_s: float) -> list[str]:
    """Return the violations."""
    message = f"min_ring_headroom_s={min_ring_headroom_s:.3f}: a fragment left the ring before it was saved"
    return [message] if min_ring_headroom_s < 0 else []


def compute_min_headroom(saves: list[SavedRange]) -> float:
    return min((save.ring_headroom_s for save in saves), default=math.inf)


def list_lossless_saves(evidence: CaptureEvidence) -> list[SavedRange]:
    """Omit the slots that lost ticks for any reason but a late alert: they resume at the ring's oldest tick."""
    lossy_slots = {
        slot for (slot, _), gaps in evidence.losses.items() for gap in gaps if gap.reason is not GapReason.ALERT_LATE
    }
    return [save for save in evidence.iterate_saves() if save.slot not in lossy_slots]
