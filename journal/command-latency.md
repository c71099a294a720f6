# How long commands take

## Problem

Nobody had timed the commands. `python -m runctl.sim.bench.commands PROFILE` boots a cluster, takes a 5 s run, and times
each command three times, from process start to exit. It then adds 10,000 past runs through `store restore`, which took
3 s, and times the commands that read the history again.

## First figures

These are for `small`, before the changes below, on a machine that other tests were using.

| Command | One run | 10,001 runs |
|---|---|---|
| Boot | 6.5 s | |
| Start-up (`status --help`) | 0.23 to 0.33 s | |
| `status` | 0.42 to 0.46 s | 0.38 to 0.41 s |
| `apply`, of an unchanged file | 0.57 to 0.82 s | |
| `get runs` | 0.41 to 0.55 s | 0.85 to 1.25 s |
| `get gaps` | 0.49 to 0.54 s | 0.45 to 0.53 s |
| `get config`, `servers`, `slots`, `processes`, `dumps`, `storage`, `events`, `alarms`, `files` | 0.39 to 0.66 s | |
| `report uptime` | 0.42 to 0.49 s | 0.53 to 0.67 s |
| `verify --run 1` | 0.50 to 0.84 s | |

`lab` booted in 9.9 s, and `large` in 46 s. On `large`, one call of the Python client took 1.9 s for the slots, and 4.3 s
to configure and start a run. The first attempts to time the other commands on `lab` and `large` were stopped
at their time limits, at load averages above 200.

## Start-up and exit

Start-up and exit are more than half of most commands, so they came first. Figures are CPU time, in alternating runs.

| Change | Before | After | Kept |
|---|---|---|---|
| `gc.freeze` at exit, so that the interpreter's final collections skip the imported objects (`status --help`, 9 runs) | 0.25 to 0.46 s, median 0.41 s | 0.17 to 0.27 s, median 0.20 s | Yes |
| A higher collection threshold during imports (importing the client, 7 runs) | median 0.44 s | median 0.43 s | No |

The runs are noisy, and the difference of the minima, 0.08 s, is the safer estimate of the gain. The rest is mostly the
import of Typer, httpx and pydantic.

## Later changes

The measurements of these changes were not kept, so **the gain of each by itself is not known**. The reasons come from
the commits. [large-cluster.md](large-cluster.md) lists the changes to the controller's health report.

| Commit | Change | Reason |
|---|---|---|
| ab83179 | Forked daemons share the spec's indexes | Each process built its own at boot |
| 58d835d | After a transition, the agents together write 150 caches per second | On `large`, all 1,080 wrote within one second |
| 4436bd6 | A transition no longer invalidates the cached health report, and requests share one fetch | `status` waited for the controller when it was busiest |
| d25c2de | The direct delivery of a recorded alert is spread over 0.25 s | Connecting to every agent at once blocked the API server's event loop |
| 20a38bf | A query about one slot is answered without the whole cluster | `export` asks for one log at a time, and each answer carried every storage node's address |
| 87c1578 | `verify` reads from several archivers at once, and they reuse open files | Neighbouring logs are in one file, so concurrent reads went to one archiver |

The script changed too. It now times `export`, transitions, a changed `apply` and the endpoints (b9994f8). It times
`verify` and `export` last, so that the run has had time to reach the archive (66e17d9), but does not check that it has.

## Current figures

Commit 1cdda48, on a virtual machine that ran nothing else, with 32 cores (AMD EPYC). The first figures are from a busy
machine, so the difference from them is not a gain of the code. On `large`, the simulator gives the controllers two cores
of their own. Each profile was booted once: `small` in 3.6 s, `lab` in 5.1 s and `large` in 32.4 s. Each cell has all
three samples in order, in milliseconds.

| Command | `small` | `lab` | `large` |
|---|---|---|---|
| `status --help` | 214, 208, 218 | 280, 222, 211 | 317, 273, 252 |
| `get config` | 379, 377, 420 | 459, 414, 413 | 532, 507, 524 |
| `get servers` | 359, 367, 384 | 440, 369, 416 | 486, 642, 574 |
| `get slots` | 359, 409, 389 | 492, 513, 501 | 1188, 1186, 1188 |
| `get processes` | 348, 384, 384 | 451, 476, 479 | 543, 573, 583 |
| `get partitions` | 420, 398, 376 | 428, 379, 478 | 431, 481, 598 |
| `get dumps` | 383, 383, 413 | 428, 380, 398 | 452, 560, 416 |
| `get storage` | 369, 387, 405 | 509, 371, 482 | 577, 461, 429 |
| `get events` | 409, 382, 405 | 463, 471, 389 | 418, 469, 426 |
| `get alarms` | 379, 397, 413 | 425, 518, 431 | 422, 516, 421 |
| `get files` | 495, 454, 407 | 438, 425, 466 | 447, 420, 421 |
| `describe server` | 392, 379, 439 | 397, 422, 444 | 611, 697, 683 |
| `describe slot` | 435, 370, 398 | 459, 395, 482 | 408, 576, 421 |
| `describe run` | 409, 387, 373 | 486, 431, 519 | 402, 452, 411 |
| `status` | 398, 393, 383 | 433, 392, 420 | 417, 548, 394 |
| `get runs` | 419, 500, 399 | 411, 536, 461 | 472, 518, 507 |
| `get runs --json` | 406, 392, 383 | 497, 429, 435 | 459, 443, 415 |
| `get gaps` | 418, 441, 442 | 567, 526, 647 | 1315, 1425, 1421 |
| `report uptime` | 415, 392, 429 | 387, 408, 533 | 435, 450, 422 |
| `apply`, unchanged | 409, 412, 397 | 462, 538, 437 | 618, 655, 693 |
| `run start` | 415, 413, 376 | 566, 509, 539 | 1190, 1300, 1245 |
| `run next` | 618, 798, 613 | 810, 835, 818 | 2792, 2862, 2830 |
| `run stop` | 425, 424, 433 | 706, 640, 675 | 1381, 1270, 1428 |
| `apply`, one value changed | 387, 480, 518 | 525, 562, 505 | 818, 1393, 1645 |
| `apply`, that change reverted | 413, 417, 491 | 495, 553, 578 | 1173, 1453, 1182 |
| `verify --run 1` | 522, 422, 444 | 3312, 3334, 3274 | 29337, 28480, 28027 |
| `export --run 1` | 749, 722, 685 | 4421, 4495, 4203 | 32625, 33824, 29499 |

`verify` and `export` ran after the past runs were added, and the other commands before.

| Endpoint, one run | `small` | `lab` | `large` |
|---|---|---|---|
| `/config` | 14, 11, 11 | 14, 13, 11 | 15, 11, 14 |
| `/servers` | 5, 5, 6 | 8, 8, 9 | 62, 33, 32 |
| `/slots` | 11, 4, 5 | 30, 33, 33 | 304, 289, 349 |
| `/processes` | 4, 4, 5 | 8, 9, 10 | 58, 41, 50 |
| `/partitions` | 7, 5, 5 | 8, 6, 7 | 8, 7, 7 |
| `/dumps` | 22, 11, 11 | 18, 12, 11 | 21, 13, 11 |
| `/storage` | 7, 4, 4 | 10, 7, 5 | 13, 9, 16 |
| `/events` | 17, 11, 8 | 19, 8, 8 | 20, 9, 12 |
| `/alarms` | 18, 11, 9 | 18, 11, 13 | 17, 15, 11 |
| `/files` | 9, 5, 4 | 15, 4, 4 | 25, 36, 6 |
| `/servers/r1-s1` | 12, 12, 8 | 26, 22, 23 | 210, 235, 165 |
| `/slots/0` | 15, 7, 8 | 15, 10, 9 | 17, 74, 15 |
| `/runs/1` | 16, 13, 10 | 16, 14, 11 | 16, 12, 15 |
| `/status` | 8, 5, 5 | 6, 6, 6 | 8, 7, 7 |
| `/runs` | 24, 11, 12 | 19, 14, 12 | 18, 12, 13 |
| `/gaps` | 24, 14, 19 | 59, 52, 54 | 494, 354, 451 |
| `/reports/uptime` | 18, 13, 12 | 15, 17, 15 | 20, 19, 15 |
| `/metrics` | 14, 14, 10 | 46, 47, 50 | 336, 423, 368 |
| `/store/backup` | 13, 11, 8 | 55, 48, 36 | 284, 298, 305 |

| With 10,007 runs | `small` | `lab` | `large` |
|---|---|---|---|
| `/status` | 8, 12, 8 | 16, 10, 14 | 19, 17, 22 |
| `/runs` | 579, 218, 168 | 590, 261, 243 | 1295, 186, 184 |
| `/gaps` | 91, 99, 56 | 102, 84, 73 | 760, 288, 299 |
| `/reports/uptime` | 101, 122, 149 | 255, 202, 188 | 337, 286, 322 |
| `/metrics` | 13, 12, 12 | 61, 50, 43 | 621, 432, 449 |
| `/store/backup` | 350, 303, 288 | 409, 412, 356 | 703, 682, 694 |
| `status` | 393, 396, 421 | 400, 391, 389 | 397, 429, 458 |
| `get runs` | 934, 967, 1099 | 1118, 1104, 1003 | 1078, 1054, 1022 |
| `get runs --json` | 794, 821, 805 | 833, 845, 960 | 870, 954, 984 |
| `get gaps` | 429, 492, 502 | 532, 517, 557 | 1061, 1147, 1073 |
| `report uptime` | 465, 570, 676 | 551, 615, 553 | 834, 689, 780 |

## What is still slow

None of these was profiled in these runs. The last two sections return to `verify` and `export`.

- **`verify` and `export` on `large`** take about 30 s for a 5 s run. `verify` takes 5.5 ms per slot on `lab` and 4.7 ms on
  `large`, and `export` 7.4 ms and 5.4 ms, so both grow about linearly with the slots.
- **Transitions on `large`** take 1.2 to 1.4 s, and `run next` 2.8 s, of which about 0.4 s is the cost of any command.
- **Queries over every slot** (`/slots`, `/gaps`, `/metrics`) take 0.3 to 0.5 s on `large`. `get slots` and `get gaps` take
  about 0.9 s more than their endpoints.
- **`get runs`** takes about 1 s with 10,007 runs on every profile.

## A disturbed run of `transitions`

`runctl bench transitions --trials 1 --seed S --json` ran later on the same machine and commit. The host was overloaded
by then: in 248 s the virtual CPUs ran for 2,556 s and waited 2,487 s for the host, against a wait of at most 10 s for
each profile above. Only 6 of 20 trials fitted in the time limit. **They miss all four targets**, but cannot show whether
the code meets them on an undisturbed machine. Each passed its audit with no lost tick and no moved slot. Times are in
seconds.

| Seed | Slowest of 10 starts | Slowest of 10 stops | Alert | Status p99 | Ring headroom |
|---|---|---|---|---|---|
| 301 | 1.057 | 0.979 | 0.509 | 1.099 | 4.459 |
| 302 | 0.398 | 0.405 | 0.633 | 0.869 | 4.104 |
| 303 | 0.970 | 1.296 | 0.776 | 2.263 | 4.188 |
| 304 | 1.513 | 1.344 | 1.150 | 1.588 | 4.043 |
| 305 | 0.845 | 0.592 | 0.898 | 1.388 | 3.963 |
| 306 | 1.221 | 1.381 | 1.115 | 1.637 | 3.939 |
| Target (p99) | 0.25 | 0.5 | 0.25 | 0.05 | |

## Reading short logs from the archive

`verify` and `export` were the slowest commands, and one archiver's core was the limit: 7 ms per log, mostly in h5py.
These are three calls of `verify` on an archived 5 s run on `lab`, each change on top of the previous one, not alternated.

| Change | Seconds | Kept |
|---|---|---|
| None | 4.58, 4.56, 4.66 | |
| Convert each table's compound type once, not on every read | 3.43, 3.18, 3.35 | Yes |
| Two reader threads instead of twelve that compete for h5py's lock | 2.62, 2.39, 2.31 | Yes |
| Read alternate slots from alternate copies | 1.73, 1.61, 1.57 | No. An export would no longer read one whole copy, and so would miss half of that copy's damage. |

`large` was not timed again.

## The cost per log, profiled

The shape of `large` was reproduced on 14 servers: `Profile(name="wide", rack_sizes=(3,) * 4, surface_server_count=2,
slot_capacity=250, slot_count=2250, module_count=3, archiver_count=2, run_bytes_per_s=1.9e6)`. A 5 s run is one archive
file of 35 MB. Each version had its own cluster, and the commands alternated between the clusters, on a shared 32-core
machine at load averages of 48 to 99. `large` itself was not timed again.

py-spy showed three costs:

1. **h5py's high-level API** builds wrappers, datatypes and property lists for each object. The reader and the writer now
   use the low-level API. Rewriting 750 logs gave a byte-identical file.
2. **Thread switches in the archiver.** The first guess, that h5py's own work was the limit, was wrong: a log takes 0.45 ms
   to read in one thread, but took 3 ms in the archiver, with 32 context switches. The two reader threads exchanged h5py's
   lock and the GIL at almost every call. One lock now covers the opening of a log.
3. **One HTTPS request per log** in `export`. Commit d9e5b47 reads 64 short logs per request. It is reverted: it needs
   a second endpoint and read path, and its gain in wall time is within the noise while the archiver is the limit.

Change 1 alone, in one thread, in CPU milliseconds per log:

| | Before | After |
|---|---|---|
| Read | 0.45, 0.47, 0.45 | 0.34, 0.27, 0.33 |
| Write | 0.97, 0.94, 1.03 | 0.36, 0.27, 0.40 |

In the cluster its gain alone was within the noise: `verify` took 7.0 and 7.5 s against 7.7 s. In seconds:

| | Before | Changes 1 and 2 | All three |
|---|---|---|---|
| `verify`, wall | 11.9, 11.3, 10.5 | 8.4, 5.9, 6.9 | 8.5, 6.1, 6.8 |
| archiver CPU | 8.3, 9.3, 8.8 | 6.0, 4.9, 5.3 | 6.6, 5.1, 5.4 |
| API CPU | 4.3, 4.1, 3.8 | 3.5, 2.6, 3.0 | 3.8, 2.7, 2.9 |
| `export`, wall | 12.7, 9.8, 11.2 | 11.3, 7.4, 9.8 | 9.1, 7.5, 8.1 |
| archiver CPU | 6.3, 6.3, 6.8 | 5.5, 4.2, 5.0 | 6.4, 5.6, 5.7 |
| API CPU | 7.9, 7.0, 7.7 | 8.1, 5.9, 7.1 | 3.1, 2.5, 2.7 |
| client CPU | 22.3, 19.7, 21.6 | 20.9, 16.1, 18.9 | 7.8, 6.5, 6.9 |

The daemons' CPU time includes their idle work. **The table may overstate the gain in wall time**: earlier, the same old
cluster took 6.3 to 7.7 s for `verify` (archiver CPU 6.0 to 7.3 s), and 8.3 to 9.5 s for `export` (client CPU 17 to 21 s).
The old and the new client exported equal records for all 2,250 logs. Exports of long logs were not timed again; each
batch of them wastes one read of 1 MiB on the API server.

### What is left

One archiver limits both commands, at about 2.3 ms per log. One reader thread instead of two is faster here, at load
averages near 30:

| | Two threads | One thread |
|---|---|---|
| `verify`, wall | 6.3, 6.0, 5.6 | 5.9, 4.4, 4.4 |
| archiver CPU | 5.3, 5.0, 4.7 | 4.4, 3.4, 3.3 |
| `export`, wall | 7.6, 7.3, 6.2 | 5.6, 5.1, 4.5 |
| archiver CPU | 5.9, 5.6, 4.9 | 3.6, 3.4, 3.2 |

It is not applied: a wait for the disk would no longer overlap another read, and that cost was not measured. Not tried:
one archiver request for many logs, and one catalogue query per file instead of per log.
