# `explain` blames a later reboot, or the network for a frozen storage process

**Open. It gives a wrong answer**, and loses no data.

**Found by** a model tester on the candidate for 0.4.0.

## On a real cluster

Server r4-s1 has a writer and a storage node. Run `run start` and `move 0 --to r4-s1`, and wait 6 s. Each query is `explain --since T --until T+3`, where T is the time of the fault.

| Steps | Result | Trials | Control that passed |
|---|---|---|---|
| Inject `kill` on `process/readout-r4-s1-0`, and query after 8 s. Run `drain r4-s1`, inject and restore `power-loss` on that server, and run `undrain r4-s1`. Query again after 6 s. | The first query names the exit. The second says that the server "went down, and booted again". While it is off, it "went silent". | 2 of 2 | No reboot: 1 of 1 |
| Inject `pause` on `process/storage-r4-s1` for 3 s, and query 4 s later. | "r4-s1 lost the network" | 2 of 2 | The whole server is paused: 1 of 1 |

## Causes

Both are in `api_server/incidents/causes.py`.

- Causes are derived from the daemons' present histories. `_has_restarted` accepts a restart at any time after the incident's start.
- `_find_cut_links` takes every unexplained timeout for a failed link. Storage nodes have no history that could show a stall, and a timeout within one server is dropped instead of counting against a link's failure.

## Untried fixes

- A restart or a silence explains an incident only if the server has not answered since the incident began. A reboot erases the agent's record of the exit, so the cause is then unknown.
- A storage node that is silent toward the writers of its own server too is a fault of that process.

## Tests

The last two tests of `tests/unit/api/test_incidents.py`.
