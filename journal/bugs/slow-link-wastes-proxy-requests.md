# A writer on a saturated link lost data beside willing proxies

**Found by** running a simulation test with other values of `SEED_OFFSET`.

**Symptom.** After a rack's loss without a control plane, a standby with a slow link lost up to 1 slot-second. Of 18 seeds, 2 lost data and 5 more had no ring headroom left.

**Cause.** Its round trips took 3 s, so the ring allowed three attempts, and only three of eight proxies had room. The slot with the oldest ticks took those three for all
its ranges, and the next slot's oldest range went to a proxy that had refused before. Low headroom, which ends such refusals, was judged as if the next request took no time.

**Fix.** The changes were tried in this order, each on top of the earlier ones that were kept:

| Change | Seeds with a loss | Other seeds without headroom |
|---|---|---|
| None | 2 of 18 | 5 |
| The oldest range of any slot gets the best proxy | 1 of 18 | 2 |
| The proxy judges the headroom on arrival; not kept, because the replies are delayed too | 1 of 24 | 2 |
| The writer subtracts the duration of the latest refusal from the headroom | 0 of 24 | 2 |
| All late slots of a slow process pause their reads, for a round trip longer | 0 of 24 | 0 |

On 18 further seeds, nothing was lost, and one had -0.1 s of headroom: a range counts as saved only when the proxy's reply has crossed the slow link.

**Test.** The third case of `test_orphan_of_a_slow_standby_loses_nothing` in `tests/simulation/test_proxies.py`. Nothing was run on a real cluster with such a link.

**Cost.** For a writer on a saturated link, proxies exceed their `slot_capacity`, and transfer duplicates, one round trip earlier.
