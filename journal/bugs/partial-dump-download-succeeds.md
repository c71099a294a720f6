# `download` of a partly archived dump reported success

**Found by** an independent model tester, as a lead. The test confirmed the exit code.

**Symptom.** `download --dump` copied the files that existed and exited with 0. A later `mark-copied --dump` marks the remaining files too, and `release` then deletes their only copies.

**Cause.** Only `mark-copied` checked that the dump was completely archived, and by then it was.

**Fix.** `download --dump` makes the same check before it lists the files. If that fails or has no answer, it copies what exists and exits with 1. `--run` is unchanged: downloading
a run in progress is ordinary use, and `release` needs no mark for a run. A mark remains the operator's statement.

**Test.** `tests/cluster/archive/test_partial_download.py`.

**Cost.** A script that downloads an unfinished dump now gets exit code 1. `GET /files` has the parameter `require_archived`.
