# A writer's reports grew without bound while the final tick stood still

**Found by** a model that read the capture code, and confirmed on virtual time.

**Symptom.** Without a control plane, a log whose owner paused once a second gained one extent per second. Logs of a quiet cluster, and one that proxies
saved, kept a single extent for 120 s. Each extent adds 85 bytes to every report, and about 3.6 µs to encode, decode and merge it. At ten reports per second, eight such
slots would use a whole core after an hour. That figure is extrapolated from lists of 100 to 100,000 extents; no outage of that length was run.

**Cause.** Reports are cumulative from the final tick, which only a controller advances.

**Fix.** A writer keeps the latest 500 extents of a log. It still knows the older ticks as saved. To the controller they are a hole, and the fence that precedes every gap
finds their data, as it does after both writers have failed. Reports of differences would have needed acknowledgements between peers, and still a report of unbounded size to the returning controller.

**Test.** `tests/simulation/test_long_outages.py`. Seeds 0 to 44 also pass with a limit of 2 extents.

**Cost.** After such an outage, the forgotten ticks are `pending` until the fence is answered. During it, a follower that is over 500 extents behind waits for the control plane.

**Later.** Reports [became differences](../overload-feedback.md) after all, and the controller now drops reported extents once they are committed. A writer's losses had [the same bug](losses-grow-in-long-outage.md).
