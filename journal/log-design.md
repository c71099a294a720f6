# The log: no rolling, and a check before sealing

**Status:** superseded by [save-first](save-first.md). Daemons still send their own heartbeats.

These two choices were made by reasoning before the first version; the rejected options were not built.

## Segments are not rolled

Archiving has to free space during a run. The usual way is to seal a segment every minute and delete sealed ones. But a
writer that has asked to seal must ignore acknowledgements until etcd answers (S2). With rolling, every etcd outage that
starts near a roll stops healthy slots, and 6,000 slots make 200 chain changes per second for nothing.

So positions are ticks, readers read an open segment up to its saved tick, and deletion trims a prefix. etcd is written only
when something fails or moves. The price: losses can no longer be read from sealed records, so the controller copies them
to an index before it accepts a saved tick; and a storage node that returns stays empty until `rebalance`.

## A writer checks etcd before it seals

The same rule would turn a 400 ms stall of one replica during an etcd outage into a stop of the slot until etcd returns. The
writer therefore first asks the controller for a linearizable read and keeps counting acknowledgements meanwhile. That adds
one read to a replica change. A quorum that is lost between the read and the commit still blocks the slot.

## Fences are per slot

A node stores one minimum epoch per slot instead of a flag per segment. That fences unknown segments without creating
them, and survives trimming.

## The spool is ordinary segments

A chain lists `unlinked` segments before its open one. Takeover and replica changes work on a spool unchanged, and one pure
function links any number of nested spools. Starting the spool at the old segment's start would have avoided holes, but
after `declare-lost` it would have recorded saved, lost ticks as `not_requested`. It starts at the ring's oldest tick.

## Daemons send their own heartbeats

The design had agents send heartbeats for their server. Then a killed or frozen agent moves healthy slots, and a frozen
readout process needs a second timeout inside the agent. Readout and storage now send their own, and agents send at an
eighth of that rate on `lab`, so the controller's load is about the same.

## An owner that returns from a partition

The `lab` test that expects storage to reject such an owner failed twice: the owner reached the controller first, lost its
chain change, and stood down without writing. That is safe, but it showed that an owner abandons healthy replicas after a
fault of its own network. Connecting to the new replicas first did nothing, because they were never fenced. An owner that
could not reach the controller either now gives its replicas one seal timeout, unless the controller reports them down.
