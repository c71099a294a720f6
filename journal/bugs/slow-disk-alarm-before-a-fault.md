# A console test counted a true alarm about the machine's disk

A full test run at commit 304bd79e had one failure: `test_crew_takes_a_run_through_a_rack_failure` expected one alarm after a rack's loss, and saw two. The run before, at 9dafdb37, had passed.

We expected a recent change of the headroom estimate, because a review had named that file. The log refuted that. While the cluster booted, the host took up to 67% of its cores, and the shared disk stalled
for up to 67% of a second. `storage_slow` was raised 1.5 s before the fault and cleared 4 s later. It stayed listed because nobody had acknowledged it. The product was right.

| Option | Verdict |
|---|---|
| Ignore these alarms throughout, as `test_alarm_causes.py` does | It would hide a false one that the rack's loss causes. |
| Leave out those from before the fault | A model's review found that weaker: such an alarm could grow, or never clear. |
| Acknowledge them before the fault, and wait until they have cleared | Chosen, also for the same assertion in `test_shift.py`. |

With a disk that is slow before the fault, the old console test fails in the same way, and the new one passes. Both tests now accept a false alarm of these two kinds from before the fault, and a stall after it can still fail them.
