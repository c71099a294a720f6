# An open console cannot fail over to an API server that was added later

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** The browser refuses requests to the new server until the page is reloaded.

**Cause:** The content security policy names the API servers, and a page cannot widen its policy after it has loaded.

**Fix:** None. Allowing every `https:` origin would let an injected script send the token anywhere. An automatic reload
would discard an open dialog, and can silence alarms until the next click. Neither was built.
A worker gets its own policy when it loads, so a new one could reach the added server. But every request would have to go
through it, and it can load only while the page's own server is up. That was not built either.

**Test:** `tests/console/test_added_api_server.py`, expected to fail.

**Cost:** Reload each console after adding an API server.
