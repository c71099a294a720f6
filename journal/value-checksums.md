# Checksums of etcd's values and of JSON files

One inverted bit in one member's database [deleted saved data](bugs/etcd-bit-flip-trims-saved-data.md) and
[stopped the control plane](bugs/etcd-bit-flip-crashes-control-plane.md). Stores of earlier releases have no checksums, and must still open.

## Where the checksum is

Only the chosen option of each table was built.

| Option | Result |
|---|---|
| In `Table.encode` and `Table.decode` | They know neither the key nor the member, so they could only raise. |
| In the etcd client | Chosen. Each put gains the checksum, and each response is checked and stripped. Mirrors, backups and migrations see the bytes that they saw before. Transactions compare only revisions. |

| Encoding | Result |
|---|---|
| A binary prefix, or a JSON wrapper | It needs a new format version, and breaks every tool that reads the values. |
| A suffix | A value that is cut short loses it, and a shortened number would pass as an old value. |
| A prefix of JSON whitespace | Chosen. The value is the same JSON document, so the format version stays 3. |

A damaged first byte could make a value look like one without a checksum. Such a value must therefore be valid JSON, and one byte, whitespace and a complete
document never are. The test inverts every bit of key and value, and cuts the value at every length.

## How a damaged value is read again

The key may be the damaged part, so the client does not read the key again. It sends the whole request to the other voters, which is safe because every request is
idempotent: a commit that is sent again only reads its receipt. It calls them all at once, so that a hung member delays nothing.

## Cost

Each value grows by 16 bytes. The times are the best of seven loops of 2,000 calls, on one core of a shared machine.

| Size of the value | Write | Read | Read without a checksum |
|---|---|---|---|
| 18 B | 1.0 µs | 1.9 µs | 0.8 µs |
| 600 B | 1.4 µs | 2.3 µs | 1.2 µs |
| 100 kB | 56 µs | 59 µs | 62 µs |

The effect on a whole cluster was not measured.

## What is not covered

- A value of an earlier release has no checksum until it is next written. Rewriting all of them at the upgrade would change their revisions, which the history position
  and `loss_review` depend on.
- A key's revision is assigned after the checksum is computed. A damaged revision can make one member decide a compare differently from the others.
- Damage to the structure of the database can hide a key. If the member restarts from its own disk, so can a damaged key.
- A damaged member rejoins only when its supervisor's scrub, of 1,000 keys every 10 s, reaches the value (`tests/cluster/store/test_damaged_value.py`). Until then,
  while it is the leader, a member that rejoins can copy the damage.
