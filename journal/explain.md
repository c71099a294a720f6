# Explaining an incident without a controller

## Problem

After a loss, the only trace was an event that said "down, cut off or overloaded". The controller's samples stop in exactly the incidents that matter, and the writers logged nothing.

## Options

| Option | Verdict |
|---|---|
| Each writer samples all slots four times a second into a ring | It costs CPU time while all is well, and ten minutes of an incident evict its start. Not built. |
| Thresholds on the unsaved age alone | A failover peaks at 0.15 to 0.28 s, and a steady flush at about 0.1 s, so no threshold separates them. |
| Episodes, opened by a decision, a late tick or a late timer | Chosen. Each has a constant size, and a steady batch costs three comparisons. |
| Agents sample CPU pressure, disks and links | Not needed for the four faults asked for. Under a quota or a SIGSTOP, a server looks idle, and only the process's own timer shows the shortage. |

A writer only knows that a peer was silent. The API asks all writers and agents, converts their monotonic times by the age of each reply, and decides from the suspect's own history:
it has restarted, its agent saw it exit, its timer was late, or it ran all along. In the last case both ends blame each other, and a greedy vertex cover names the fewest servers.

## Results

One `small` cluster on four cores of a busy machine, with etcd and all controllers frozen. The fault's time was known from the injection.

| Fault | Reported fault time minus the real one | Detected | First save | Resource |
|---|---|---|---|---|
| A rack loses power | -0.11 s | 0.18 s | 0.28 s | `server` |
| A disk takes 1 s per sync | -0.06 s | 0.15 s | 0.19 s | `disk` |
| A server is cut off | -0.03 s | 0.14 s | 0.14 s | `server` while it lasts, and then `network` |
| One link is cut | 0.00 s | 0.16 s | 0.16 s | `network`, with both ends |
| A writer gets 1% of a core | +0.01 s | 0.56 s | 0.59 s | `cpu` |
| A writer is frozen | -0.08 s | 0.14 s | 0.14 s | `process` while it lasts, and then `cpu` |

## What was wrong at first

- A restarted writer takes all ticks of the run for unsaved until it hears its peers. Its episode began 46 s before it did, and merged five incidents into one.
- We took a standby's yielding for proof that the owner had only been cut off. A rebooted owner resumes its lease, so that happens after a power loss too.
- Most new leases cause a takeover that ends before anything is saved. Each boot was an incident, and its first save never came.
- A link's repair resets the old connections, which looked like a second cut. Only timeouts count for links now.
- On a shared disk, slow syncs hid a front-end's failure. Causes are now ordered by how many observations they explain.

## Limits

The history dies with its process, except for the log line. While a server is unreachable, a cut cannot be told from a power loss. A cut that saves everything in time for the writer's own slots,
and that no peer notices, is no incident. It was not tried on `lab`.
