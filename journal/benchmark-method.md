# How the benchmarks measure

## Source of the figures

`get slots` reports an unsaved age, but it is the system's own estimate, sampled four times a second, and a dead owner
reports nothing. The benchmarks use the time of every acknowledgement against the front-ends' clock instead. Three
choices keep the figures from looking better than they are:

- A trial waits until every requested tick of every slot has an acknowledgement. Otherwise a slot that never recovers
  would contribute no age.
- `resume_s` ignores acknowledgements that were in flight at the fault, and a recovered tail of older data.
- The look-back is reported apart. It starts with 5 s of headroom, so it would hide the fault's effect on the minimum.

## One cluster per trial

The alternative was to restore the rack and rebalance between trials. A trial on `lab` stores about 2 GB plus its
archive copies, so 20 trials would need releases in between, or each audit would read all earlier trials again. Returned
servers are also on probation, for longer after each repeat, so later trials would differ from earlier ones. A new
cluster makes trials independent, and its connections are cold, which is the worse case.

## What went wrong

- At a load average of 110 on 32 cores, the injection of a fault came 6.9 s into a 5 s dump, and the trial still passed.
  Such a trial now fails the benchmark as a late fault.
- `noise` first used the simulator's timed `pause`, which scans the process table before it resumes anything, so its
  stalls had an unknown length above 250 ms. The benchmark now signals a prepared list of processes and reports the
  longest stall that it measured.

## Throughput

Searching for the highest rate that holds would take many dumps. One dump that offers more than the path can carry, from
a ring deep enough to lose nothing, gives the drain rate directly. It is an upper bound for a steady rate: a slot at
exactly that rate could never catch up after a failover.

## The demo on two cores

Pinned to two cores of a machine with a load average between 95 and 240, one demo lost data. With one of three etcd
members down, the others repeatedly had no reachable quorum for 35 s, the controller's term rose from 5 to 10, and the
paused owner was replaced only after the ring had wrapped. The gap records were correct. CPU starvation is the likely
cause, but was not proven. Two later runs at a load average of 75 to 127 lost nothing, in 51 s and 39 s, and used about
1.6 cores: a quarter of that in etcd and a sixth in the controllers.
