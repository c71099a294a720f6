# A server that was evicted as too slow stayed a standby

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** A server with a link of 60 kB/s lost its slots in a drill, but kept two standby leases, and health was `healthy`. A rack's loss without a control plane then cost 11 s of a dump.

**Cause.** Standbys were reserved by declared capacity alone. The eviction was forgotten after 10 s, the next measurement was an hour away, and
placement ignored measurements anyway. A measurement that timed out, as it does on such a link, had no effect at all.

**Fix.** The reservation, from which both the choice of standbys and `no_spare_capacity` follow, now includes the measured rate. After an eviction for lag, or
three failed measurements, a server has no rate until a measurement succeeds. That is stored, so it outlives the controller. If a standby
becomes slow unnoticed, or only on its link to the front-ends, which is not measured, [proxies](slow-writers-without-control-plane.md) prevent the loss.

**Test.** `tests/simulation/test_slow_standbys.py`. In the original case, the slow server now has no lease, and nothing is lost.

**Cost.** One more measurement after such an eviction. If it happens in a dump, the server counts as spare capacity only after the dump.
A node's stored list of samples can now be empty. Without declared rates, nothing is measured and nothing changes.

The first version paused for 10 s after every sample of a former suspect. That delayed `dump_capacity` by over 30 s, and
`tests/cluster/test_hardware.py` failed in 4 of 4 runs. It now pauses only after the third sample.
