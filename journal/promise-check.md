# The independent promise check

The authors' tests judge by the product's own audit and linearizability checker, so they can share its blind spots. A
model that wrote none of the product listed the promises, wrote `tests/promise_check` without importing `runctl`, used
the documented interface, and read the capture path and the history of the tests. Repeat it after the last fixes:

```sh
.venv/bin/python -m tests.promise_check record.json.gz
```

## Promises and their checks

| Promise | What the record must show |
|---|---|
| P1: stored once, or listed as a gap | Exported payloads have their checksum and their slot, stream and tick prefix. The files, `get gaps`, `lost_ticks`, the dump's state and `verify` agree. |
| P1: saved means durable | Nothing reported as saved before a fault is lost later, a blackout included. What followers received equals the export. |
| A single fault costs no data | Every loss lies inside the capacity shortage or the blackout. |
| P2 | One PID per slot and epoch. Epochs never decrease along a log. |
| P3 | Eight racing operators' commands and reads have a linearization. A retry returns the first result. The registry has exactly the acknowledged runs, with unchanged boundaries. `next` leaves no dead time. |
| P4 | Every slot's rows are in order and tile the run or dump. |
| P5 | Every slot saves new data within 10 s of each fault. Without capacity: `degraded`, `next` and `start` refused, `stop` accepted. |
| P6 | Alerts are accepted, deduplicated and covered in full. A stop waits for the dump. Boundaries and pauses are equal on all slots. |

Also promised, and left to the authors' tests: retention, cold-start order, store restore, rollouts, exclusions, several
partitions, security, the console, metrics, installation and the speed targets. The tool cannot see whether a replica
has synced, or whether a fragment that is empty everywhere was empty at the front-end.

## Runs

All used seed 1, on 32 cores shared with other test runs.

| Profile | Load average | Result |
|---|---|---|
| `small` | 90 to 135 | Failed: finding 1. Its record also showed finding 2. |
| `lab` | 140 to 290 | Failed: not `healthy` 120 s after a wiped disk (finding 6). It ended before the export, so no data was checked. |
| `small`, after the fixes | 50 to 80 | Passed: 3,810 calls, 123 run commands, 12 runs, 10 faults. Each tolerated fault resumed within 0.5 s. |
| `lab`, commit b28ad9d | 100 to 340 | Passed in 4.5 minutes: 4,001 calls, 140 run commands, 4.3 million fragments, 4.8 GB. Each tolerated fault resumed within 1.8 s. |

The dump lasts 30 s on `lab`, to limit disk use. The second `lab` run had later code and only 8 terms. It does not show
that finding 6 is fixed, because the cause of the difference was not identified.

## Fixed, each with a test

1. After a blackout, `get slots` showed a restarted process's PID under its predecessor's epoch, which looks like two
   writers in one epoch. Only the report was wrong.
2. After a change of controller, `saved_tick` went back to the start of the open segment, even to 0. A new term now
   waits up to 1.5 s for the owners' reports before it lists slots or logs. After a blackout or a longer takeover the
   value is still low until the owner reports.
3. Repeating an applied command's `--request-id` without an etcd quorum exited with 1, "nothing changed". It exits with 3.
4. `sim up -f` applied every number as a quoted string, so `get config` returned `slot_capacity: '3'`.
5. `get processes` listed kinds outside the fixed four. They now need `--all` or `--kind`.

## Open

6. Overload starves repair. In the first `lab` run the controller's term went from 3 to 106 in four minutes, with two
   controller faults. Nothing damps repeated elections, and each term defers repair by 2 s, so 91 slots kept one copy.
7. A drill could cost a real alert part of its look-back. `alert --drill`, followed by an alert whose trigger precedes the
   drill by about 3 s, lost 3.1 s per slot that the rings still held. The gap was reported, but the design allows a loss
   only for data that cannot be read. Fixed since; see `backfill.md`.
8. When both archivers were wiped after a trim, status and `verify` reported the loss, but `get runs` and `get gaps` did
   not. Fixed since; see `archive-and-retention.md`.
9. `sim processes` has the extra kind `helper`. Power, network and clock faults refuse `process/NAME`, and name the
   server to use instead. `logs` takes a replica's name, not the declared name.

Reading the write, takeover, spool, fence, repair, lease and run code found no way to lose saved data within the
documented limits. One wrong guess: that an etcd outage after a stop's commit would be reported as "nothing changed".
The middleware reports it as unknown.

## Tests that were changed after a failure

| Change | Verdict |
|---|---|
| Rack alarm and rebalance | The edits precede the first commit, so no comparison is possible. The alarm test demands exactly one alarm, but samples once, after the dump; it would miss a transient second alarm. The rebalance test demands a move to the emptied server and no loss, but not an even spread. |
| Pending export | As strict. The assertions are unchanged, and the longer drill ensures their precondition. |
| Damaged archive payload | As strict about serving damaged bytes. It no longer covers damage to a file that is already open. |
| 0.5 s wait before `check_stored_logs` | Justified: the final check includes ticks saved past the last window. It could hide an early settlement that is saved during the wait, so the oracle now checks each settlement at its commit. The new mutation, which settles 0.1 s early, is caught with or without that check. |
| All disks slow | **Loosened twice.** The assertion of exactly one new epoch was removed; it passes, and is restored. The age limit rose from 5 s to the 10 s of P5; with 5 s, three of five seeds fail (5.4, 5.8 and 7.9 s). That remains. |
| Chaos growth limits | **Loosened.** Open files may grow by 32 plus the server count instead of 32, and memory by a ring's backlog more. On `lab`, a leak of one descriptor per fault now passes a 100-fault run. |
| Store rollback | **Loosened**, from no loss to `alert_late` gaps when the controllers restart too. Restored since, with the system fixed; see `older-store.md`. |
| Audit's epoch order | Relaxed for a segment that holds only gaps and older fragments, which S6 requires. Sound. |
| Racing clients | Fewer fault-free operations between faults; the faults and assertions are unchanged. |
| Freed port, fault inside the dump, soak capacity, role of each route | Equivalent. |

## Repeat

The tool was run again on `lab` at commit 1374056, on an idle machine, and passed.
