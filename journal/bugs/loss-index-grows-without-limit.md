# A large loss index made scrapes and run commands time out

**Found by:** an independent model reviewer.

**Symptom:** With 100,000 old losses on 3 cores, scrapes took over 10 s, `run stop` over 30 s, and etcd appeared
unavailable.

**Cause:** Every scrape, run command and view listed the whole index in pages, and decoded it on the event loop.

**Fix:** The index accounts for past runs, so it cannot be trimmed. Each API server keeps a copy. A read asks etcd for
the keys that changed since the copy's revision, and for the count of all keys, so it stays linearizable. A wrong count
shows a deletion, and the changed logs are listed again. After a loss of contact the copy is reloaded, because the store
may be an older one. A scrape recomputes only the totals of records that a change can affect. A watch was rejected,
because a reader cannot tell whether it has caught up.

With 100,000 losses on 4 cores, in one trial, `run start` took 0.6 s, `run stop` 1.7 s and the scrape 2.1 s.

**Test:** `tests/unit/api/test_loss_cache.py`, and `get_changes` against etcd in
`tests/cluster/store/test_store_contract.py`.

**Cost:** Each API server holds the index in memory; its size was not measured. etcd still scans the index for each
read, and a cell controller still lists its own part after a refused commit, so both remain linear in its size.
