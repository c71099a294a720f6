# A hung agent cost a confirmed slot its whole dump

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** With one agent paused, health was `healthy`. A rack's loss without a control plane then cost three slots all 15 s of a dump.
The alert's reply had confirmed one of them.

**Cause.** The direct path reached a writer only through its own agent. The standby got the window and confirmed it. The owner did not get it,
but still preceded the standby, which may then only help, and the rack's orphans had taken all capacity for that.

**Fix.** No window depends on one agent any more, so `healthy` is now true.

- A writer sends each new alert to the other writers of its slots before it confirms it, and again on each new connection. They pass it on.
- It also sends them each schedule that it confirms. A `run start` had the same fault.
- An API server sends whatever an agent does not answer to that server's writers. That covers a writer whose peers are all down or have hung agents.

A shared alert ends when the writer's schedule shows its dump as cancelled or settled, or when its window has left the ring. A provisional one lasts
for one ring's depth, so that a duplicate does not capture a whole dump. A slot whose writers all have hung agents is still listed as unconfirmed, although it is captured.

**Test.** `tests/simulation/test_shared_windows.py`, the three tests with hung agents. The original case now gives a complete dump.

**Cost.** One small message to each peer per alert, and per transition that opens a window; not measured. The daemon protocol gains `ShareWindows` and `SetWindows.alert`.
