# A shortage of descriptors marked intact ticks as damaged

**Found by** a model tester on 0.3.1, and reproduced on the candidate for 0.4.0.

**Symptom.** The storage nodes had no free descriptor during one `verify`. Afterwards `verify` passed, but status said that ticks had no readable copy and advised
`declare-lost`. Following that advice gave up 173 slot-s on the candidate.

**Cause.** Reads and the scrub took every `OSError` for damage. Only the scrub's next pass cleared the mark, and a pass can take a week.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` mark nothing, also when a node reads around bad blocks at its start. Any other error still marks the ticks, and the node
reads just those again each second until a checksum decides, or until repair has replaced them.

Marking nothing for any error was the first idea. It fails for a bad sector or a deleted file: that copy would count for good, and never be repaired.
Clearing the mark on any successful read was the second. Ordinary reads use the page cache, which can be right while the disk is wrong.

**Remaining.** An `EIO` that lasts still looks like damage while it lasts. An `EIO` that ends during a node's start can make it skip a block of a file without an index,
which repair then copies from the other replica.

**Test.** `tests/unit/storage/test_read_errors.py`.
