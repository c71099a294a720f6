# A node that answered no fence delayed copies, and its alarm lapsed

**Found by** an independent model tester that checked a record of clients' requests: the first from reading, and the second once on a cluster with a hung disk.

**Symptom.** Data that a fence had found on one node was not copied while another node sent heartbeats but no answer. And health was `healthy` for 3 s in the middle of `slots_unfenced`.

**Cause.** The copy waited for every live node's first answer, because that may show a second copy. A slot whose fence was queued behind a request that timed out counted its
wait from the next request.

**Fix.** The copy waits only until the node is overdue, which takes 3 s. A queued slot keeps the send time of an overdue request.

**Test.** `test_copy_does_not_wait_for_a_node_that_answers_no_fence` and `test_silent_node_stays_named_when_an_earlier_fence_times_out` in `tests/simulation/test_unfenced_slots.py`.

**Cost.** Data that a slow node holds too can get a third copy.
