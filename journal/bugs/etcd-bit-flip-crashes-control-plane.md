# One undecodable etcd value crashed every controller and API server

**Found by** a model tester that inverted single bits in stored files.

**Symptom.** One bit turned a colon of the configuration into a semicolon, in the leader's database only. After a rolling restart, the controllers' logs had 147
`DecodeError` lines and the API servers' 51. No controller was active, and `alert` failed.

**Cause.** Every daemon read from the leader, and decoded its value again after each restart. Nothing asked the two intact members.

**Fix.** `EtcdStore.call` checks the [checksum](../value-checksums.md) of every value in a response, and sends the request to the other voters if one fails. A value
without a checksum must be valid JSON. A watch that meets a damaged value ends, and its reader lists the keys again.

**Test.** `test_damaged_value_is_read_from_another_member` and `test_watch_ends_at_a_damaged_value` in `tests/unit/etcd/test_value_checksums.py`.

**Cost.** While the leader is damaged, each read of that key takes a second round trip.
