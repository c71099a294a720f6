# One cut link between an API server and a front-end hid its slots from the trigger

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** The trigger stayed 12 s behind on half of its slots, and every run was refused, although two other API servers worked.

**Cause:** A batch failed only if no front-end was readable, and relays existed only for front-ends with a `placement` or a data
network.

**Fix:** Live reads always have relays. Changing the API server was rejected: while a front-end is really down, a trigger would keep
trying dead API servers.

**Test:** `test_api_server_whose_link_to_a_frontend_is_cut_reads_it_through_a_writer`.

**Cost:** A writer relays those reads while the link is cut.
