// The slots, their exclusions, and one slot.

import { CommandButton } from "../commands/button.js";
import { REBALANCE_COMMAND, buildExcludeCommand, buildIncludeCommand, buildMoveCommand } from "../commands/slots.js";
import { Details } from "../components/details.js";
import { LoadedList } from "../components/lists.js";
import { renderValue } from "../components/values.js";
import { SCAN_INTERVAL_MS, getScaledResource } from "../core/cluster.js";
import { formatSlots, sumValues } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { html } from "../core/view.js";
import { Events } from "../panels/events.js";
import { excludedSlots } from "../panels/map.js";

const SLOT_COLUMNS = [
  { name: "slot", width: 0.7 },
  "module",
  { name: "state", width: 1.7 },
  "bytes_per_s",
  { name: "ring_headroom_s", width: 1.3 },
  { name: "unsaved_age_s", width: 1.2 },
  "server",
  { name: "standby_server", width: 1.3 },
  { name: "storage_servers", width: 2 },
  { name: "move_count", width: 1.1 },
];
const EXCLUSION_COLUMNS = [
  { name: "slots", width: 2 },
  { name: "start_tick", render: ({ start_tick: tick }) => (tick ? renderValue("start_tick", tick) : "after the dump") },
  { name: "applies_to_dumps", width: 1.4 },
  "operator",
  { name: "reason", width: 4 },
  { name: "actions", render: ({ slots }) => renderButtons([buildIncludeCommand(formatSlots(slots))]) },
];

const renderButtons = (commands) => commands.map((command) => html`<${CommandButton} command=${command} />`);
const listCommands = (slots) =>
  [buildExcludeCommand, buildIncludeCommand, buildMoveCommand].map((build) => build(slots));
const getState = (slot) => (excludedSlots.value.has(slot.slot) ? "excluded" : slot.state);

function Exclusions() {
  return html`
    <${LoadedList}
      id="exclusions"
      title="Exclusions"
      prefix="exclusions-"
      resource=${getResource("/exclusions")}
      pageSize=${5}
      columns=${EXCLUSION_COLUMNS}
      getKey=${(row) => `${row.slots[0]} ${row.start_tick}`}
      emptyText="No slot is excluded."
    />
  `;
}

export function SlotsPage() {
  const resource = getScaledResource("/slots");
  const buildRow = (slot) => ({
    ...slot,
    state: getState(slot),
    bytes_per_s: sumValues(Object.values(slot.bytes_per_s)),
  });
  return html`
    <${Exclusions} />
    <${LoadedList}
      id="slots"
      title="Slots"
      resource=${resource}
      rows=${resource.value?.map(buildRow) ?? null}
      columns=${SLOT_COLUMNS}
      getKey=${(slot) => slot.slot}
      emptyText="No slots."
      actions=${renderButtons([...listCommands(), REBALANCE_COMMAND])}
    />
  `;
}

export function SlotPage({ name }) {
  // The description scans the event log, so the changing fields come from the list.
  const resource = getResource(`/slots/${encodeURIComponent(name)}`, SCAN_INTERVAL_MS);
  const current = getScaledResource("/slots").value?.find((slot) => String(slot.slot) === name);

  function adaptFields(description) {
    const { slot, events, saved_ticks: savedTicks, final_ticks: finalTicks, ...fields } = {
      ...description,
      ...current,
    };
    // Unlike other fields whose names end in `_ticks`, these two are positions and not counts.
    return { ...fields, state: getState({ slot, ...fields }), saved_tick: savedTicks, final_tick: finalTicks };
  }

  return html`
    <${Details}
      title="Slot ${name}"
      resource=${resource}
      actions=${renderButtons(listCommands(name))}
      adaptFields=${adaptFields}
    />
    ${resource.value && html`<${Events} filters=${{ slot: name }} />`}
  `;
}
