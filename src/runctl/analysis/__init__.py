"""Reads exports and archive files as NumPy arrays, across files, slots and modules. It needs no cluster."""

from runctl.analysis.files import DataFiles, open_files
from runctl.analysis.slot_data import NO_FILE_REASON, SlotData
from runctl.analysis.trigger_record import RecordGap, TriggerRecord
from runctl.archive.hdf5_reader import DamagedFileError

__all__ = ["NO_FILE_REASON", "DamagedFileError", "DataFiles", "RecordGap", "SlotData", "TriggerRecord", "open_files"]
