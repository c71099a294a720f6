# `frontend_down` needs evidence

Its thresholds and margins have been replaced by [the rule that a reason needs evidence](loss-reasons-need-evidence.md).

## Problem

A writer whose rack was cut off recorded its losses as `frontend_down`. Chaos leaves that reason out of `lost_ticks`, so a loss of the
cluster was reported as 0. The rule then was the writer's own silence for half of the tick's wait, and no peer that could read. Three more
paths gave the label with no check: the read that ended an outage, the controller's view of the slot's state, and any overrun that
directly followed such a gap.

## Options

| Evidence for silence | Result |
|---|---|
| The writer still reaches storage | Wrong when only its link to the front-end is cut. Not built. |
| The controller's own polls | No answer while the control plane is down or starved, which is when data is lost. Not built. |
| The slot's other writers | They are the ones that failed. This was the old rule. |
| Four readout servers in other racks poll the front-end, like SWIM's indirect probes | Chosen. It uses the existing relay, and sends nothing while the front-end answers. |

All four paths now use one range of ticks per outage, which the writer computes and reports. Without evidence the reason is
`ring_overrun`, which counts against the cluster.

## What failed on the way

- Silence was first recorded for each slot. A slot that a process got during the outage then had one fragment of `ring_overrun`.
- One confirmation was not enough. At the end of a partition, witnesses answered while their own earlier attempts to connect timed out.
- With packet loss on every link, seed 720099 had two rounds of polls fail. A witness whose own reads were answered in the last 2 s now objects.
- A range that ended 3 s after the last evidence missed ticks when the controller's clock stepped before the writer's. A range is now open
  while its evidence is fresh.
- A writer that started just after an outage reported its last fragment as an overrun. Another writer's outage now takes precedence.

## Limits

The margin of 3 s after an outage can give the label to ticks that an overloaded cluster would have lost anyway. The one before it [ends at the last usable reply](bugs/outage-claims-earlier-losses.md). A process takes its witnesses from the
configuration with which it started. If most of them have since been removed, its losses to silence are `ring_overrun` until it restarts.

## Checks

The audit uses the front-end's own ledger of the periods in which it served no writer, so a pause from outside the simulator counts too.
The simulation's oracle uses the injected faults and the cut links.

## Replaced tests

| Test | Change |
|---|---|
| `test_loss_is_frontend_down_only_if_an_outage_explains_it` | It required `frontend_down` after 6 s of the writer's own silence, which was the defect. It now requires exactly the outage's range, and `test_silence_is_frontend_down_only_if_other_servers_confirm_it` covers the evidence. |
| `test_paused_frontend_costs_one_gap_per_log_with_one_reason` | Its pause was a patch of the writers' reads. It now also leaves the witnesses unanswered. The assertion is the same. |
| `test_lasting_offset_of_all_frontends_is_adopted_with_an_alarm` | It tells the oracle of its outage. The assertions are the same. |
