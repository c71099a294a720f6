# The environments of declared processes crossed the network unencrypted

**Found by:** a model review of the documents.

**Symptom:** A password in a process's `environment`, which the API hides from viewers, could be read on the cluster's
network.

**Cause:** Frames between daemons were only authenticated.

**Fix:** The two messages that hold a process's declaration are marked confidential. Their headers are encrypted with
AES-256-CTR before the MAC is computed. The key follows from the session key of that direction, and the counter from the
frame's sequence number. Encrypting every frame would have added work to the data path and changed the front-end
protocol.

**Test:** `tests/unit/transport/test_confidential_messages.py` finds those messages from their field types.

**Cost:** The daemon protocol changes. Every frame costs one dictionary lookup at each end; not measured.
