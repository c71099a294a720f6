# An archive file keeps `alert_late` after the reason has changed

**Found by** the [seeded simulation](../seeded-simulation.md#losses-that-were-attributed-to-a-late-alert).

**Symptom.** A dump's look-back is lost as `alert_late`, and is archived. An alert that an outage had delayed then shows that those ticks were requested in time. `get gaps`,
`export` and followers say `ring_overrun`, but the downloaded file still says `alert_late`. The range is right in both.

**Cause.** A file is immutable, and an accepted alert can be recorded after a delay of any length.

**Fix.** None, by reasoning and not by trial. Each way to make the two agree costs more than the label:

- To keep `alert_late` everywhere blames the sender for a loss of the cluster's, which was the bug that the change of reason fixed.
- To archive only once no delayed alert can exist needs an answer from every agent. One server that is down would stop all trims, and storage would fill.
- To rewrite the file changes its SHA-256, and cannot reach the copies that are off site.
- To wait for the agents only for a bounded time narrows the window, but any longer outage has the same result.

No other fix exists. When the file is written, a history in which a cut-off agent holds a timely alert looks the same as one in which it holds none. The right reason
differs between the two, so a file that is written before that agent answers is wrong in one of them, unless it gives no reason at all.

**Test.** `test_reasons_of_a_dump_that_can_be_archived_are_final` is expected to fail.

This has since been fixed by [the rule that a reason needs evidence](../loss-reasons-need-evidence.md).
