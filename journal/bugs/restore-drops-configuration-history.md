# After `apply` and `restore` on a new installation, old runs named other configurations

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** The restore exited with 0, but dropped the configuration history. A restored run's generation was first unknown, and later an unrelated file.

**Cause.** The new installation had used the same numbers again. The restore kept its records for those, and skipped all higher ones.

**Fix.** Before it adds a backup's generations, a restore moves the store's own above them, and changes the references in the runs that began after the backup
(`api_server/generation_conflicts.py`). If the store's history is only shorter, its configuration is listed once more on top. Moving the backup's generations instead was rejected,
because logbooks and events name them.

A second model tester found that the new installation's own earlier backup then moved the old generations, without the references of their runs. A backup whose generations
the store has already moved now changes nothing, and every run that began after a moved generation was applied follows it.

**Test.** `tests/unit/api/test_restored_generations.py`.

**Cost.** The current generation's number changes, although its content does not. The new installation's earlier events keep the old numbers. A dry run does not count the keys that
only the renumbering makes room for. A restore that would change over 5,000 keys in this way is refused.
