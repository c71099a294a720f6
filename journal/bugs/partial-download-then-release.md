# A download and a release together deleted data that nobody had copied

**Problem.** `download --run` exited with 0 while the run was still being archived. A `release --run` some seconds later also selected the files that had been added since.
Dumps had two checks against that: their download fails unless they are completely archived, and their release needs an off-site mark.

| Option | Result |
|---|---|
| Give runs the check of the download | Chosen. It closes the sequence, because a run that is completely archived gains no file. |
| Also require a mark for every run | Not taken. `release --run 1 --reason ...` without a mark is the documented command of every release so far, and scripts use it. It would add little: `mark-copied --run` has the same window as `release --run`, so the download's exit code is what protects a dump too. It would also teach operators to use `--force` for test runs, which skips the checks that protect dumps. |
| Require marks for a run once one of its listed files has one | Chosen. An operator who marks files by name, as the console does, cannot release the ones that were missed. |
| Require a mark for every run, and waive only that with `--discard` | Built as commit 3bc56dc4, where its tests pass, and reverted. It protects against a wrong run number. But it refuses the documented `release --run N --reason ...` of every release: by reading, six of our own reproduction scripts stop at that step, and a lab's script would let the surface fill. The known issues keep the case. |

So an expert can still release a run that nobody has copied, by saying so with a reason. That is the way to delete test runs.

**Tests.** `tests/cluster/archive/test_partial_download.py`, and `test_run_that_is_partly_marked_as_copied_is_not_released`.
