# Wiped control servers formed no store once their bundles' other servers had been replaced

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** With every configured server up, all etcd members stayed "waiting for a server without etcd to confirm the members".

**Cause:** A member asked only the servers of the spec with which it had started, and those had been removed.

**Fix:** Later servers' agents already give their spec to the run controllers. A waiting member now fetches it from there, keeps the
newest spec that it has seen, and asks that spec's servers. A controller's answer does not count as the confirmation.

**Test:** `test_server_that_only_the_controller_knows_confirms_the_members`.

**Cost:** One request per second and run controller from each member that waits without a quorum.
