# A server that missed the replacement of all members never found etcd

**Found by** a model tester on 0.3.1, and reproduced on the candidate for 0.4.0.

**Symptom.** A server was off while the three members moved, and a token was revoked. After its boot, its API server accepted that token without limit, and its
controller could not take over. Health was `healthy`.

**Cause.** A daemon probes the members of the spec that it started with, and learns others only from a member. The agent soon had the new spec, but only the
supervisor of a member ever asked for it.

**Fix.** `open_store` asks the server's agent for a newer spec every 2 s while no member has a leader, and probes those members too. That covers API servers and both
kinds of controller. It sends nothing while etcd answers. Restarting the daemons on a change of members would also have worked, but interrupts alerts.

**Remaining.** The server needs up to about 7 s to find etcd, and accepts the token meanwhile, as in any outage. Health has no condition for one API server or standby
controller that cannot reach etcd.

**Test.** `tests/unit/etcd/test_discovery.py`.
