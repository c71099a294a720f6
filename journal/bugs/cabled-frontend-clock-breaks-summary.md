# A clock error of a cabled front-end made its cell unavailable

**Found by** an independent tester of capture.

**Symptom.** A front-end with a `placement` was 0.5 s ahead. Status showed no `frontend_clock` condition, but `cell_unavailable` for as long as the error lasted, and `run start` was refused.

**Cause.** `controller/cell/clock_health.py` put slot specs into sets. A placement has a dictionary of labels, so such a spec is not hashable, and every summary of the cell raised `TypeError`.
`frontend_reply` and `slots_ahead_of_clock` took the same path. No test combined a placement with a clock fault.

**Fix.** The specs are kept in lists. A search for other sets and dictionary keys of slot or server specs found none.

**Test.** `tests/simulation/test_cabled_frontend_clock.py`.

**Cost.** None.
