# The warnings of a drain ignored cabling

**Found by:** the model that wrote the warnings, which recorded the limit.

**Symptom:** A dry run of a drain gave no warning although some slots would be left with servers in one rack only.

**Cause:** It compared the totals of slots and capacity. It also looked for `readout` among a server's roles, which
only `slot_capacity` declares, so it missed a shortage of the totals too.

**Fix:** It also compares them for each set of servers to which slots are cabled. A shortage that shows only in the
union of partly overlapping sets is still not predicted.

**Test:** `tests/unit/controller/test_drain_warnings.py`.

**Cost:** None.

The same warning counted slots that are excluded from runs and dumps, which need no capacity. It now omits them, and the same test covers that.

**Later:** [one placement function](../one-placement-function.md) closed what this entry leaves open.
