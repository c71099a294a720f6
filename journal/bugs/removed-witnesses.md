# An outage became `ring_overrun` once a writer's first witnesses were removed

**Found by:** the journal, which listed it as a limit in `frontend-down-evidence.md`.

**Symptom:** After the other readout servers had been replaced, a silent front-end's loss was blamed on the cluster.

**Cause:** A readout process chose its witnesses from the configuration with which it had started.

**Fix:** When a witness does not answer, the process asks its cell's controller in the background for those of a later generation.
Confirmation itself still needs no controller. If the controller is down during the first such outage, the old witnesses remain.

**Test:** `test_outage_is_frontend_down_although_the_witnesses_of_the_start_were_removed` in
`tests/simulation/test_outdated_loss_reasons.py`.

**Cost:** The new daemon messages `GetWitnesses` and `WitnessList`, which are sent only while a front-end and a witness are both
silent.
