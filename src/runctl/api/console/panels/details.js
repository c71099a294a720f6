// The dialogs that describe one server or slot, with the reason for each decision about it.

import { showInformation } from "../dialogs.js";
import { MISSING_VALUE, formatIdentifier, formatRate, formatSeconds, formatSlots, formatTime } from "../format.js";
import { createEventTable, createFieldList, createPlaceholder } from "../widgets.js";

async function showDetails(state, title, path, buildFields) {
  try {
    const description = await state.api.get(path);
    const fields = createFieldList({ ...buildFields(description), "As of": `${formatTime(Date.now())} UTC` });
    showInformation(title, fields, createEventTable(description.events));
  } catch (error) {
    showInformation(title, createPlaceholder(`Not loaded: ${error.message}`));
  }
}

export function showServerDetails(state, name) {
  return showDetails(state, `Server ${name}`, `/servers/${encodeURIComponent(name)}`, (server) => ({
    State: server.state,
    Host: server.host,
    Roles: server.roles.join(", ") || MISSING_VALUE,
    "Owned slots": formatSlots(server.owned_slots) || MISSING_VALUE,
    "Stored slots": formatSlots(server.stored_slots) || MISSING_VALUE,
  }));
}

export function showSlotDetails(state, number) {
  return showDetails(state, `Slot ${number}`, `/slots/${number}`, (slot) => ({
    State: formatIdentifier(slot.state),
    Module: slot.module,
    Owner: slot.server ?? MISSING_VALUE,
    Epoch: slot.epoch,
    "Stored on": slot.storage_servers.join(", ") || MISSING_VALUE,
    Rate: formatRate(Object.values(slot.bytes_per_s).reduce((sum, rate) => sum + rate, 0)),
    "Ring headroom": formatSeconds(slot.ring_headroom_s),
  }));
}
