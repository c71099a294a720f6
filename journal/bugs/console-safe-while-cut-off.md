# The console called data safe while the control plane was cut off

**Found by:** an independent model tester of the console.

**Symptom:** "Data is safe" stayed for 4 to 5 s, and then "STALE" blamed the operator's network. The tester also saw
`controller_starved` afterwards.

**Cause:** A reply counted as current until a request had waited for 4 s. An API server waited 1.5 s for etcd and then 1.5 s for
the controller, which exceeds the console's 2.5 s, so the console took it for dead. It then asked the other servers in turn, and
each waited for its own timeout.

**Fix:** A good headline becomes "Waiting for the status" once a request has waited for 1 s. The API server asks the controller
while a slow read of etcd is still in progress, and a request no longer queues behind a read that fails. After a partial status, the console asks all other servers at once, for at most 1
s. The remedy of STALE also names the API servers. `controller_starved` did not appear after a cut of about 20 s on the old code,
in one trial, so nothing was changed for it.

**Test:** `test_console_does_not_call_data_safe_while_the_control_plane_is_cut_off` in
`tests/cluster/console/test_control_plane_faults.py`. Without the fix, its headlines were "Data is safe", "STALE" and "Capture is
not confirmed".

**Cost:** An election that takes over 1 s shows the waiting headline briefly. It makes no sound.
