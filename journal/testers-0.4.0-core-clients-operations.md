# Independent tests of the core, the clients and the operator's tools

Three model testers that wrote none of the code tried to break the candidate for 0.4.0, commit 9c36bbe0. Each ran the unchanged programs as separate processes, on four cores of a busy machine, so no
time here is a benchmark. Each find was repeated, and passed without its trigger. Its file has the steps and the trial counts.

## What failed

| Part | Find | State |
|---|---|---|
| Core | [A controller with a partial view fences writers that are saving](bugs/partial-view-fences-saving-writers.md), with four triggers | Open |
| Clients | [One rack's loss destroyed accepted trigger decisions](bugs/recorders-share-one-rack.md) | Fixed |
| Clients | [Triggers got no record while a UDP receiver hung](bugs/stalled-producer-hides-trigger-records.md) | Fixed |
| Clients | [Frames that the kernel dropped in a stall got no gap](bugs/drops-in-a-stall-get-no-gap.md) | Fixed |
| Clients | [`busy` refusals were missing from the dead time](bugs/busy-refusals-are-not-counted.md) | Fixed |
| Clients | [An exclusion drops the last triggers' records](bugs/exclusion-drops-triggers.md) | Open |
| Clients | [Packet loss and a storage stall delay live followers and the API](bugs/frequent-gaps-stall-live-followers.md) | Open |
| Clients | [A webhook is told that an incomplete dump is complete](bugs/webhook-calls-lossy-dump-complete.md) | Open |
| Clients | [An `apply` and restarts drop a dump's notifications](bugs/apply-drops-dump-notification.md) | Open |
| Operations | [A recovery loses trigger streams](bugs/recovery-omits-trigger-streams.md) | Open |
| Operations | [A late restore drops the configuration, exclusions and mutes](bugs/late-restore-drops-settings.md) | Open |
| Operations | [A restore keeps an older tag](bugs/restore-keeps-older-tag.md) | Open |
| Operations | [`explain` gives false causes](bugs/explain-gives-false-causes.md) | Open |
| Operations | [A recovery changes final epochs](bugs/recovery-changes-final-epochs.md) | Open |

A fourth tester, of later fixes, found that [a damaged revision in etcd loses commands](bugs/etcd-revision-bit-flip.md), which is open too.

## What held

| Part | Tried | Result |
|---|---|---|
| Core | A record of clients' requests under overlapping faults, heavy faults, outages and pairs of stalls: 13,410 requests and about 245,000 checks | The checker reported only the documented epoch 0 without `min_epoch`, and losses under heavy faults. Those coincided with a 12 s pause of all writers, a front-end fault and late alerts. |
| Core | Five random trials of rejoining storage nodes without a control plane, also with `replica_count: 3` | Only the injected front-end gaps |
| Core | About 45 wipes and rollbacks of disks after `healthy`, many with a second fault | No loss |
| Core | A split of two racks with an alert; flapping of all controllers' links | No loss |
| Clients | 110 s on three UDP front-ends with 0.5% packet loss, under a rack's partition, power losses, kills, pauses, cuts of etcd, dumps, run pauses, `run next` and exclusions | All 1,661 accepted triggers had one record. The export and the archive had every expected frame. A live and a saved follower covered each slot without an overlap. |
| Clients | A live follower at 600 gaps a second, without another fault | It kept up. |
| Operations | An upgrade of real agents from 0.3.1, with 5 runs, 4 dumps, losses, tokens, tags, marks, a mute, a queue, a lock, a checkpoint and a backup | No difference after a full stop, also with a change from etcd 3.4.16 to 3.5.30 |
| Operations | That upgrade with a staggered stop just after a run | The data was whole. The script failed by its own mistake, and was not run again. |
| Operations | That upgrade with the directories of etcd and the controllers lost, and a restore of a backup of 0.3.1 | Payloads and gaps were whole, and the epochs changed. The mute and the queue were lost, which the tester attributed to a bug of 0.3.1. |
| Operations | Operators' commands under faults, with two seeds, for about 10 minutes | The audits of 37 runs and dumps with 1,931 triggers passed. |
| Operations | 18 rounds of changes of etcd's members, with faults | None of 1,442 confirmed logbook entries was missing. |
| Operations | Draining and wiping two storage servers at a time | No find |
| Operations | A partly archived run during a recovery | `download`, `mark-copied` and `release` refused it. |

## Leads

None of these was reproduced.

| Part | Source | Lead |
|---|---|---|
| Core | Seen | One slot got 30 epochs in 2.4 s under packet loss. The dumps of one outage were numbered out of order. |
| Core | Reading | A wiped server refills by its start-up configuration, so storage nodes that were added later are never its sources. |
| Core | Reading | Stored gaps might go uncounted if a standby learns of an extent only from a heartbeat, or if a failed copy discards the fence's answers. |
| Clients | Seen once | A pause of only the storage processes raised `rack_down` for all four racks. |
| Clients | Reading | An alarm that clears and recurs with a lower severity before its delivery resets `peak_severity`. |
| Clients | Reading | `Client.exclude_slots("12")` iterates the string. `export --triggers` exits with 0 despite pending or corrupt data. |
| Clients | Reading | With full storage, triggers are probably accepted without a record. Copies that are queued for a returning recorder may cause a false `rate_limited`. |
| Clients | Reading | A ring's clock ignores a small correction of the wall clock while any frame is accepted. A ring that is overwritten early shows only in counters and the log. |
| Operations | Seen once each | `explain` gave a first save after 4.57 s beside an unsaved time of 0.275 s, omitted a failing disk, and blamed a slow disk for a late alert's loss. |
| Operations | Seen | After a loss of etcd, with a removed slot and absent archivers, `drain` waits, and says only that cell 0 has not confirmed it. |
| Operations | Seen once | `readout/peer_links.py` logged a traceback with `EBADF` in a rolling restart. |
| Operations | Reading | The changelog offers etcd 3.6 to clusters on 3.4, which skips a minor version. A cold start from disk checks no version. |

## Not tried

- **Core:** several cells and their loans, several disks per server, real rates, and outages of over 100 s.
- **Clients:** the listener, tokens and roles, the replay front-end, programs that use `open_frontend`, and the console.
- **Operations:** several cells or disks, `reboot`, `store recover`, an old bundle that lacks a storage server, and etcd 3.5.37 and 3.6.18, which were not available.
