# Uptime counted the time before a slot or the cluster existed

**Found by:** independent model testers of the clients and of the console.

**Symptom:** Adding a module lowered the uptime of an earlier run from 100% to 92.3%. A period that began before the cluster gave
3% instead of 96%.

**Cause:** The report applied the present slot counts to every period, listed only the present modules, and accepted any start. A
slot that was added in a run also counted as `excluded` from the run's start.

**Fix:** An `apply` that changes a module's slot count stores its tick and the previous counts in its history record. Time between
runs uses those counts, and time in a run uses the run's slots while they were in the configuration. A period starts no earlier
than the first run or live-time record, and one that ends before that is refused. Releases before 0.3.1 stored no counts, so
outside its runs, a module that they added or resized still counts with its later size.

**Test:** `tests/unit/runs/test_uptime_history.py` and `tests/unit/api/test_uptime.py`. In the second,
`test_time_before_the_first_record_is_in_no_period` replaces a test that required the defect.

**Cost:** A new optional field in `history/configs/`, and one more read of etcd for each report. The time was not measured.
