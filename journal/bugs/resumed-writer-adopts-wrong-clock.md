# A resumed writer adopted a wrong front-end clock

**Found by** an independent tester of [the resumption of leases](restarted-writers-wait-for-slots.md), which caused it. No release has it.

**Symptom.** With the control plane paused, a front-end jumped an hour ahead, and a readout process that read only that front-end restarted.
The five slots for which it was owner or standby saved nothing afterwards, also under new owners. Their `frontend_down` gaps ended an hour in the future.

In the opposite case, the front-end was right and the wall clocks had stepped back. In the simulation, resumed writers whose rings had overrun then saved nothing until their clocks were confirmed.

**Cause.** A restarted process got the time only from a controller. Without one it took its front-end's, and applied the rule of a controller's cold start:
a clock that is ahead of the wall clock is confirmed after 30 s. But a controller's first clock is the result of a vote. The writer's losses then spread to its peers,
and the controller committed them without a look at its own clock.

**Fix.**

- A readout process without a reference also asks its peers. A peer answers only with a confirmed clock that derives from a controller's.
- The cache has the cluster clock's offset from the monotonic clock, for when all peers have restarted too. A front-end that agrees with it is confirmed at once.
  If the wall clock agrees with it instead, the front-end is never confirmed. The offset never sets the clock, so it needs no boot ID: after a reboot nothing agrees with it.
- With neither source, the process waits for as long as the lead, without the limit of 30 s.
- A controller that has a clock commits a reported loss only up to that clock. This alone would not have saved the data, because the writers skip the ticks that they hold for lost.

**Test.** `tests/simulation/test_resumed_writer_clock.py`, and `test_readout_without_a_reference_confirms_a_lead_by_its_cache_or_after_that_lead`.

**Cost.** One more write of the cache after a start, and after each 0.25 s of drift. If a writer's server has rebooted with a wall clock that is over 30 s behind,
and no controller or peer has the time, the writer cannot resume after an overrun for as long as that error instead of for 30 s. A front-end that stays wrong for longer than its lead is still confirmed there.

**The rest, fixed later.** A writer whose server had rebooted, with no peer that had the time, still confirmed a lead that lasted, and then saved nothing until
the true time had reached its ticks. We had concluded that it has only the front-end's clock and the wall clock. That was wrong: it resumes only through a
majority of storage nodes that have not restarted since a controller granted the lease. These now copy the controller's clock from the reply to their
poll for settings, which costs no message, and return it in `ClaimReply`. The time therefore arrives before the first read.

- The cached offset covered a subset of these cases, so it is deleted, with its writes of the cache. Older cache files open, because unknown fields are ignored.
- Asking peers stays, for a restarted process that only serves as a proxy and so claims nothing.
- A storage node cannot use `add_reference`: that follows a step only if more front-ends vote for it, and the node reads none. It copies the controller's clock.
- The node polls as soon as it has a controller, not 1 s after its start, so that it has the clock before it is in a lease.
