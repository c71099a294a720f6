# A refused `release` deleted the run later

**Found by:** an independent model tester of the clients.

**Symptom:** An API server stalled with a `release` of an open run. The client failed over and reported a refusal. When
the run had been archived, the stalled server resumed and deleted its files.

**Cause:** Only run commands stored a refusal under their request ID, and only some of their refusals. `release` and
`mark-copied` had no ID at all. So the refusal of one attempt said nothing about another, yet the client reported it as
final.

**Fix:** `commit_command` stores every error below status 500 that a decision raises, and the routes resolve their
partitions, servers, slots and sources inside the decision.

A controller carries out `release`, `mark-copied`, `move`, `rebalance` and `restart process` in transactions of its own,
so storing its refusal afterwards would still race with a delayed attempt. These now have two steps. The decision only
asks the controller for a dry run, and commits the plan or the refusal. `complete_command` then sends the plan and
stores the first reply. A controller refuses the plan of a command that has finished, so a late attempt cannot undo a
later command. For a request without an ID, such as `store restore`, the client reports a refusal after a lost reply as
an unknown outcome.

**Test:** `tests/unit/api/test_every_command.py` takes every POST endpoint from the route table. It refuses each
command, removes the cause and repeats it; loses the reply; delays the first attempt past the retry; and reuses the ID.
`tests/unit/controller/test_planned_release.py` covers the controller. Three older tests required an unchanged etcd
revision after a refusal, and now require that no key changed except the stored result.

**Without the fix:** `test_planned_release.py` fails if the controller does not check that the command is unfinished.

**Cost:** A refusal is one etcd write, and counts towards the 50,000 results. A release selects its files twice and
needs two more writes; its time was not measured. Command records and four daemon messages have new fields with
defaults. A client of 0.3.0 sends no ID with `release`, so it keeps the bug until it is upgraded, and an API server of
0.3.0 rejects the new client's `release` and `mark-copied`.
