"""The table by which a trigger is found in a file of the `decisions` or `triggered` stream, without reading a log."""

import hashlib

import numpy as np

from runctl.archive.tables import Table, list_entries
from runctl.model.blocks import Block
from runctl.model.decisions import decode_entry_key
from runctl.model.identifiers import Stream

TRIGGER_INDEX_NAME = "trigger_index"
# The last three columns locate the trigger's first entry in the file.
TRIGGER_INDEX_DTYPE = np.dtype(
    [("tick", "<u8"), ("id_hash", "<u8"), ("entry_tick", "<u8"), ("slot", "<u4"), ("stream", "<u4")]
)
_MIN_MERGED_ROW_COUNT = 100_000


def hash_trigger_id(trigger_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(trigger_id.encode(errors="surrogatepass"), digest_size=8).digest(), "little")


def merge_index_tables(tables: list[Table]) -> Table:
    """Return one row for each trigger, that of its first entry, in tick order."""
    table: Table = np.concatenate([np.empty(0, TRIGGER_INDEX_DTYPE), *tables])
    table = table[np.lexsort([table[name] for name in ("stream", "slot", "entry_tick", "id_hash", "tick")])]
    is_first = np.ones(len(table), bool)
    is_first[1:] = (table["tick"][1:] != table["tick"][:-1]) | (table["id_hash"][1:] != table["id_hash"][:-1])
    return table[is_first]


class TriggerIndexBuilder:
    """Its memory is proportional to the number of triggers, although each slot repeats them."""

    def __init__(self) -> None:
        self._table: Table = np.empty(0, TRIGGER_INDEX_DTYPE)
        self._rows: list[tuple[int, int, int, int, int]] = []

    def add_block(self, block: Block) -> None:
        is_cut, code = block.stream is Stream.TRIGGERED, block.stream.code
        for entry_tick, payload in list_entries(block):
            if key := decode_entry_key(payload, is_cut):
                self._rows.append((key[0], hash_trigger_id(key[1]), entry_tick, block.slot, code))
        if len(self._rows) > max(_MIN_MERGED_ROW_COUNT, len(self._table)):
            self.build_table()

    def build_table(self) -> Table:
        self._table, self._rows = merge_index_tables([self._table, np.array(self._rows, TRIGGER_INDEX_DTYPE)]), []
        return self._table
