# The promise check required a run start from 1% of a core

`starve_all_controllers` held all controllers to 1 ms in every 100 ms, and failed if no run had started after 120 s. It used to pass on `small`, never on `lab`, and then failed on a slower
machine, and on the first try on ours beside other load. No data was lost in any of those runs.

We first suspected that the controllers kept passing the term on. The logs refute that: the terms changed in the first 7 s and then stayed. One run did start, but the eight racing operators
had stopped it before the step saw it running. Heartbeats and status polls alone take most of that millisecond, so the step measured the machine's speed, and no promise depends on that.

| Option | Verdict |
|---|---|
| A starved controller sheds its periodic work | It would add a mode for a share at which no real controller runs. Less periodic work helps in any case, but only moves the threshold. |
| A higher share throughout | The run would no longer outlast the ring at 1%. |
| Stop the racing operators | They are what makes a torn run likely. |
| 1% for 30 s, then 0.3% per server until a run has started, and then 1% again for longer than the ring | Chosen. The fault has no pause. It also gives `lab` a share at which it can pass. |

We first called the step as strict as before about data. A [review](../changed-tests-0.4.0.md#third-review-triggers-packet-loss-and-steady-writers) refuted that: if the start takes over 30 s, no run opens at 1%. So the step is
weaker, and `simulation/test_starved_controller.py` now requires a stop and a run without a loss at 1%, on virtual time, where the machine's speed does not matter.
