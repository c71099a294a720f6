# Independent test of triggers, front-ends, explain, notifications and the upgrade

A tester who wrote none of the code used the features that landed last, by the manual alone. Each cluster was `small`, as separate processes on four cores of a busy
machine, so no time here is a benchmark. Testing began at commit 30c7f9e2.

A sender recorded each decision and its result: about 15 a second at random times, of four types with overlapping windows of 0.1 ms to 1.2 s, with ticks from 6 s in the past to
0.5 s ahead. For each run, that record was compared with `get triggers`, `verify`, the run's counts and the export, and for most scenarios with the downloaded archive files. The comparison
covered IDs, numbers, windows, slots, states, gaps and payloads.

## What failed

| Find | With the cause | Without it | After the fix |
|---|---|---|---|
| **A muted replica lost another replica's triggers.** Both sent the same IDs. The one that was not muted got `muted`, and there was no record. | 27, 25 and 24 of 200 | 0 of 200, twice | 0 of 200 |
| **One cut link lost trigger data.** An API server could not reach one front-end for 13 s. It accepted the triggers, and their records blamed `frontend_down`. | 61 and 52 incomplete records | 0 | 0 of 304 |
| **Archive files gave a wrong reason.** A slot was excluded between a trigger and its cut. The export said `excluded`, and `runctl.analysis` on archive files said `frontend_down`. | 2 of 2, and 3 of 3 | No difference | 0 of 3 |
| **`explain` blamed a rack for moves that preceded its failure**, by 6 to 16 s. | 3 incidents on 2 clusters | Not while the rack was up | 0 of 3 |
| **`explain` dated a rack loss 1.7 s early**, and so gave 1.83 s for a detection that took 0.15 s. | Once | The other faults were within 0.15 s, or merged with moves | Unit test |
| **`explain` listed a fault of unknown cause at boot**, when slots were first placed. | On 2 clusters | Not on the others | Unit test |
| **`explain` reported a cut-off writer's own wait**, 4.68 s, as a slot's unsaved time, once a rack loss had joined the incident. | Once | 1.0 s before the rack loss | Unit test |

Causes and fixes:

- A round kept the first request of each ID, even a refused one, and gave its outcome to all. It now keeps the first that is not refused, and a refused request gets its own reason.
- Queued decisions went to a front-end only directly, unless the cabling required a relay. When that fails, they now go through two readout processes. Relays for every call were rejected without a trial:
  a slow front-end would get each decision nine times, and a first attempt could be answered as a `duplicate`. The direct attempt takes up to 1 s, so a decision that is nearly `expired` can still miss the ring.
- Archive files store an exclusion as `not_requested`, which the assembler took for a log without gaps.
- Writers close their connection when they stop sharing slots, which looks like an exit. Any later silence or reboot of that server then explained it. The first fix required a takeover, and the false
  cause stayed in 1 of 2 incidents, because a move also causes takeovers. Their leases were dropped within about 1.2 s, and a dead server is evicted after 3 s, so a takeover now counts if it lasts 2 s.
  A shorter one no longer makes an incident by itself either.
- A stall of 0.04 s had opened one writer's episode before the fault. The fault's time is now at most the episode's peak unsaved age before its detection.
- Only the servers of the first cause were left out as witnesses.

## What held

| Area | Tried | Result |
|---|---|---|
| Decisions | The command, the client and HTTP; repeats, two replicas, a prescale, a flood of 1,500, and about 45 bad inputs | Each accepted trigger had one record, and no refused one had any. Each bad input got a named cause. |
| Run changes | Pause, `run next`, stop, exclusion of recorder slots, two partitions, `utc_offset_s: 37`, types changed and removed in a run, `release` | Numbers and windows were right. |
| Faults | Rack loss; rack loss and restarted API servers without a control plane; a cut-off rack; a cut surface link; power loss of all servers for 2 s; a paused front-end | 697, 349, 247, 364 and 769 records, all complete |
| The SDK | After the fixes, two replicas at 20 a second; a slow, a wiped and a failing disk, and a clock step; then the loss of a UDP front-end's rack | 658 complete records; then 396, of which 146 named `frontend_down`. |
| Front-end loss | Killed and powered-off front-ends, and a link fault | All 454 triggers had records, of which 142 named `frontend_down`. |
| Payloads | 1,032 parts of records against a dump of the same ticks; `sim audit` on four clusters | Equal; passed |
| `frontend udp` | Four streams, one self-triggered, with up to 3% lost, 3% duplicate, 4% reordered and 1% late frames; a rack loss; a killed gateway | In a dump, all 93,815 timely frames were stored once, and all 1,357 others were in gaps. `get gaps` had the export's totals. 592 records agreed with the frames sent. |
| `frontend replay` | That dump, under an agent | All 35,739 fragments and the gap totals were equal. |
| First seconds | `export --dump latest --first 8s --wait`, five times | 3.6 to 5.8 s. The first archive file came 7 s after the alert, and had the export's bytes. |
| Webhooks | Five dumps and two drills to two receivers; a frozen control plane; a receiver that failed for 15 s | Each start and outcome arrived, within about 1 s at a working receiver. The failure raised both alarms. |
| Upgrade | 14 agents of 0.3.1 from `runctl init`, with two runs, two dumps, a pause and a loss; the changelog's full stop | Healthy 6.4 s after the agents' start. Exports and records were equal. The old client and front-ends worked, and triggers did once the front-ends were upgraded. |

The console and `lab` were not tried.

## Four finds that were examined afterwards

These were reproduced in unit and simulation tests, and not again on a cluster.

**Under `frontend replay`, 3 of 167 complete records lacked their first frame.** It began in an earlier fragment, and files have no frame length by which the cut could start earlier. The replay now uses
the length of the longest fragment with a payload that it has played. That adds up to one such length to each cut. A frame longer than `grid_ticks` continues in empty fragments, which look like a
self-triggered stream's silence. Counting those would add up to 0.5 s to every cut of such a stream, so that case stays an expected failure in `unit/gateway/test_stream_player.py`.

**One lost self-triggered frame of 171 had no gap**, in the dump in which the gateway was killed. The known limit covers only a loss that shows later than `latency_s`. Reading found a second way: a new
process has no earlier sequence number, so it cannot see a loss between its start and its first frame. That fits the observation, but the frame's tick was not compared. The start's gap now extends to the
first frame if that comes within `latency_s`. Without that bound, a quiet source's first frame could put a false loss into a much later run. Four cases of an existing test now expect that gap too.

**`explain` merges close faults and moves**, and dates them from the first: one rack loss 1.0 s early, and one 11.5 s. It is open, in `unit/api/test_incidents.py`, where a move precedes a rack loss by 0.5 s.

| Attempt | Fault time, of 100.0 | First save, of 0.2 s |
|---|---|---|
| Unchanged | 99.45 | 0.1 s, the move's |
| A writer's episode ends after a quiet period of 0.2 s instead of 2 s | 99.45, because episodes under 1 s apart are joined again | 0.75 s |
| The API dates the incident from the first silence of its main cause | 99.95 | -0.4 s, the move's |

An episode has one detection and one first save. A fix needs those for each lost peer in the writers' histories, and incidents that may overlap.

**`cannot_cut` is no dead time if no front-end can cut.** The test showed a wider cause than the find: refusals are stored only by the recorders, which are a module's first three front-ends. So a
fourth that can cut does not help. The recorders are chosen from the configuration, which does not say who can cut. Adding the API server's own counter to the run's figures was rejected without a trial:
it differs between servers, has no run number and ends with the process. A fix needs another store for refusals. It is open, in `simulation/test_trigger_dispatch.py`. Every sender does get its refusal.

## Limits that were seen and left

- `explain` lists moves that meet a writer without spare capacity as faults.
- Over `max_rate_hz`, the shared limit is not divided fairly: two equal senders got about 300 and 113 triggers. The total was right.
- If a partition's only front-end stalls, replies for other partitions wait with it: 3 s in a pause of 3 s.
- A front-end that failed 3.7 s after `run next` made `verify` of the earlier run say `DATA LOST`, although all its records were complete. A loss in a run's [tail](triggered-capture.md#the-runs-tail) counts by design.
- A receiver that had failed got a dump's outcome before its start.
- One writer logged `Bad file descriptor` from a timer during its normal exit.
