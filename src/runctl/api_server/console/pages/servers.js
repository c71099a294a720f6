// The servers, and one server.

import { CommandButton } from "../commands/button.js";
import { buildDrainCommand, buildUndrainCommand } from "../commands/maintenance.js";
import { REBALANCE_COMMAND } from "../commands/slots.js";
import { Panel } from "../components/basic.js";
import { Details } from "../components/details.js";
import { LoadedList } from "../components/lists.js";
import { renderLink } from "../components/values.js";
import { SCAN_INTERVAL_MS, getServers } from "../core/cluster.js";
import { getResource } from "../core/resource.js";
import { html, useLayoutEffect } from "../core/view.js";
import { Events } from "../panels/events.js";
import { ProcessList } from "./processes.js";

const COLUMNS = [
  { name: "name", width: 1.3, render: (server) => renderLink("servers", server.name) },
  ...["state", "site", "row", "rack"],
  { name: "slot_count", render: (server) => (server.is_slot_count_known ? String(server.slot_count) : "unknown") },
  { name: "slot_capacity", width: 1.2 },
  { name: "roles", width: 3 },
];
const DRAIN_DESCRIPTIONS = {
  in_service: "In service. Drain it before you reboot it.",
  pending: "The drain has not started yet.",
  draining: "Draining. Do not reboot it yet.",
  drained: "Drained. It can be rebooted.",
};

export const ServersPage = () => html`
  <${LoadedList}
    id="servers"
    title="Servers"
    resource=${getServers()}
    columns=${COLUMNS}
    getKey=${(server) => server.name}
    emptyText="No servers."
    actions=${html`<${CommandButton} command=${REBALANCE_COMMAND} />`}
  />
`;

function Maintenance({ name }) {
  const resource = getResource(`/drains/${encodeURIComponent(name)}`);
  const { state, blockers = [], warnings = [] } = resource.value ?? {};
  const actions = html`
    <${CommandButton} command=${buildDrainCommand(name, warnings)} isDisabled=${state !== "in_service"} />
    <${CommandButton} command=${buildUndrainCommand(name)} isDisabled=${!state || state === "in_service"} />
  `;
  return html`
    <${Panel} id="maintenance" title="Maintenance" resources=${[resource]} actions=${actions}>
      <p>${DRAIN_DESCRIPTIONS[state]}</p>
      ${warnings.map((warning) => html`<p>Without it, ${warning}.</p>`)}
      ${state !== "in_service" && blockers.map((blocker) => html`<p class="muted">Waiting, because ${blocker}.</p>`)}
    <//>
  `;
}

export function ServerPage({ name }) {
  // The description scans the event log, so it is fetched again only when the server's row changes.
  const resource = getResource(`/servers/${encodeURIComponent(name)}`, SCAN_INTERVAL_MS);
  const row = getServers().value?.find((server) => server.name === name);
  useLayoutEffect(() => {
    if (resource.value) resource.refresh();
  }, [JSON.stringify(row)]);
  const agentLink = renderLink("processes", `agent-${name}`, "Output of its agent");
  return html`
    <${Details}
      title="Server ${name}"
      resource=${resource}
      actions=${agentLink}
      adaptFields=${({ events, ...fields }) => fields}
    />
    ${
      row &&
      html`
        <${Maintenance} name=${name} />
        <${ProcessList} server=${name} />
        <${Events} prefix="events-" filters=${{ server: name }} />
      `
    }
  `;
}
