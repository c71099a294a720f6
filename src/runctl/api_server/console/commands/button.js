// The button of a command. A command is an object with these properties, of which the first two are required:
//
//   label, title       The text of the button, and the question of the dialog.
//   description        What will happen.
//   fields             The inputs of the dialog (fields.js). Their values are added to `body`.
//   path, body         What is posted, unless `buildMessage(values, requestId)` returns both.
//   sendMessage        Replaces the post with failover.
//   rebuildForm        Set while the dialog lacks its data. Returns the form's properties, including this one.
//   isImmediate        There is no dialog.
//   isDestructive      The confirming button is red.
//   isIrrevocable      The cluster cannot refuse an attempt that is on its way.
//   needsController    The button is disabled while no controller is active.
//   neededCells        "any" or "all": the button is disabled unless that many cells have an active controller.
//   newRunPartition    The button is disabled while the partition of this name is degraded, and refuses new runs.
//   rebuild            Returns the command for the present state, which the dialog offers after a refusal.
//   isForExperts       An operator gets no button.
//   describeResult     Returns the message to show after a success.
//   onSuccess          Is called after a success.

import { Button } from "../components/basic.js";
import { status } from "../core/cluster.js";
import { canOperate, identity } from "../core/session.js";
import { html, signal } from "../core/view.js";
import { requests, startRequest } from "./request.js";

export const openCommand = signal(null);

export const isPermitted = (command) => canOperate.value && (!command.isForExperts || identity.value.role === "expert");

/** Return why `command` cannot work now, or undefined. */
function describeOutage(command) {
  if (status.isStale) return "No API server answers";
  if (status.value?.is_store_available === false) return "etcd is unavailable, so only alerts work";
  if (command.needsController && status.value?.active_controller === null) return "No controller is active";
  const cells = status.value?.cell_controllers ?? [];
  if (cells.includes(null) && (command.neededCells === "all" || (command.neededCells && !cells.some(Boolean)))) {
    return `No controller of cell ${cells.indexOf(null)} is active`;
  }
  const partition = status.value?.partitions.find(({ name }) => name === command.newRunPartition);
  if (partition?.health === "degraded") return "A degraded partition refuses new runs";
  return undefined;
}

/** A viewer gets no button. */
export function CommandButton({ command, isDisabled = false, needsStatus = true, ...attributes }) {
  if (!isPermitted(command)) return null;
  const outage = needsStatus ? describeOutage(command) : undefined;
  const isPending = requests.value.some((request) => request.isPending && request.command.title === command.title);
  const isBusy = command.isImmediate && isPending;
  return html`
    <${Button}
      data-command
      isDisabled=${isDisabled || isBusy || Boolean(outage)}
      title=${outage}
      onClick=${() => (command.isImmediate ? startRequest(command) : (openCommand.value = command))}
      ...${attributes}
      >${command.label}<//
    >
  `;
}
