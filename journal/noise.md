# The `noise` benchmark

The target is 0 slots moved. **Commit 4bb703d missed it: 120 slot moves in 30 minutes, in five of six trials.** No tick
was lost, and every audit passed. The last sections have the later trials.

## Method

Six consecutive runs of `runctl bench noise --duration 5m --json`, each on a new `lab` cluster (140 servers, 600 slots,
1,119 processes, 50 status clients) with the default failure timeout of 0.378 s. The machine was a virtual one with 32
AMD EPYC cores and ext4. It ran nothing else, but its host had other tenants.

- The target specifies one trial of 30 minutes. That machine limited a run to 15 minutes, so these trials cannot show an
  effect that takes more than 5 minutes to develop. They contain 12 dumps, where one long trial has 10.
- The first access to a new virtual machine's memory is slow, so 24 GiB were written before the trials with
  `python3 -c "b=b'x'*24*2**30"`. The trials alternated between two checkouts of the commit, and that command ran once
  after each checkout's installation. There was no warm-up trial, and no trial was discarded.

## Results

| Trial | Seed | Slot moves | Controller changes | Stalls | Over 0.3 s | Longest stall, s | Peak unsaved age, s | Least ring headroom, s | Status p99, s | CPU, s | `vcpu_wait_s` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 3025952047 | 29 | 4 | 575 | 35 | 0.810 | 1.599 | 4.594 | 0.260 | 3,874 | 6.78 |
| 2 | 1194338521 | 15 | 0 | 569 | 35 | 0.825 | 2.126 | 4.588 | 0.242 | 3,867 | 4.12 |
| 3 | 143196249 | 0 | 0 | 584 | 32 | 0.539 | 2.007 | 4.023 | 0.245 | 3,684 | 1.96 |
| 4 | 1287600288 | 8 | 1 | 573 | 23 | 0.575 | 1.389 | 3.946 | 0.259 | 3,844 | 3.01 |
| 5 | 1060524243 | 39 | 3 | 578 | 38 | 0.968 | 1.632 | 4.493 | 0.297 | 4,065 | 4.64 |
| 6 | 1265190435 | 29 | 0 | 586 | 26 | 0.621 | 2.579 | 4.367 | 0.245 | 3,787 | 2.80 |

Each trial took 320 to 325 s and used about 12 cores on average. `vcpu_wait_s` is the time for which the virtual CPUs
waited for the host's. No status request failed.

## Diagnosis

A trial reports its first five `slots_moved` events. That gave 20 events, which cover 103 of the 120 moves.

- All 20 have the cause "its owner went silent", which is the failure timeout, and each names one source server. Seven
  name a controller's server; those three servers receive a little over a quarter of the stalls.
- Ten occurred 22.3 to 26.9 s into a trial and ten at 184.3 to 188.2 s. The 20 s dumps start at the beginning and at 161
  to 165 s, so every reported move came within about 7 s of the end of a dump.
- The injected stalls exceeded their specified 0.25 s: 189 of 3,465 lasted over 0.3 s, and every trial's longest
  exceeded the failure timeout. A duration runs from before the first SIGSTOP to after the last SIGCONT, so it is an
  upper bound for any one process.
- `vcpu_wait_s` is under 0.2% of the CPU time, and other tenants would not follow the dumps' schedule. It is lowest in
  the trial without moves, however, and a total cannot exclude a short burst.

The probable cause is a load peak after each dump, which delays the benchmark's SIGCONT, the resumed server's next
heartbeat, or both, by more than the 0.128 s between a stall and the timeout. When a dump closes, the archivers' rate
limit rises about tenfold, which fits the timing. The injecting thread also runs in the same interpreter as the thread
that decodes the acknowledgement traces.

This is not proven. Stalls were not recorded with their server and time, so no move is matched to a stall, and nothing
was profiled. A move after a stall that really exceeded 0.378 s is correct behaviour and a defect of the benchmark; a
move after one of 0.25 s is a defect of the system. These figures do not separate the two, and do not explain the eight
controller changes.

## The injector was at fault

Its thread waited for the interpreter lock, which lengthened the stalls. It is now a process of its own. In a trial of 30
minutes at commit 8483040 (seed 3749505753), the longest of 3,559 stalls was 0.268 s, no owner went silent, and the controller
never changed. The host's other tenants took 5% of the CPU time.

## Stalled front-end reads

**That trial still moved 24 slots**, in five events, each because one owner "did not keep up". It lost nothing; its peak unsaved
age was 2.47 s and its least headroom 3.6 s. In the four events examined, the owner had saved nothing for about 2 s.

With 1.5% loss and debug logging, the pauses of over 1.1 s involved no suspected replica, and some owners reported an
unreachable front-end. So the probable cause is TCP's retransmission backoff on the one connection to the front-end.
Storage has a 0.25 s timeout and other replicas; a read had neither. The first guess, a cascade of replica changes, was wrong.

A read that follows a quick one is now repeated on a new connection after six flush intervals. After a slow read it is not,
so an overloaded front-end gets no duplicates. Lengthening the eviction timeout instead would have cost look-back headroom
when a front-end is really unreachable. At 1.5% loss, pauses of over 1.1 s fell from six in 160 s to one in 145 s.

With that change (8005f22), a trial of 609 s at 1% loss had 1,190 stalls and moved no slot. At the earlier rate, a trial that
short has no event about one time in five, so it does not prove the fix.

A trial of 30 minutes at a996ec1 (seed 3961421949) had 3,573 stalls of at most 0.268 s, moved no slot and lost nothing. Its peak
unsaved age was 2.2 s, and the controller changed once.
