# The console shows only what is confirmed

## Problem

A model tester, in Chromium on `small`, found figures that nobody had confirmed, and commands that did more than the operator had seen.
The rule now: a figure that no controller has confirmed is shown as unknown, and a command acts only on what the operator saw.

## "Mark all copied" marked five files on a page of three

It sent the dump's number. Listing the files anew in the dialog was rejected: the operator has downloaded what the page showed, and would
confirm two more names unread. It now sends the names on the page. A dump of over 50 files needs a click for each page, or the command.

## "Lost: none" during a loss

Losses reach etcd through the cell's controller. Without one, `lost_ticks` is a lower bound. A null would break older clients, so runs and dumps
have `is_loss_known`. It is also false if ticks are pending after the end. The console treats a stale row in the same way; the run's panel had
shown such a row as current.

## A complete dump went back to `capturing`

The ticks of a file without a readable copy are `pending`, and anything pending was `capturing`, so `describe dump --wait` never ended.

| Option | Result |
|---|---|
| A new state | The truest, but an older client fails to parse the whole list of dumps. |
| Stay `complete` | Wrong: the data cannot be read. |
| `incomplete`, with `is_loss_known` false | Built first (4297008a), and withdrawn in review. `incomplete` means that a tick was lost, and scripts take it as final. Two archivers that are silent for 5 minutes would give that verdict to dumps that lose nothing, and the promise check rejects it. |
| The field `is_unreadable`, while `state` gives no verdict | Chosen. The console and the tables show `unreadable`, and `--wait` ends. `state` is `capturing`, as in 0.3.1, so a script that polls only `state` still waits for the operator. |

We first planned to store whether a copy is damaged or only silent, so that a cut surface link would not make every dump unreadable.
That was not needed: ticks stay saved while no archiver answers, and for 5 minutes after one falls silent. During a rebuild of etcd the field
is false, because that wait ends by itself.

## A rebalance moved a slot onto a rack without power

There were three causes. The buttons asked only for a run controller. The API waited 30 s for the cell's controller, so the command ran long after
the click; it now fails after 2 s, before anything is recorded. And a controller's clock leaves out its own stalls, so after a pause a server
that had failed meanwhile was alive for one more failure timeout. A move now waits out that timeout after a stall. Waiting until silence is
conclusive was rejected: that takes 3 s, and forever in a starved controller. The request can be handled before the clock's first step after
the pause, so the wait also looks at the age of that step. In the simulation, both commands picked the dead server without the wait.

## Smaller ones

- The banner has two lines, and losses preceded a rack's failure. Present faults now come first, and an acknowledged loss is called earlier.
- Without a cell's controller, only a server's agent is heard. The banner called the server down while its state was `unknown`. Making the state
  `down` would be wrong when only the agent has failed, so the cause now says what is known.
- An outcome that outlasts a front-end's fault kept the alarm's key but replaced its text, which is what the history stored. It now names the fault.
- A slot's `final_ticks` was formatted as a count, because of its name.
- An operator's move or drain no longer writes a `failover` event. It has its `slots_moved` event, without the headroom.

## `controller_starved` in the browser tests

The tests of control plane faults had stopped counting this alarm, for the sake of a busy machine. That would hide a paused controller that
calls itself starved when it resumes. Each test now has its own cores, and it counts again.
