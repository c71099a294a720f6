// The map of sites, racks, servers and slots. The keyboard reaches each rack, whose link lists its servers.

import { Panel } from "../components/basic.js";
import { getScaledResource, getServers, settings, status } from "../core/cluster.js";
import { formatCount, formatIdentifier, sumValues } from "../core/format.js";
import { buildDetailsAddress, buildPageAddress } from "../core/router.js";
import { computed, html } from "../core/view.js";

const SERVER_SEVERITIES = { ready: "normal", down: "critical", draining: "notice", drained: "notice", off: "notice" };
const SLOT_LEGEND = {
  normal: "normal",
  warning: "at risk",
  critical: "not saving",
  excluded: "excluded",
  spare: "spare",
};
const SERVER_LEGEND = { normal: "ready", warning: "on probation or unknown", critical: "down", notice: "drained" };
// A slot that has less than this fraction of its ring left is at risk.
const MIN_HEADROOM_FRACTION = 0.5;
// A larger cluster gets one cell per server, so that it fits on a screen.
const MAX_DRAWN_SLOT_COUNT = 1500;

// The text changes less often than the status, and the map is drawn again only when it does.
const excludedSlotsText = computed(() => JSON.stringify(status.value?.excluded ?? []));
export const excludedSlots = computed(() => new Set(JSON.parse(excludedSlotsText.value)));

const getServerSeverity = (server) => SERVER_SEVERITIES[server.state] ?? "warning";
const formatSlotCount = (count, isKnown) => (isKnown ? formatCount(count, "slot") : "slot count unknown");
const describeServer = ({ name, state, slot_count: slotCount, is_slot_count_known: isKnown, roles }) =>
  [`${name}: ${state}`, formatSlotCount(slotCount, isKnown), ...roles].join(", ");

function classifySlot(slot) {
  if (excludedSlots.value.has(slot.slot)) return "excluded";
  if (["recovering", "unknown"].includes(slot.state)) return "warning";
  if (slot.state !== "capturing") return "critical";
  if (slot.ring_headroom_s === null) return "warning";
  return slot.ring_headroom_s < MIN_HEADROOM_FRACTION * settings.value.ring_depth_s ? "warning" : "normal";
}

const renderSlot = (slot) => html`
  <a
    key=${slot.slot}
    class="slot ${classifySlot(slot)}"
    data-slot=${slot.slot}
    tabindex="-1"
    href=${buildDetailsAddress("slots", slot.slot)}
    title="Slot ${slot.slot} (${slot.module}): ${formatIdentifier(slot.state)}"
  />
`;

const renderServerCell = (server) => html`
  <a
    key=${server.name}
    class="slot ${getServerSeverity(server)}"
    data-server=${server.name}
    tabindex="-1"
    href=${buildDetailsAddress("servers", server.name)}
    title=${describeServer(server)}
  />
`;

function renderServerRow(server, slots) {
  const spareCount = server.state === "ready" ? Math.max(0, server.slot_capacity - slots.length) : 0;
  const shortName = server.name.startsWith(`${server.rack}-`) ? server.name.slice(server.rack.length + 1) : server.name;
  return html`
    <div key=${server.name} class="server ${getServerSeverity(server)}" data-server=${server.name}>
      <a href=${buildDetailsAddress("servers", server.name)} title=${describeServer(server)} tabindex="-1"
        >${shortName}</a
      >
      <div class="slots">
        ${slots.map(renderSlot)}
        ${Array.from({ length: spareCount }, (_, index) => html`<span key=${index} class="slot spare" />`)}
        ${server.state !== "ready" && !slots.length && server.state}
      </div>
    </div>
  `;
}

function renderRack([name, servers], renderServers) {
  const upCount = servers.filter((server) => !["down", "off", "unknown"].includes(server.state)).length;
  const hasFailed = !upCount && servers.some((server) => server.state === "down");
  const unknownCount = servers.filter((server) => server.state === "unknown").length;
  const counts = unknownCount ? `${unknownCount} unknown` : `${upCount}/${servers.length} up`;
  return html`
    <div key=${name} class=${hasFailed ? "rack critical" : "rack"} data-rack=${name}>
      <h4>
        <a href=${buildPageAddress("servers", { search: `rack:${name}` })}>${name}</a>
        <span>${hasFailed ? "DOWN" : counts}</span>
      </h4>
      ${renderServers(servers)}
    </div>
  `;
}

function renderSite([name, servers], renderServers) {
  const racks = [...Map.groupBy(servers, (server) => server.rack)];
  const [slotCount, capacity] = ["slot_count", "slot_capacity"].map((field) =>
    sumValues(servers.map((row) => row[field])),
  );
  const isKnown = servers.every((server) => server.is_slot_count_known);
  const usage = capacity ? ` · ${formatSlotCount(slotCount, isKnown)}, with capacity for ${capacity}` : "";
  return html`
    <h3 class="muted">${name} · ${formatCount(servers.length, "server")}${usage}</h3>
    <div class=${capacity ? "racks" : "racks without-slots"}>
      ${racks.map((rack) => renderRack(rack, renderServers))}
    </div>
  `;
}

export function ClusterMap() {
  const servers = getServers();
  const slots = settings.value.slot_count <= MAX_DRAWN_SLOT_COUNT ? getScaledResource("/slots") : null;
  const slotsByServer = Map.groupBy(slots?.value ?? [], (slot) => slot.server);
  const unownedSlots = slotsByServer.get(null);
  const renderRow = (server) => renderServerRow(server, slotsByServer.get(server.name) ?? []);
  const renderServers = (members) =>
    html`<div class=${slots ? "servers" : "slots"}>${members.map(slots ? renderRow : renderServerCell)}</div>`;
  const legend = Object.entries(slots ? SLOT_LEGEND : SERVER_LEGEND).map(
    ([className, label]) => html`<span class="legend"><span class="slot ${className}" />${label}</span>`,
  );
  const title = slots ? "Racks, servers and slots" : "Racks and servers";
  return html`
    <${Panel} id="map" title=${title} resources=${[servers, slots].filter(Boolean)} actions=${legend}>
      ${[...Map.groupBy(servers.value ?? [], (server) => server.site)].map((site) => renderSite(site, renderServers))}
      ${
        unownedSlots &&
        html`
          <strong class="error">${formatCount(unownedSlots.length, "slot")} without an owner</strong>
          <div class="slots">${unownedSlots.map(renderSlot)}</div>
        `
      }
    <//>
  `;
}
