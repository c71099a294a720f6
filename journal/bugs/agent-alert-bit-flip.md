# One inverted bit in `alerts.json` started a dump of 18 days, or kept a server down

**Found by** a model tester that inverted single bits in stored files.

**Symptom.** A server returned with one bit of a `stop_tick` inverted. Its agent reported the alert, and a dump of 1,600,010 s began that no command could end.
Another bit changed `format_version` from 1 to 3, and the agent refused to start.

**Cause.** The file had no checksum. Neither had the API server's `tokens.json`, `outage-alarms.json` and `ignored-alerts.json`.

**Fix.** All four have the [checksum of etcd's values](../value-checksums.md), which is checked before the format version. A damaged file is ignored, as one that did
not parse already was. The other agents hold the same alerts.

**Tests.** `tests/unit/agent/test_alert_file.py` inverts every bit of a file in turn. `test_damaged_file_is_refused` in `tests/unit/api/test_token_cache.py`.

**Cost.** 16 bytes a file. A file of an earlier release has no checksum until it is next written.
