# A failover benchmark injected its fault after the dump

**Found by:** a failure of `test_failover_benchmark_measures_the_orphaned_slots` at a load average of 85.

**Symptom:** With `--controller-cpu-percent 10`, a fault that was planned 1.57 s into a dump of 3 s came after 3.07 s, so the trial failed with `late_faults`.

**Cause:** The benchmark's main thread started two threads, slept, read the controllers' CPU times and called the simulator. It shares
the GIL with 50 status clients, and the delays of these steps added up. The simulator was busy too: the throttle scanned `/proc` once per
controller in every period of 0.1 s.

**Fix:** The time of the fault is fixed before the alert is sent, and the simulator waits for it (`inject_fault_at`). Another thread reads the CPU times.
One scan of `/proc` now serves all named processes. Beside three busy loops on three cores, two faults were 1.3 and 0.45 s late before, and two were 0.07 and 0.01 s late after.
`no-control-rack-loss` still waits in the benchmark's process, because it pauses the control plane first.

**Test:** The same test. It shows the delay only on an overloaded machine.

**Cost:** The simulator serves no other call while it waits. If the alert is slow to arrive, the fault comes that much earlier in the dump, which `fault_delay_s` shows.
