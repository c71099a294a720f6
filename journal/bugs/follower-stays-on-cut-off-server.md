# `follow_slots` never left an API server that could not reach storage

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** The follower's lag grew for as long as the partition lasted, although two other API servers worked.

**Cause:** The server left each failed range out and answered 200, so the client kept it.

**Fix:** Such a reply has the header `Runctl-Try-Next`, and the client sends its next request to the next server. Status 503 was
rejected, because it would discard the readable ranges, and stop all data where one range is unreadable everywhere. A live follower
at first stayed with any server that read the rings, and a second tester showed that it then never got its backlog. It now gets the header too,
but from each server only every 2 s, because a dead next server delays the rings' data.

**Test:** `test_follower_leaves_an_api_server_that_cannot_reach_storage`, and `test_live_follower_is_sent_on_now_and_then_while_its_server_cannot_read_its_backlog`.

**Cost:** While a range is unreadable everywhere, a follower changes its server with each batch.
