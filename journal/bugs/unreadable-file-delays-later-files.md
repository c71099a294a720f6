# One unreadable archive file delayed a follower's later files

**Found by** an independent model tester of the clients and connectors, by reading. It was then reproduced on a real cluster.

**Symptom.** Both copies of a file were damaged. A follower of many slots got nothing from the later files of those slots, although it may take records out of order.

**Cause.** A batch read only a prefix of each unread range. After a failure it went on with the data underground, and so skipped all later files.

**Fix.** A failed read names its file, and the batch goes on after that file's ticks, for all its slots. The next batch tries the file again.

**Test.** `tests/cluster/archive/test_unreadable_file.py`.

**Cost.** While a file's holders do not answer, each batch of archived data first waits for their timeouts. This was not measured.
