# The unknown time of an outage began over 2 s early

**Found by:** a failure of `test_an_outage_of_the_controllers_is_unknown_time` on a loaded machine.

**Symptom:** An outage of 10.4 s was reported as 12.5 s of `unknown`. The manual promises intervals that are accurate to about 1 s.

**Cause:** Whatever is not stored when a controller fails becomes `unknown`. Three delays added up: a follower's checkpoint
(up to 1.1 s), the next summary (0.5 s) and the next commit (1 s). The summaries and the commits ran on independent timers.

**Fix:** The controller also takes a summary at the start of each commit, which removes the second delay without another commit.
On `small` with a required follower, `supernova_pending_s` was sampled for 30 s, once before and once after, beside two busy loops on three cores:

| | Median | Maximum | Samples over 2 s |
|---|---|---|---|
| Before | 1.57 s | 2.38 s | 17% |
| After | 1.19 s | 2.07 s | 0.5% |

The other two delays remain, because each would cost more commits in an idle cluster. They only ever turn live time into `unknown`.

**Test:** `test_each_commit_of_live_time_has_all_that_could_be_decided_at_its_start` in `tests/simulation/test_control_plane_history.py`.

**Cost:** Three summaries per second instead of two in the run controller. Their time was not measured.
