// The map of sites, racks, servers and slots.

import { createElement } from "../dom.js";
import { formatCount, formatIdentifier, formatSeconds } from "../format.js";
import { createHeading, createRow } from "../widgets.js";
import { showServerDetails, showSlotDetails } from "./details.js";

const SERVER_SEVERITIES = { down: "critical", probation: "warning", draining: "notice", drained: "notice" };
const LEGEND = { normal: "normal", warning: "at risk", critical: "not saving", excluded: "excluded", spare: "spare" };
// A slot that has less than this fraction of its ring left is at risk.
const MIN_HEADROOM_FRACTION = 0.5;

function classifySlot(state, slot) {
  if (state.status.value?.excluded.includes(slot.slot)) return "excluded";
  if (["recovering", "spooling"].includes(slot.state)) return "warning";
  if (slot.state !== "capturing") return "critical";
  const ringDepthS = state.settings.value?.ring_depth_s ?? 0;
  return slot.ring_headroom_s < MIN_HEADROOM_FRACTION * ringDepthS ? "warning" : "normal";
}

function createSlot(state, slot) {
  const headroom = formatSeconds(slot.ring_headroom_s);
  return createElement("span", {
    class: `slot ${classifySlot(state, slot)}`,
    "data-slot": slot.slot,
    title: `Slot ${slot.slot} (${slot.module}): ${formatIdentifier(slot.state)}, ring headroom ${headroom}`,
    onclick: () => showSlotDetails(state, slot.slot),
  });
}

function createServer(state, server, slots) {
  const spareCount = server.state === "ready" ? Math.max(0, server.slot_capacity - slots.length) : 0;
  const shortName = server.name.startsWith(`${server.rack}-`) ? server.name.slice(server.rack.length + 1) : server.name;
  const title = [`${server.name}: ${server.state}`, ...server.roles].join(", ");
  return createElement(
    "div",
    { class: `server ${SERVER_SEVERITIES[server.state] ?? ""}`, "data-server": server.name },
    createElement("button", { title, onclick: () => showServerDetails(state, server.name) }, shortName),
    createElement(
      "div",
      { class: "slots" },
      slots.map((slot) => createSlot(state, slot)),
      Array.from({ length: spareCount }, () => createElement("span", { class: "slot spare" })),
      server.state !== "ready" && !slots.length && server.state,
    ),
  );
}

function createRack(state, name, servers, slotsByServer) {
  const upCount = servers.filter((server) => server.state !== "down").length;
  return createElement(
    "div",
    { class: upCount ? "rack" : "rack critical", "data-rack": name },
    createElement("h4", {}, name, createElement("span", {}, upCount ? `${upCount}/${servers.length} up` : "DOWN")),
    createElement(
      "div",
      { class: "servers" },
      servers.map((server) => createServer(state, server, slotsByServer.get(server.name) ?? [])),
    ),
  );
}

function createSite(state, name, servers, slotsByServer) {
  const racks = [...Map.groupBy(servers, (server) => server.rack)];
  const hasSlots = servers.some((server) => server.slot_capacity > 0);
  return [
    createElement("h3", { class: "muted" }, `${name} · ${formatCount(servers.length, "server")}`),
    createElement(
      "div",
      { class: hasSlots ? "racks" : "racks without-slots" },
      racks.map(([rackName, members]) => createRack(state, rackName, members, slotsByServer)),
    ),
  ];
}

export function renderMap(state) {
  const slotsByServer = Map.groupBy(state.slots.value ?? [], (slot) => slot.server);
  const sites = [...Map.groupBy(state.servers.value ?? [], (server) => server.site)];
  const unownedSlots = slotsByServer.get(null);
  const legend = Object.entries(LEGEND).map(([className, label]) =>
    createElement("span", { class: "legend" }, createElement("span", { class: `slot ${className}` }), label),
  );
  return [
    createHeading("Racks, servers and slots", [state.servers, state.slots], legend),
    sites.map(([name, servers]) => createSite(state, name, servers, slotsByServer)),
    unownedSlots &&
      createRow(
        createElement("strong", { class: "error" }, `${formatCount(unownedSlots.length, "slot")} without an owner`),
        createElement("div", { class: "slots" }, unownedSlots.map((slot) => createSlot(state, slot))),
      ),
  ];
}
