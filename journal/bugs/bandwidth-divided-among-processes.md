# A slot that fitted every server's bandwidth got no owner

**Found by** an independent model tester of the data path.

**Symptom.** Servers allowed 3.2 MB/s, and had two readout processes. A slot of 1.67 MB/s was `no_capacity` after its owner's first exit, and lost a whole dump.

**Cause.** Each process had a fixed, equal share of `bandwidth_bytes_per_s`, although the limit is documented for the server.

**Fix.** The shares of a server's processes form one pool, for owners, standby reservations, auxiliary writers, `rebalance` and loans. The placement functions moved to the
`capacity` package, so that `apply` and `config check` can [use them too](apply-counts-unavailable-capacity.md).

**Test.** `tests/simulation/test_bandwidth_limits.py`.

**Cost.** With such a limit and several processes, placement copies its candidates; not measured.
