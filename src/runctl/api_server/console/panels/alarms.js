// The alarm list, with the most urgent first.

import { CommandButton } from "../commands/button.js";
import { Remedy } from "../commands/remedy.js";
import { buildAcknowledgeCommand, buildShelveCommand, buildUnshelveCommand } from "../commands/shift.js";
import { Badge, Panel, Placeholder, UserText } from "../components/basic.js";
import { useStableRows } from "../components/stable-rows.js";
import { ExpandableText } from "../components/values.js";
import { alarms } from "../core/cluster.js";
import { formatCause, formatDateTime } from "../core/format.js";
import { html } from "../core/view.js";

const STATE_ORDER = ["active", "acknowledged", "cleared", "shelved"];
const SEVERITY_ORDER = ["critical", "warning", "notice"];
// These are not stored in etcd, so they cannot be acknowledged or shelved.
const OUTAGE_KEYS = ["store_unavailable", "controller_unavailable"];

function compareAlarms(left, right) {
  return (
    STATE_ORDER.indexOf(left.state) - STATE_ORDER.indexOf(right.state) ||
    SEVERITY_ORDER.indexOf(left.severity) - SEVERITY_ORDER.indexOf(right.severity)
  );
}

function describeState(alarm) {
  switch (alarm.state) {
    case "acknowledged":
      return `Acknowledged by ${alarm.acknowledged_by}`;
    case "shelved":
      return `Shelved by ${alarm.shelved_by} until ${formatDateTime(alarm.shelved_until)}: ${alarm.shelve_reason}`;
    case "cleared":
      return `Cleared ${formatDateTime(alarm.cleared_time)}`;
    default:
      return "Not acknowledged";
  }
}

function renderCause({ cause, subjects, slots }) {
  const text = formatCause(cause);
  const isAbbreviated = text.length !== cause.length || / and [0-9]+ more/.test(cause);
  if (isAbbreviated) return html`<${ExpandableText} text=${text} values=${{ affected: subjects, slots }} />`;
  return html`<p><${UserText}>${text}<//></p>`;
}

function Alarm({ alarm, isRemoved }) {
  const { key } = alarm;
  const isCleared = isRemoved || Boolean(alarm.cleared_time);
  const isShelved = alarm.state === "shelved";
  const isDisabled = isRemoved || alarms.isStale || (OUTAGE_KEYS.includes(key) && !isCleared);
  const stateText = isRemoved ? "Moved to the past alarms" : describeState(alarm);
  return html`
    <article class="alarm ${alarm.state === "active" && !isRemoved ? alarm.severity : "neutral"}" data-key=${key}>
      <div class="row unwrapped">
        <${Badge} text=${isCleared ? "cleared" : alarm.severity} />
        <h3 class="one-line" title=${key}>${key}</h3>
        <time class="muted trailing">${formatDateTime(alarm.raised_time)}</time>
      </div>
      ${renderCause(alarm)}
      <${Remedy} text="What to do: ${alarm.remedy}" slots=${alarm.slots} alarmKey=${key} />
      <div class="row unwrapped">
        <bdi class=${isShelved ? "muted user-text" : "muted one-line"}>${stateText}</bdi>
        <${CommandButton}
          class="trailing"
          command=${buildAcknowledgeCommand(key)}
          isDisabled=${isDisabled || alarm.acknowledged_by}
        />
        <${CommandButton}
          command=${(isShelved ? buildUnshelveCommand : buildShelveCommand)(key)}
          isDisabled=${isDisabled}
        />
      </div>
    </article>
  `;
}

export function Alarms() {
  const sorted = alarms.value?.toSorted(compareAlarms) ?? [];
  const { entries, withheld, attributes } = useStableRows(sorted, (alarm) => alarm.key);
  // A new alarm is never withheld. While the list is in use, it is added at the end.
  const shown = [...entries, ...withheld];
  const count = sorted.length > 0 && html`<span class="muted">${sorted.length} listed</span>`;
  return html`
    <${Panel} id="alarms" title="Alarms" resources=${[alarms]} actions=${count}>
      <div class="column" ...${attributes}>
        ${shown.map(({ key, row, isRemoved }) => html`<${Alarm} key=${key} alarm=${row} isRemoved=${isRemoved} />`)}
        ${!sorted.length && html`<${Placeholder}>${alarms.value ? "No alarms." : "Loading…"}<//>`}
      </div>
    <//>
  `;
}
