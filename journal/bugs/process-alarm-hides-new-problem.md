# An acknowledged `process_alarm` hid the process's next problem

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** After the crew had acknowledged a listener's alarm about a skipped topic, a silent feed only changed its
text.

**Cause:** An alarm grows only with its severity, slots or subjects, and the subjects were the replicas' names.

**Fix:** A new remedy from the process makes the alarm grow too. A new cause does not: one with a changing figure could then be
neither acknowledged nor shelved. Each of the listener's problems has its own remedy. A tester of that fix found
that only the first replica's remedy counted. The alarm now has each distinct remedy, with its replicas and its cause.
The remedies were at first added to `subjects`, where the API listed them as if they were replicas. They now have their own field, `problem_keys`.
Another tester found that replicas with the same remedy, or with none, were all named with the first one's cause. The text now groups replicas by cause,
and gives the first six causes and the first of each remedy.

**Test:** `tests/unit/controller/test_process_alarms.py`.

**Cost:** Such an alarm that is raised during the upgrade is announced once more. A stored condition has one more optional field.
