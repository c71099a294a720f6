// The commands for servers and processes.

import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { getResource } from "../core/resource.js";
import { buildReasonField } from "./fields.js";

/** Without `server`, the dialog asks for it. */
const buildServerCommand = (label, server) => ({
  label,
  title: `${label} ${server ? `server ${server}` : "a server"}`,
  fields: [...(server ? [] : [{ name: "server", label: "Server", required: true }]), buildReasonField(false)],
  path: `/servers/${label.toLowerCase()}`,
  body: { server },
});

export const buildDrainCommand = (server, warnings = []) => ({
  ...buildServerCommand("Drain", server),
  needsController: true,
  description: [
    "Its work moves to other servers, with no gap. A dump delays the drain.",
    ...warnings.map((warning) => `Without it, ${warning}.`),
  ].join(" "),
});

export const buildUndrainCommand = (server) => ({
  ...buildServerCommand("Undrain", server),
  description: "It returns to service. No slot moves until you rebalance.",
});

export const buildRestartCommand = ({ name, pid }) => ({
  label: "Restart",
  title: `Restart process ${name}`,
  path: `/processes/${encodeURIComponent(name)}/restart`,
  body: { pid },
  isDestructive: true,
  needsController: true,
});

export const buildCancelRestartCommand = (restart) => ({
  label: "Cancel restart",
  title: "Cancel the rolling restart",
  description: "The remaining racks are not restarted. Servers that a reboot has drained return to service.",
  path: "/restart/cancel",
  body: { restart_id: restart?.id },
});

export const REBOOT_COMMAND = {
  label: "Reboot servers",
  title: "Reboot the servers, one rack at a time",
  description: "Each rack is drained, runs the configured reboot command, and returns to service. A run can go on.",
  fields: [{ name: "racks", label: "Racks (all if blank)", parse: (text) => text.split(/[\s,]+/).filter(Boolean) }],
  path: "/reboot",
  isForExperts: true,
  needsController: true,
  isDestructive: true,
};

export const getConfigVersions = () => getResource("/config/versions", SCAN_INTERVAL_MS);

export const buildRollbackCommand = ({ generation, changes }) => ({
  label: "Roll back",
  title: `Return to the file of generation ${generation - 1}`,
  description: `This undoes generation ${generation}: ${changes.join("; ")}`,
  path: "/config/rollback",
  body: { generation: generation - 1, expected_generation: generation },
  isForExperts: true,
  async rebuild() {
    const versions = getConfigVersions();
    await versions.refresh();
    return buildRollbackCommand(versions.value.at(-1));
  },
  isDestructive: true,
});
