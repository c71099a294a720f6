# One inverted bit in a key's revision loses confirmed commands

**Open. It loses data:** a whole run's record, and logbook entries.

**Found by** a model tester that tried to break the [checksums of etcd's values](../value-checksums.md). It breaks the guarantee that any one disk may be damaged.

## On a real cluster

1. Run `token create shift-crew --role viewer`, and wait 3 s, until etcd has flushed its database. Status names the leader in `store_leader`.
2. In the leader's database file, find each copy of the token table's key. It is followed by the byte `0x10`, a varint and `0x18`. Invert bit 0 of the next byte, which begins `mod_revision`.
3. Add three logbook entries, and run `run start` and `run stop`. All are confirmed, and health is `healthy`.
4. Wait 12 s, which exceeds one pass of the scrub. Inject `kill` on that member's process, and wait 10 s.

The entries are gone, `get runs` is empty, and health is `healthy`. That was so in 2 of 2 trials. Without the inverted bit, 1 of 1 passed.

## Cause

etcd assigns a revision after the checksum is computed, so `is_damaged` (`etcd/requests.py`) does not cover it. Each command compares the revision of the token table that it has read from the leader
(`confirm_principal` in `api_server/token_registry.py`). The transaction therefore applies on the leader, which confirms it, and is refused on both intact members. The scrub does not compare members.

## Untried fix

The supervisors compare the results of etcd's `HashKV` at one revision, and a member that differs from the majority rejoins. That bounds the time in which commands can be lost, but does not close it.

## Test

`test_damaged_revision_is_detected` in `tests/unit/etcd/test_value_checksums.py`. It expects the client to detect the damage, so a fix in the supervisors needs another test.
