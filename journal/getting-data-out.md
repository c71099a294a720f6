# Downloads, off-site marks, tags and time ranges

Data left the cluster only by run or dump number, and nothing kept `release` from deleting the only copies of a supernova dump.
The options below were compared by reasoning, not built and measured.

| Decision | Rejected | Why |
|---|---|---|
| A time range is one file per module, with the union of what its runs and dumps requested | One export per run and dump | A raw run and a dump share ticks, which would appear twice, and nothing would describe the time between runs. |
| The off-site mark is a field of the catalogue entry | A table of its own | `release` checks it under the catalogue's lock, and it disappears with the file. The cost is that a rebuilt catalogue has no marks, which only makes `release` refuse. `store restore` now brings back the marks of its backup; `test_lost_store_is_restored_from_a_backup_that_is_three_runs_old` fails on 52dfffc, where no file has one. |
| One unmarked file of a real dump refuses the whole `release` | Keeping that file and releasing the rest | A partial release exits with 0, so a script would not notice. |
| Tags have their own table | A field of the run record | API servers cache settled records because those never change. |
| A download that fails its SHA-256 starts again with each copy in turn | Failing at once | Silent damage is found only by the daily scrub, and every attempt would read the same copy until then. |
| An oversized list is refused, and clients page | A default limit on `GET /runs` | Scripts that expect all runs would silently get some of them. |
