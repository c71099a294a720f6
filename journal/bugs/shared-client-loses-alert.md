# A client with over 100 waiting reads could not send an alert

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** With 150 threads in `follow_slot` on one client, `send_alert` failed after 33 s against a healthy cluster.

**Cause:** Long polls held all 100 connections of httpx's default pool. Probes waited for the same pool, and their timeout counted as a
dead server.

**Fix:** The pool has no limit. The waiting requests share their probes, which would otherwise number 600 a second.

**Test:** `test_waiting_reads_delay_no_other_request`.

**Cost:** A client has one connection for each request in progress.
