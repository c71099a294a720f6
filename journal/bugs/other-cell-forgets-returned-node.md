# With several cells, a returned disk's next restart still lost its data

**Found by:** an independent model tester of the fixes of severity 1.

**Symptom:** On two cells, two declared disks that still served their data were off for 8 s, and 152 slot-seconds became
`storage_lost`.

**Cause:** The [first fix](returned-lost-node-is-no-source.md) let every cell remove a node from `returned_nodes` once it did not
need that node itself.

**Fix:** With several cells, only the end of the declaration or a second `declare-lost` removes it.

**Test:** `test_only_a_lone_cell_forgets_a_returned_node_that_it_does_not_need`.

**Cost:** With several cells, a disk that returned and then failed again needs a second `declare-lost` before its removal.
