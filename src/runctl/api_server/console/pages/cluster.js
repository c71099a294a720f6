// The etcd members, the rolling restart, and the applied configurations.

import { CommandButton } from "../commands/button.js";
import {
  REBOOT_COMMAND,
  buildCancelRestartCommand,
  buildRollbackCommand,
  getConfigVersions,
} from "../commands/maintenance.js";
import { Panel, Placeholder } from "../components/basic.js";
import { LoadedList } from "../components/lists.js";
import { FieldList } from "../components/values.js";
import { api } from "../core/api.js";
import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { getResource } from "../core/resource.js";
import { html } from "../core/view.js";

const MEMBER_COLUMNS = ["server", "state", "is_leader", "has_leader", { name: "reason", width: 4 }];
const VERSION_COLUMNS = ["generation", "time", "operator", { name: "changes", width: 6 }];

const renderButton = (command) => html`<${CommandButton} command=${command} />`;

/** The API refuses the request if there has been no rolling restart. */
async function fetchRestart() {
  try {
    return await api.get("/restart");
  } catch (error) {
    if (error.kind !== "refused") throw error;
    return {};
  }
}

function RollingRestart() {
  const resource = getResource("restart", 5000, fetchRestart);
  const restart = resource.value;
  const button = html`<${CommandButton}
    command=${buildCancelRestartCommand(restart)}
    isDisabled=${restart?.state !== "running"}
  />`;
  const actions = [renderButton(REBOOT_COMMAND), button];
  return html`
    <${Panel} id="restart" title="Rolling restart" resources=${[resource]} actions=${actions}>
      ${restart?.state && html`<${FieldList} values=${restart} />`}
      ${restart && !restart.state && html`<${Placeholder}>There has been no rolling restart.<//>`}
    <//>
  `;
}

export function ClusterPage() {
  const versions = getConfigVersions();
  const current = versions.value?.at(-1);
  return html`
    <${LoadedList}
      id="members"
      title="etcd members"
      prefix="members-"
      resource=${getResource("/store/members")}
      columns=${MEMBER_COLUMNS}
      getKey=${(member) => member.server}
    />
    <${RollingRestart} />
    <${LoadedList}
      id="configurations"
      title="Configurations"
      resource=${versions}
      actions=${current?.generation > 1 && renderButton(buildRollbackCommand(current))}
      rows=${versions.value?.toReversed() ?? null}
      columns=${VERSION_COLUMNS}
      getKey=${(version) => version.generation}
      emptyText="No configuration has been applied."
    />
  `;
}

export function ConfigurationPage({ name }) {
  const resource = getResource(`/config?generation=${encodeURIComponent(name)}`, SCAN_INTERVAL_MS);
  return html`
    <${Panel} id="configuration" title="Configuration generation ${name}" resources=${[resource]}>
      <pre class="user-text">${resource.value?.text}</pre>
    <//>
  `;
}
