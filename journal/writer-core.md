# The writer as a decision core over groups

## The problem

The writer was five objects that called each other back and set each other's fields, on seven kinds of timer. One of them had 47 methods. A CI
failure had to be inferred, because nothing recorded why a writer had acted. It decided everything once per log, and `where-the-time-goes.md`
had shown that an overloaded cluster spends its CPU time there. Its thresholds each stem from a loss, so they had to survive unchanged.

## The core

Events go into `WriterCore.handle_event` with both clocks, and actions come out. An event only marks work as due. The work runs at the one deadline,
which the shell turns into `call_soon` if it has passed, so replies that arrive together still share a pass. The front-end client keeps its
own state, because it is I/O with checks in between; the core gets a frozen `FrontendStatus` with each result.

The port kept every threshold and formula. Of the 1,099 simulation cases, 9 failed in the first full run, 5 of them only on renamed attributes.

## Groups: three designs

| Design | Why not, or why |
|---|---|
| A steady group beside the old path, as in the prototype | A second path, which no takeover or backlog uses |
| A group owns the saved ranges and claims, and is split and merged | Epochs, final ticks, peers and losses differ per slot in any case. Each event for one slot must copy state, with batches in flight, and a missed split records ticks as saved for a log that lacks them. |
| **Each log keeps its ledger, and groups are the equivalence classes of one pass** | There is nothing to invalidate. A wrong key can only cause a useless read, because what is queued is computed from each log's own ledger. |

Only a batch has shared state: its acknowledgements. Whatever concerns one of its logs (a refusal, a peer's extent, a new lease, a higher priority)
first splits it, in the queues and in the appends in flight. What remains per log is its read in the request, its checksum, its entry in the append
and about 6 µs for its ledger. Storage's entries and the controller's reports are still per log.

## What the other four failures were

Each was repeated with 24 values of `SEED_OFFSET` on both writers.

| Test | Old | New | Cause | After the fix |
|---|---|---|---|---|
| Unlisted ticks stay until trimmed | 1 of 24 | 18 of 24 | A real regression. With one timer, a due report ran after the pass, and so claimed a read that reached 1 s into the future. The read returned in 2 ms, but the peer honoured the claim for a flush. Due reports now precede the pass. | 0 of 12 |
| A rack stops for 2 s | 2 of 72 | 6 of 72 | Already there: a writer that resumes looks slow, asks a proxy, and then leaves its reads to proxies for 2 s. Ending the pause at a quickly saved claim left 1 of 36. That is replaced: a backlog must now last 0.2 s before a proxy is asked. | |
| A CPU shortage names no other cause | 3 of 48 | 12 of 48 | Already there: a starved writer hears no peer, and counted that as a lack of capacity. A gap in its own observations now discards that evidence. | 1 of 24 |
| A declaration without a trusted clock | 18 of 24 | 19 of 24 | The oracle. It required a dropped epoch's ticks to be committed even if their whole copyset is declared lost, where no fence can find them. The default seed had passed by its phase. | 0 of 12 |

## Wrong guesses

- We expected groups to take a quarter off the writers, as the prototype did. They take 5 to 7% (`writer-fixed-cost.md`). The prototype had also skipped
  admission, flow control and the choice of a copyset.
- We expected many thresholds to need tuning for group-sized steps. None did.
