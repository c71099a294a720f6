// The commands for servers and processes.

import { buildReasonField } from "./fields.js";

/** Without `server`, the dialog asks for it. */
const buildServerCommand = (label, server) => ({
  label,
  title: `${label} ${server ? `server ${server}` : "a server"}`,
  fields: [...(server ? [] : [{ name: "server", label: "Server", required: true }]), buildReasonField(false)],
  path: `/servers/${label.toLowerCase()}`,
  body: { server },
});

export const buildDrainCommand = (server) => ({
  ...buildServerCommand("Drain", server),
  description: "Its work moves to other servers, with no gap. A dump delays the drain.",
});

export const buildUndrainCommand = (server) => ({
  ...buildServerCommand("Undrain", server),
  description: "It returns to service. No slot moves until you rebalance.",
});

/** The PID makes the request idempotent. */
export const buildRestartCommand = ({ name, pid }) => ({
  label: "Restart",
  title: `Restart process ${name}`,
  buildMessage: () => ({ path: `/processes/${encodeURIComponent(name)}/restart`, body: JSON.stringify({ pid }) }),
  isDestructive: true,
  isIrrevocable: true,
});

export const CANCEL_RESTART_COMMAND = {
  label: "Cancel restart",
  title: "Cancel the rolling restart",
  description: "The remaining racks are not restarted. Servers that a reboot has drained return to service.",
  path: "/restart/cancel",
};

export const REBOOT_COMMAND = {
  label: "Reboot servers",
  title: "Reboot the servers, one rack at a time",
  description: "Each rack is drained, runs the configured reboot command, and returns to service. A run can go on.",
  fields: [{ name: "racks", label: "Racks (all if blank)", parse: (text) => text.split(/[\s,]+/).filter(Boolean) }],
  path: "/reboot",
  isDestructive: true,
};

export const buildRollbackCommand = ({ generation, changes }) => ({
  label: "Roll back",
  title: `Return to the file of generation ${generation - 1}`,
  description: `This undoes generation ${generation}: ${changes.join("; ")}`,
  path: "/config/rollback",
  body: { generation: generation - 1 },
  isDestructive: true,
});
