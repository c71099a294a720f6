# The webhook never learned of an outage that ended first

**Found by:** an independent model tester of the clients.

**Symptom:** A receiver that answered 503 during a loss of quorum got nothing about it afterwards.

**Cause:** The API server retried only while the outage lasted, and sent the end only of an outage whose start had been accepted.
It kept both in memory, so a restart also lost the end.

**Fix:** It keeps the latest state of each outage alarm until the receiver accepts its end, as the controller does for other
alarms. etcd is unavailable then, so the state is in a file of the server's own. A failed write does not prevent the post.

**Test:** `test_outage_that_ends_before_the_webhook_accepts_a_request_is_delivered_later` and
`test_api_server_that_restarts_in_an_outage_delivers_its_end` in `tests/unit/api/test_reconcilers.py`.

**Cost:** The new file `outage-alarms.json`, which is written only if a webhook is configured.
