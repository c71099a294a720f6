# `restart process` succeeds, and the process never restarts

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** The command succeeded just after the process's server was partitioned. The PID never changed, and a repeat did nothing.

**Cause** The controller sent the request to the agent without waiting for a reply.

**Fix** It waits for the agent's reply. Without one the outcome is unknown, and a repeat sends the request again unless a
dump is in progress. A rolling restart already repeats its message until the PID changes. The event `process_restarted` is stored
with the reply, and the command's transaction records `process_restart_requested`.

**Test** `tests/unit/controller/test_restart_delivery.py` and `tests/unit/api/test_repeated_restart.py`.

**Cost** One round trip to the agent and one etcd read; not measured.
