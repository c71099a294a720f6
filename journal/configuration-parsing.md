# Reading the configuration file

## Types

PyYAML follows YAML 1.1: `no` is false, `010` is 8, and `1e9` is text. A slot numbered `010` would be misread without any
error. Strict validation after parsing cannot see that, because the value is already a valid integer. So scalars stay strings
and the schema converts them. The cost is that a quoted `"10"` is accepted as a number.

## Limits

Aliases let a few lines expand without bound, and deep nesting exhausts the stack. One pass over the parser's events counts
the expanded size before any recursive code runs. The first version counted only written nesting; a chain of aliases can nest
deeper than that, so depth is now counted after expansion too. With both passes, the `large` profile (1,080 servers, 100 kB)
loads in 0.22 to 0.26 s.

## Truncated files

A file that was cut short is often valid YAML, and applying it would remove processes or slots.

| Option | Result |
|---|---|
| Require a final newline | Refuses files that editors really save, and misses cuts at the end of a line |
| Require the end marker `...` | Complete, but refuses any file that a YAML library has rewritten |
| Refuse every prefix of the applied file | Refuses the deletion of the last process, which is an ordinary edit |
| Refuse a prefix that ends inside a line or loses hardware | Chosen |

"Loses hardware" first meant any server. On a real cluster that refused the removal of a drained archiver, which was the last
entry of a file with sorted keys. Removing one whole server now passes, and has its own safety check.

A file that was both edited and cut, and is still valid, is not detected. `apply --dry-run` shows its removals, and the
checks on removing storage, etcd members and captured slots still hold.
