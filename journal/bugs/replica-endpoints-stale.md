# A declared process could not send alerts after the `api` role had moved

**Found by:** an independent model tester of process supervision.

**Symptom:** After all API servers were replaced, its alert got "connection refused" from each old address. Health was `healthy`.

**Cause:** The agent wrote a replica's endpoints only at its launch, and a client read its file only once.

**Fix:** The agent keeps the endpoints in each replica's file current. A client that was made from a file reads it again when its
endpoints fail, also in the middle of an alert. No replica restarts.

**Test:** `test_running_process_sends_an_alert_after_every_api_server_has_moved` and
`test_client_finds_an_endpoint_that_was_added_to_its_file`.

**Cost:** An agent reads one small file per replica every 2 s.
