# A slot's return to dumps had no proposal

**Problem.** [Proposals](../proposed-windows.md) compared the excluded slots of two control records, and ignored each exclusion's scope. A model tester excluded two slots,
and then excluded them from runs only, with etcd and the controllers paused for 12 s inside that commit. An alert came in the outage, and the writers skipped both slots.
etcd then applied the command with its old tick, so the dump requested them, and lost 8.9 slot-s.

**Options.** Listing such slots as included needs no new field, but the writers would save run data inside an exclusion on every such command. So a proposal
names the slots that return to dumps separately, and a writer splits their exclusion at its tick.

**Test.** `test_alert_gets_the_slot_whose_return_to_dumps_etcd_applies_after_an_outage` in `tests/simulation/test_proposals.py`.
