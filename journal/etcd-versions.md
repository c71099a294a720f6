# etcd versions

## The quota on 3.5

Each commit is a transaction nested in the guard of its receipt. etcd gives nested transactions no cost (fixed in 3.5.33 and
3.6.14), and 3.5 admits requests without a cost at any database size, so the quota never applied.

Flattening the transaction would merge the receipt's compare with the caller's, and a refusal could then not be recorded exactly
once. Requiring 3.5.33 would exclude Debian's 3.5.16 and 3.5.30. So each commit that puts a value also puts one empty key at the top
level. A commit that only deletes has no such put. The database can exceed the quota by the commits that etcd has not yet counted.

That exposed a second fault. A commit that is answered with "no space" may have been applied, and its resends are refused until
the alarm is cleared. With a test's receipt retention of 1 s, the receipt expired meanwhile, and the applied commit was reported as
refused: in 7 of 15 trials on 3.5.30. A space alarm now restarts the retention period, and 30 of 30 trials passed.

## Joining

A starting member removed itself and discarded its data before etcd could say that its version was too old, and then looped.
The supervisor now reads `/version` from a running member first. Comparing the supervisors' own reports was the alternative,
but supervisors of the previous release report no version, and the members' versions are not the cluster's during an upgrade.

## Known faults

The list in `etcd/binary.py` comes from reading etcd's changelog; neither fault was reproduced. Stale reads after a pause (fixed in
3.4.42, 3.5.28 and 3.6.9) are not listed, because the client discards any answer of that read path that takes over 0.2 s.
Supervisors still start a listed version: refusing it would stop installed clusters at their next restart, and conda-forge has
nothing later than 3.4.16.
