# One inverted bit in etcd's database deleted both copies of saved data

**Found by** a model tester that inverted single bits in stored files.

**Symptom.** One bit raised a digit of a trim in the leader's database. After the next failover of the cell controller, both storage nodes deleted the slot's
unarchived data. Health stayed `healthy`, the slot saved nothing in the next run, and `verify` called its ticks released.

**Cause.** etcd has checksums in its write-ahead log, but none in its database, and whatever parsed was believed.

**Fix.** There are two, and each stops the tester's case alone.

- Every value has a [checksum](../value-checksums.md), and a damaged one is read from another member.
- A trim never passes its log's final tick (F8), so `SlotTable` treats a higher one as damaged. It uses the start of the first extent instead, and writes that with the
  slot's next commit, because a rising final tick would otherwise make the trim plausible. This also covers trims that earlier releases wrote without a checksum.

**Rejected.** Clamping the trim to the final tick deletes the same unarchived data. A storage node has no bound of its own: a trim is above its stored ticks
whenever other nodes hold the later extents, and above the present after the clock has stepped back.

**Tests.** `test_trim_beyond_the_final_tick_deletes_no_extent_and_is_replaced` in `tests/unit/slot_control/test_slot_table.py`, and
`tests/unit/etcd/test_value_checksums.py`.

**Limits.** The bound misses a flip that stays below the final tick, and the trims that a cell passes to a disk that it has lent. Only the checksum covers those.
