# Two racks that were cut off together recorded their loss as `frontend_down`

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** Two of four racks were partitioned together for 18 s. Of about 45 lost slot-seconds, 7 to 21 were `frontend_down`, although no front-end had a fault.

**Cause.** Half of four witnesses sufficed, and two of them could be in the partner rack.

**Fix.** Each rack counts once, and more than half of the racks that were asked must confirm, in more than one power row. There are six witnesses, so that with four racks
one failed server does not silence its rack. A partition that separates most racks from the front-end and from all the others still counts as an outage: to those racks it looks
exactly like a failed front-end beside a failed rack.

**Test.** `tests/unit/frontend/test_witnesses.py`.

**Cost.** Six polls instead of four during an outage. While half of the racks, or all other rows, are down, a silent front-end's loss is `ring_overrun`.

**Why the majority's case stays open.** In it, and in a real outage beside a dead rack, the writers and a controller among them get exactly the same messages
until the partition ends. So no rule gives both the right reason when the loss is committed. Requiring every rack's confirmation only moves the error to
`isolate_frontend_and_kill_owner`. Waiting for the silent rack would keep the range `pending`, and stop archiving, for as long as a rack is down.
The expected failure is in `tests/simulation/test_partition_loss_reasons.py`.

The majority's case has since been fixed by [the rule that a reason needs evidence](../loss-reasons-need-evidence.md).
