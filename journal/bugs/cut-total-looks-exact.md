# A part of a `packet_loss` total looked exact

**Symptom.** `get gaps` divided a total in proportion to time if the query's bounds, a `storage_lost` range or a run's bounds cut it, and did not say so.
Reading that code showed a second bug: without `--run` or `--dump`, a total that a run and a dump share was listed twice.

| Option | Result |
|---|---|
| Count the stored gaps of each cut row | Rejected on paper. A listing would depend on storage nodes and archivers, and released ticks have no gaps to count. |
| Return the whole total | Rejected on paper. A sum over a query of one second could then have the loss of ten hours. |
| A flag in `Gap` | Rejected on paper. It changes every stored gap. |
| A row `is_estimated` unless it equals a total of the loss index | Chosen. It covers every kind of cut, and stores nothing. |

**Sums.** A run or dump whose `lost_ticks` includes such a row has `is_loss_estimated`, and an uptime has `is_estimated`. The command prints `~`, and the console's tables and details say "about".
The figure stays an estimate, because released ticks have no gaps to count. Alarms, notifications and metrics have no such mark.

**Tests.** `tests/unit/api/test_gap_totals.py`, and the expected failure in `tests/simulation/test_packet_loss.py`.
