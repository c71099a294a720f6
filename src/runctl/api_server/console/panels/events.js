// The event log and the logbook, whole or for one subject.

import { CommandButton } from "../commands/button.js";
import { buildNoteCommand } from "../commands/shift.js";
import { UserText } from "../components/basic.js";
import { PagedList } from "../components/lists.js";
import { ExpandableText, formatTick } from "../components/values.js";
import { formatCause, formatIdentifier } from "../core/format.js";
import { html } from "../core/view.js";

/** Only the messages of runs and dumps are rewritten. Others can contain a user's text. */
function describeEvent({ kind, message }) {
  if (kind === "alarm_cleared") return `Recovered: ${message.split(": ")[0]} has cleared`;
  if (!/^(run|dump)_/.test(kind)) return message;
  return message
    .replace(/at tick ([0-9]{1,19})$/, (_, tick) => `at ${formatTick(tick)}`)
    .replace(/trigger_tick=([0-9]{1,19})\b/, (_, tick) => `trigger time ${formatTick(tick)}`)
    .replace(/pending (ticks|data)(; `runctl .*)?/, "pending data");
}

/** A message names only the first few servers, so the whole lists can be expanded. */
export function renderEvent(event) {
  const { servers, slots } = event;
  if (!servers.length) return html`<${UserText}>${describeEvent(event)}<//>`;
  return html`<${ExpandableText}
    text=${formatCause(event.message)}
    values=${{ servers: [...new Set(servers)], slots }}
  />`;
}

const EVENT_COLUMNS = [
  "time",
  { name: "kind", width: 1.7, render: (event) => formatIdentifier(event.kind) },
  { name: "actor", width: 1.5 },
  { name: "event", width: 7, render: renderEvent },
];
const NOTE_COLUMNS = ["time", { name: "author", width: 1.5 }, "run_number", { name: "text", label: "Note", width: 7 }];

const getId = (row) => row.id;

export const Events = (options) => html`
  <${PagedList}
    id="events"
    title="Events"
    path="/events"
    columns=${EVENT_COLUMNS}
    getKey=${getId}
    emptyText="No events."
    ...${options}
  />
`;

export const Logbook = (options) => html`
  <${PagedList}
    id="logbook"
    title="Logbook"
    path="/logbook"
    columns=${NOTE_COLUMNS}
    getKey=${getId}
    emptyText="No notes."
    actions=${html`<${CommandButton} class="primary" command=${buildNoteCommand(options.filters?.run)} />`}
    ...${options}
  />
`;
