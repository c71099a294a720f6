# The front-end library and its ring

## The problem

Connecting real electronics meant writing the handshake, framing, ring and checksums by hand, and a first attempt silently dropped late
packets. The library must also serve 1.7 GB/s per slot, survive its own restart, and leave room for a producer in C++ and for triggers.
Figures here are from a busy, shared machine (an EPYC VM).

## Who decides that a tick is final

`newest_tick` is common to all streams, so a dead link must not hold back the others, and a gap that was served must never be filled.

| Option | Verdict |
|---|---|
| The server declares gaps by its clock | It races with a producer in another process, so it needs a lock that C++ shares. A receiver that stalls for 0.3 s would also lose frames that are safe in its socket. |
| **Only the producer seals**, and a gap is the absence of a fragment below `sealed_tick` | One writer per word and no lock. The UDP receiver seals by the time at which its socket was last empty, so a stall makes data late, not lost. |

A dead producer then stops its stream. The protocol already allows a short result, so `newest_tick` waits at most 0.6 s for it. For the same reason the
server states no `max_latency_ticks`: it would rather break that bound than lose a frame.

## Frames to fragments

I considered writing each frame at a position computed from its timestamp, with a bitmap. That absorbs any reordering and vectorizes across
streams. But it works only for fixed sizes and periods, needs a second pass from DRAM for the checksum, and a crash loses the whole latency. I built one general
rule instead: frames in order are appended at once, and others wait in a heap until the hole fills, 2 MiB wait, or the latency ends. A self-triggered frame is a frame
of one tick whose filler is an empty fragment instead of a gap.

The wait is bounded in bytes, not in ticks. With a bound in ticks, one corrupt timestamp 0.4 s ahead would have declared 0.4 s of good frames late.

One source is one stream of one slot. Merging eight WIBEth streams into a slot would leave no exact answer when one link drops a frame: a gap would discard the
other seven, and a fragment would hide the loss.

## A reply that is in a socket while the ring wraps

`sendfile` lends pages to the socket, and on loopback even to the peer's receive queue, so neither slack nor closing the connection is enough.

| Option | Verdict |
|---|---|
| Always copy | The server needs 0.91 and 1.01 cores for 1.76 GB/s, against 0.53 and 0.56 (two runs each). |
| The producer skips or waits for pinned data | A stuck reader would cost new data. |
| The server punches holes in what it has lent | If it is delayed between its check and the punch, it zeroes new data. |
| **The server publishes the pinned range, and the producer replaces those pages** (`MADV_REMOVE`) | The producer owns every change, and pays only after a stuck or vanished reader. |

The server also closes a connection before its unsent bytes are reached, and copies from the oldest eighth. With eight TCP readers that stall for up to 2.5 s on
a ring of 1.7 s at 220 MB/s, 152 of 1,017 chunks had a wrong checksum without the page replacement, and 0 of 979 with it. One case remains: a server that is frozen while
its producer runs can send overwritten bytes when it wakes, and the reader refuses them by their checksum. Only making the producer wait would remove it.

A record is stored as the index entry followed by the payload, which is a chunk of one fragment, so a large one needs no byte from the server. Fragments under 128 KiB are copied into
common chunks, because each later hop pays per chunk.

## The clock

Following the wall clock would let one forward step seal a minute of the future. A fixed offset from the monotonic clock would stay wrong for ever after a boot with a bad RTC. So the offset is
kept in the ring directory, and a step is adopted only when every frame is refused and the step explains their distance. Following the frames' timestamps alone was rejected: one faulty
board would set the time, and a self-triggered stream has none to offer.

## Supervision

A new kind of daemon would have been a member that sends heartbeats, and `nodes_by_name` has dozens of users that assume so. The loader instead turns a front-end with `udp` or `command` into a pinned declared process.
Logs, restarts, rollouts and "not during a dump" came with that. The cost is that after a reboot it waits for the run controller. On `small`, a partition of its server for 4 s, a wall-clock step and `restart cluster` left its process running, and the only gap was
the sender's own restart.

## The simulator

Its rings are a pure function of the tick, so it shares the listener and the rules of a reply (`ring/replies.py`), and not the file. Real rings would need 17 GB per fast slot and a copy of every byte.

## Triggers

The plan was one more ring file per slot. [Triggered capture](triggered-capture.md) says why they have a store of their own.
