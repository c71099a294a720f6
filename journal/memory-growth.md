# Memory growth in chaos, and a `lab` test without a result

Nothing here is fixed yet.

## A storage node

`bench chaos --profile small --load 0.1 --faults 40` ran once on commit 52dfffc, on a shared machine, with each sample of
resident memory logged. Storage nodes rose from about 45 MiB to as much as 280 MiB, and fell back to 50 to 60 MiB within
seconds, several times in 25 s. For example: 45, 224, 119, 177, 56, 173.

So it is a sawtooth and not a leak. That fits the pool of receive buffers, which is emptied every 3 to 12 s. The check
compares the minima of two quarters of the trial, and in so short a trial one tooth can fill a quarter. The check itself
did not fail in this run, so the earlier growth from 52 to 138 MB is explained only by this likeness.

The same trial failed for another reason, which was not examined: slot 4 lost 3.58 s of `raw` as `storage_lost`.

## A controller and etcd

Not reproduced: it needs a long trial on `lab`. `etcd-memory.md` explains the growth of etcd before its settings changed.
The later trial in `cpu-overload.md` had up to 18,000 extents, each a key in etcd and in every controller's mirror. That
they were the cause is a guess.

## `tests/lab/test_feared_failures.py`

Not reproduced. `replaced-tests.md` records only that the run was stopped after 70 s, beside lint and another cluster. That
does not show whether it hung.
