"""What the controller of a cell remembers of its slots, so that it can recognize and repair an older store."""

from msgspec.structs import replace

from runctl.etcd.keys import LOSSES, SLOTS
from runctl.etcd.migration import is_obsolete_key
from runctl.model.control import ControlRecord
from runctl.model.gaps import Gap
from runctl.model.history import HistoryPosition
from runctl.model.leases import SlotRecord
from runctl.protocol.membership import HighWaterMarks
from runctl.recovery.rollback_detector import MAX_LOSS_COUNT, RollbackDetector
from runctl.runs.tables import CONTROL


class CellRollbackDetector(RollbackDetector):
    def add_listeners(self) -> None:
        super().add_listeners()
        self._mirror.get_view(SLOTS).listeners.append(self._observe_slot)
        self._mirror.get_view(LOSSES).listeners.append(self._observe_loss)

    def is_run_state_current(self) -> bool:
        """Return whether the mirror has the latest schedule and configuration that any daemon of the cell has seen."""
        control = self._mirror.get_view(CONTROL).get() or ControlRecord()
        return self._compare_marks(self.get_shared_marks(), control, HistoryPosition()) is None

    def get_shared_marks(self) -> HighWaterMarks:
        """Return the marks that mean the same to a run controller. Terms and slot versions are counted per cell."""
        return replace(self.state.marks, term=0, slot_version=0)

    def _observe_slot(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        self._slot_version += (new.version if new else 0) - (old.version if old else 0)
        self.add_marks([HighWaterMarks(slot_version=self._slot_version)])

    def _observe_loss(self, key: str, _old: Gap | None, loss: Gap | None) -> None:
        losses = self.state.losses
        if loss and not is_obsolete_key(key):
            losses[key] = loss
            if len(losses) > MAX_LOSS_COUNT:
                del losses[next(iter(losses))]
            self._changed.notify()
