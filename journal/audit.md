# The audit

## Problem

Comparing bytes finds altered data, and tiling finds holes and duplicates. Neither finds a system that drops a fragment
and writes a plausible gap record over it, nor one whose fencing is broken: both owners read the same ring, so the bytes
of two writers are identical.

## Was a loss real?

- "A loss may not cover ticks that were served" is wrong. An owner can read ticks and die, and the ring can overwrite them
  before a successor runs.
- Logging every read would settle it, at about 12,000 records a second on `lab`: 0.9 GB in the 30 minutes of `noise`.
- Chosen: a gap record is written no later than the data after it, so its ticks must have left the ring when that data
  was served. That read is never the continuation of the previous one, unless it starts at the ring's oldest tick. So the
  ledger records only those two kinds of read, with the oldest readable tick. An overrun that is one fragment too long
  fails.

## Was fencing in force?

Storage logs are in write order, so an append after a higher epoch is visible. That misses a system with no fences at
all whose owners use different nodes. Data past a segment's seal on all its replicas looked like proof of that case, but
is legal when a writer seals its own segment and ignores late acknowledgements. The sound evidence is the
`replicated_tick` that the writer stores with later appends: what it counted as saved must be in the log with its epoch.

The order check found a real defect in its first minutes, after a rolling restart and again after a healed partition. A
node that had missed the fence admitted epoch 3 after it had admitted epoch 4. Nothing was lost, because the other
replica was fenced. The first suspicion was that the audit mistook a repair copy for an append; the log showed otherwise.
An admitted append now raises the slot's epoch.

## A live cluster and separate machines

Claims are read first (saved ticks, runs, chains), then storage, then the trimmed ticks and the catalogue, then the
archive, then the ledgers. Data only moves forward through that order, so the audit needs no pause.

The audit of a full `lab` dump (10.5 GB of raw data, two replicas, and the archive copies made so far) took about 25 s
with 24 workers, on a machine whose load average was 150.

A digest could hold hashes for the merge to check, but replicas cut chunks differently, a seal can fall inside a hashed
block, and all generation would run on one machine. So each machine compares its own bytes and keeps only extents. The
merge checks that the traffic parameters that it used are those in the ledgers.
