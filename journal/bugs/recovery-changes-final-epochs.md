# A recovery changes the epochs of final data that is not archived

**Open. It gives a wrong answer.** Payloads are unchanged.

**Found by** a model tester on the candidate for 0.4.0. [The guarantees](../../docs/guarantees.md) say that epochs below a log's final tick never change.

## On a real cluster

1. Inject `power-loss` on `site/surface`, so that nothing is archived.
2. Run `run start`, `move 0` and `run stop`, 1 s apart, and wait 6 s.
3. Run `export --run 1 --slots 0 --wait`, and read the column `epoch` of `slots/0/reduced/fragments`.
4. Inject `wipe-disk` on all etcd servers, wait 15 s, and export again.

The epochs 1 and 4000001 had both become 254000001, in 2 of 2 trials. With `power-loss` instead of `wipe-disk`, 1 of 1 passed.

## Cause

`_retire_leases` (`recovery/cell/restoration.py`) sets each log's `final_epoch` to the raised `last_epoch`. That is deliberate: the archive may show a forgotten epoch that is higher than those of the stored
ticks after it, and epochs must not decrease along a log. But the rebuilt log starts before its stored ticks, so the raised epoch applies to them too.

## Untried fix

Start a rebuilt log from the highest epoch of its archive files, and accumulate the stored chunks' epochs from there. That has to wait for the archivers, and is exact only if the disks still hold
every duplicate whose epoch was shown.

## Test

`test_recovery_keeps_the_epochs_of_final_ticks` in `tests/simulation/test_recovered_logs.py`.
