# The roofline of the loaded benchmarks

## Problem

`bench loaded-rack-loss` lost 600 to 1,130 slot-seconds in each of three trials at a nominal load of 0.7, which was 0.85 to 0.96 GB/s. The same rate lost nothing
on tmpfs. The roofline came from a relay that wrote 8.6 GB, and the disk [takes about 8 GB in a burst](where-the-time-goes.md), and then 0.47 GB/s.

So the roofline was the burst's rate. Run for 10 s on the same type of machine, the relay gives 0.21 and 0.22 GB/s of payload in its second half, against 1.2 to 1.4 GB/s
in the old measurement. **The load was 4, not 0.7.** A trial wrote 18 GB. Even with a full burst that takes (18 - 8) / 0.47 = 21 s, and its last tick leaves the ring
15 s after the alert. No writer could have passed.

## Options

| Option | Roofline on this disk | Verdict |
|---|---|---|
| The mean over a trial's 10 s, burst included | 0.56 and 0.57 GB/s, measured | It depends on the trial's length and on how long the disk has rested, and no real dump of 100 s gets it. |
| The rate in the second half | 0.21 and 0.22 GB/s | It is the rate that lasts. But alone it tests nothing: the burst returns while the cluster boots, and a whole trial at 85% (3.7 GB) fits into it. `overload` would never overload. |
| That, and use up the burst again just before the alert | | Not built. It stalls etcd's syncs, which is a fault that nobody planned, and the burst returns at 0.47 GB/s meanwhile. |
| **That, and limit the simulated disks to it** | The same | Chosen. The limiter existed for `--roofline`. It is the same on every kind of disk, and the writes and syncs are still real. |

The limit is divided equally among the storage nodes, so the lost rack takes a tenth of it, and a load of 0.85 becomes 0.94 of what is left. The default load is now 0.85.

## Result

On the otherwise idle 32-core machine. Each trial passed its audit and moved no healthy slot. These are four trials, of two versions.

| Writer | Roofline | Offered | Lost | Least ring headroom | Duplicates |
|---|---|---|---|---|---|
| That of 0.3.1's design | 0.214 GB/s | 0.182 GB/s | 0 | 2.3 s | 4% |
| | 0.224 GB/s | 0.190 GB/s | 0 | 2.9 s | 4% |
| Rebuilt | 0.224 GB/s | 0.190 GB/s | 0 | 2.6 s | 3% |
| | 0.215 GB/s | 0.183 GB/s | 0 | 2.4 s | 3% |

`tests/lab/test_loaded_rack_loss.py` ran at 30% of the burst's rate, which a dump of 3 s never used up, so its disks were never busy. It now runs at 60% of the sustained and imposed rate.
That is fewer bytes, and twice the utilization.
