// Remedies. Each backquoted command that the console offers becomes a button or a link beside the text.

import { capitalizeText, formatSlots } from "../core/format.js";
import { buildDetailsAddress, buildPageAddress } from "../core/router.js";
import { html } from "../core/view.js";
import { ALERT_COMMAND, buildUnmuteCommand } from "./alerts.js";
import { CommandButton, isPermitted } from "./button.js";
import { buildTakeoverCommand, findLock } from "./locks.js";
import { buildDrainCommand, buildRollbackCommand, buildUndrainCommand, getConfigVersions } from "./maintenance.js";
import { buildClearQueueCommand, findPartition } from "./runs.js";
import { REBALANCE_COMMAND, buildExcludeCommand, buildIncludeCommand, buildMoveCommand } from "./slots.js";

const buildLink = (label, page = label.toLowerCase(), search = "") => ({
  label,
  address: buildPageAddress(page, { search }),
});
const buildDetailsLink = (label, page, name) => ({ label, address: buildDetailsAddress(page, name) });

// These two have no action until their resource has loaded.
function findRollbackCommand() {
  const current = getConfigVersions().value?.at(-1);
  return current && buildRollbackCommand(current);
}

const findClearQueueCommand = (name) => findPartition(name) && buildClearQueueCommand(findPartition(name));

// Each pattern matches what follows "runctl ". Its function gets the match, and the slots that the remedy is about.
const ACTIONS_BY_COMMAND = [
  [/^alert$/, () => ALERT_COMMAND],
  [/^unmute (\S+)/, ([, source]) => buildUnmuteCommand(source)],
  [/^exclude\b/, (_, slots) => buildExcludeCommand(slots)],
  [/^include\b/, (_, slots) => buildIncludeCommand(slots)],
  [/^move\b/, (_, slots) => buildMoveCommand(slots)],
  [/^rebalance$/, () => REBALANCE_COMMAND],
  [/^drain\b ?([^A-Z ]\S*)?/, ([, server]) => buildDrainCommand(server)],
  [/^undrain\b ?([^A-Z ]\S*)?/, ([, server]) => buildUndrainCommand(server)],
  [/^lock take --partition (\S+)/, ([, partition]) => buildTakeoverCommand(findLock(partition))],
  [/^config rollback\b/, findRollbackCommand],
  [/^queue clear --partition (\S+)/, ([, partition]) => findClearQueueCommand(partition)],
  [/^get gaps --(run|dump) ([0-9]+)/, ([, noun, number]) => buildDetailsLink("Gaps", `${noun}s`, number)],
  [/^logs ([^A-Z ]\S*)/, ([, name]) => buildDetailsLink("Output", "processes", name)],
  [/^(get processes|logs|restart process)/, () => buildLink("Processes")],
  [/^get (slots|exclusions)/, () => buildLink("Slots")],
  [/^(get runs|queue)/, () => buildLink("Runs")],
  [/^get gaps/, () => buildLink("Uptime")],
  [/^get (servers|storage|files|dumps|events|alarms)/, ([, page]) => buildLink(capitalizeText(page))],
  [/^(store|restart) status/, () => buildLink("Cluster")],
  [/^status$/, () => buildLink("Overview", "")],
  [/^run start/, () => buildLink("Start run", "")],
  [/^run next/, () => buildLink("Next run", "")],
];

// A cause names only the first few servers or processes. These pages have the whole list.
const LINKS_BY_ALARM_KEY = [
  [/^rack_down\/(.+)/, ([, rack]) => buildLink("Servers", "servers", `rack:${rack}`)],
  [/^(no_spare_capacity|slots_no_capacity|slots_unowned)/, () => buildLink("Servers")],
  [/^process_(?:down|failed)\/(.+)/, ([, name]) => buildLink("Processes", "processes", name)],
  [/^(daemons_|slots_isolated)/, () => buildLink("Processes")],
  [/^(storage|archive|surface)_/, () => buildLink("Storage")],
  [/^store_/, () => buildLink("Cluster")],
];

function findAction(table, text, slots) {
  const [pattern, buildAction] = table.find(([candidate]) => candidate.test(text)) ?? [];
  return buildAction?.(pattern.exec(text), slots);
}

function Action({ action }) {
  if (!action.address) return html`<${CommandButton} command=${action} />`;
  return html`<a class="button" href=${action.address}>${action.label}</a>`;
}

/** `children` precede `text`. A command that the console does not offer stays a command. */
export function Remedy({ text, slots = [], alarmKey = "", children }) {
  const actions = [];
  const parts = text.split("`").map((part, index) => {
    if (index % 2 === 0) return part;
    const action = findAction(ACTIONS_BY_COMMAND, part.replace(/^runctl /, ""), formatSlots(slots));
    if (action?.isForExperts && !isPermitted(action)) return html`<b>${action.label}</b> (ask an expert)`;
    actions.push(action);
    return action ? html`<b>${action.label}</b>` : html`<code>${part}</code>`;
  });
  actions.push(findAction(LINKS_BY_ALARM_KEY, alarmKey));
  const actionsByLabel = new Map(actions.filter(Boolean).map((action) => [action.label, action]));
  return html`
    <div class="remedy">
      <div>
        ${children}
        <p>${parts}</p>
      </div>
      ${[...actionsByLabel].map(([label, action]) => html`<${Action} key=${label} action=${action} />`)}
    </div>
  `;
}
