# A disk that was declared lost and worked again could not supply its data

**Found by** an independent model tester of the data path.

**Symptom.** Both servers of a copyset stay down after a blackout. One is declared lost and then boots, intact. The other is declared lost.
24 to 48 acknowledged slot-seconds stayed `unknown`, and became `storage_lost` when the intact node's process was restarted.

**Cause.** Two mistakes. The copy of found data took its sources from the nodeset selector, which omits declared nodes. So the lease waited for
the copy, the copy for the end of the declaration, and that for the lease. And a declared node counted as empty whenever it had no answer at hand, even
while it worked, restarted, or had not yet reached a new controller.

**Fix.** Any boot that answered the fence is a source. That also covers a renamed rack. A declared node counts as empty only if it is known not to work and has not worked
since its declaration. etcd records its return in `returned_nodes`, so that the next controller knows too, and another `declare-lost` clears that.
Ending the declaration at the return was rejected: a wiped node that works must stay declared until its losses are recorded.

The [review](../evidence-review-storage.md) found two more faults, fixed with it. A loss was recorded although a working node had failed to answer the search for
other copies. And a failed copy was repeated with the same target without end; the targets now take turns.

**Test.** `tests/simulation/test_declared_nodes.py`. On the real cluster, the tester's case and its control lose nothing.

**Cost.** One new field in etcd. A declared node that returns and fails again before its declaration ends must be declared again. Speed was not measured.
